// The patterns of SCAN: *, ?, [a-z], [^abc] and backslash escapes, on arbitrary bytes.
#pragma once

#include <bitset>
#include <string>
#include <string_view>
#include <vector>

namespace coblob::resp {

class GlobPattern {
 public:
  explicit GlobPattern(std::string_view pattern);

  // Takes at most quadratic time in the size of text.
  bool matches_text(std::string_view text) const;
  // Every matching text starts with it.
  const std::string& get_literal_prefix() const { return literal_prefix_; }

 private:
  struct Element {
    std::bitset<256> bytes;
    bool is_star = false;
  };

  std::vector<Element> elements_;
  std::string literal_prefix_;
};

}  // namespace coblob::resp
