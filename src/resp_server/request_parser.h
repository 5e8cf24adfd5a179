// Splits the byte stream of a Redis client into requests: arrays of bulk strings, or inline lines.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace coblob::resp {

// The command's name, followed by its arguments.
using Arguments = std::span<const std::string_view>;

inline constexpr size_t kMaxInlineRequestSize = 4096;

struct RequestLimits {
  size_t max_argument_count = 0;
  size_t max_argument_size = 0;
  size_t max_request_size = 0;
};

enum class ParseStatus : uint8_t {
  kIncomplete,
  kComplete,
  kRejected,   // The request exceeds a limit. Later calls discard the rest of it, and then parse the next one.
  kMalformed,  // The start of the next request is unknown, so the parser must not be called again.
};

struct ParseResult {
  ParseStatus status = ParseStatus::kIncomplete;
  size_t consumed_size = 0;
};

// Takes time proportional to the number of arguments, however the input is divided among calls.
class RequestParser {
 public:
  // input starts at the first byte that no earlier call has consumed. It may have moved since then.
  ParseResult parse_request(std::string_view input, const RequestLimits& limits);

  // After kIncomplete within an array, has later calls discard that array.
  void discard_request(std::string_view input) {
    is_discarding_ = true;
    record_rejected_name(input);
  }
  bool is_discarding() const { return is_discarding_; }

  // Between requests, frees the arrays that a long one has left.
  void release_memory() {
    constexpr size_t kMaxRetainedArgumentCount = 256;
    if (remaining_element_count_ != 0 ||
        std::max(extents_.capacity(), arguments_.capacity()) <= kMaxRetainedArgumentCount)
      return;
    extents_ = std::vector<Extent>();
    arguments_ = std::vector<std::string_view>();
  }

  // After kComplete: at least one view into input.
  Arguments get_arguments() const { return arguments_; }
  // After kRejected or kMalformed.
  const std::string& get_error() const { return error_; }
  // After kRejected or discard_request: the start of the command's name, or empty if that is unknown.
  const std::string& get_rejected_name() const { return rejected_name_; }

 private:
  void record_rejected_name(std::string_view input);
  ParseStatus parse_next_request(std::string_view input, const RequestLimits& limits);
  ParseStatus parse_inline_request(std::string_view input, const RequestLimits& limits);
  ParseStatus parse_array_elements(std::string_view input, const RequestLimits& limits);
  ParseStatus parse_element_header(std::string_view input, const RequestLimits& limits);
  ParseStatus parse_length(std::string_view input, size_t& length);
  ParseStatus check_argument_count(size_t argument_count, const RequestLimits& limits);
  ParseStatus report_error(ParseStatus status, std::string message);

  struct Extent {
    size_t offset;
    size_t size;
  };

  size_t position_ = 0;                 // Relative to the start of the request.
  size_t remaining_element_count_ = 0;  // Zero between requests.
  std::optional<size_t> element_size_;  // Set between the header of an element and its CRLF.
  bool is_discarding_ = false;
  std::vector<Extent> extents_;
  std::vector<std::string_view> arguments_;
  std::string error_;
  std::string rejected_name_;
};

}  // namespace coblob::resp
