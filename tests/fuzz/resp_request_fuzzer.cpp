// The parser of coblob-gateway must give the same requests however its input is divided, stay within its limits, and
// find the next request after a rejected one. Its glob patterns are compared with fnmatch.
#include <fnmatch.h>

#include "fuzz_input.h"
#include "resp_server/glob_pattern.h"
#include "resp_server/request_parser.h"

namespace coblob::fuzz {
namespace {

using namespace resp;

constexpr RequestLimits kLimits{.max_argument_count = 6, .max_argument_size = 40, .max_request_size = 120};

struct ParsedRequest {
  ParseStatus status;
  std::vector<std::string> arguments;
  bool operator==(const ParsedRequest&) const = default;
};

// The parser gets a new exact-size allocation for each chunk, so that a stale pointer or an overrun is detected.
std::vector<ParsedRequest> parse_stream(std::string_view stream, size_t chunk_size) {
  std::vector<ParsedRequest> requests;
  RequestParser parser;
  size_t start = 0;
  for (size_t end = 0; end < stream.size();) {
    end = std::min(end + chunk_size, stream.size());
    const std::vector<char> buffer(stream.begin() + start, stream.begin() + end);
    std::string_view input(buffer.data(), buffer.size());
    while (true) {
      const ParseResult result = parser.parse_request(input, kLimits);
      require(result.consumed_size <= input.size(), "the parser consumes only its input");
      input.remove_prefix(result.consumed_size);
      start += result.consumed_size;
      if (result.status == ParseStatus::kIncomplete) break;
      ParsedRequest& request = requests.emplace_back(ParsedRequest{result.status});
      if (result.status == ParseStatus::kMalformed) return requests;
      if (result.status == ParseStatus::kRejected) continue;
      const Arguments arguments = parser.get_arguments();
      require(!arguments.empty() && arguments.size() <= kLimits.max_argument_count, "the argument count is limited");
      request.arguments.assign(arguments.begin(), arguments.end());
    }
    const size_t max_size = input.starts_with('*') ? kLimits.max_request_size + 32 : kMaxInlineRequestSize;
    require(input.size() <= max_size, "an incomplete request is limited");
  }
  return requests;
}

// Encodes the input as valid requests: 0xfe ends an argument, and 0xff a request.
void check_encoded_requests(std::string_view input, size_t chunk_size) {
  std::string stream;
  std::vector<ParsedRequest> expected_requests;
  std::vector<std::string> arguments(1);
  for (const char byte : input) {
    if (byte == '\xfe') {
      arguments.emplace_back();
    } else if (byte != '\xff') {
      arguments.back().push_back(byte);
    } else {
      std::string request = "*" + std::to_string(arguments.size()) + "\r\n";
      bool is_rejected = arguments.size() > kLimits.max_argument_count;
      for (const std::string& argument : arguments) {
        request += "$" + std::to_string(argument.size()) + "\r\n" + argument + "\r\n";
        is_rejected = is_rejected || argument.size() > kLimits.max_argument_size;
      }
      is_rejected = is_rejected || request.size() - 2 > kLimits.max_request_size;
      stream += request;
      expected_requests.push_back(is_rejected ? ParsedRequest{ParseStatus::kRejected}
                                              : ParsedRequest{ParseStatus::kComplete, arguments});
      arguments = {""};
    }
  }
  require(parse_stream(stream, chunk_size) == expected_requests, "encoded requests are parsed or rejected whole");
}

// The input is a pattern, a line feed and a text.
void check_glob_pattern(std::string_view input) {
  const std::string pattern_text(input.substr(0, input.find('\n')));
  const std::string text(input.substr(std::min(pattern_text.size() + 1, input.size())));
  const GlobPattern pattern(pattern_text);
  const bool is_match = pattern.matches_text(text);
  require(!is_match || text.starts_with(pattern.get_literal_prefix()), "a match has the literal prefix");
  // Redis and POSIX differ in brackets and in a trailing backslash.
  if (input.find('\0') != std::string_view::npos || pattern_text.find('[') != std::string::npos) return;
  if (pattern_text.ends_with('\\')) return;
  require(is_match == (fnmatch(pattern_text.c_str(), text.c_str(), 0) == 0), "the pattern matches as in fnmatch");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  const size_t chunk_size = 1 + data[0] % 32;
  const std::string_view input(reinterpret_cast<const char*>(data) + 1, size - 1);
  require(parse_stream(input, chunk_size) == parse_stream(input, size), "the division of the input has no effect");
  check_encoded_requests(input, chunk_size);
  check_glob_pattern(input);
  return 0;
}

}  // namespace coblob::fuzz
