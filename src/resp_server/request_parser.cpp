#include "resp_server/request_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace coblob::resp {
namespace {

constexpr size_t kMaxLengthDigitCount = 18;
constexpr size_t kMaxRejectedNameSize = 15;
constexpr char kTlsHandshakeRecordType = 0x16;

}  // namespace

ParseResult RequestParser::parse_request(std::string_view input, const RequestLimits& limits) {
  for (size_t consumed_size = 0;;) {
    const ParseStatus status = parse_next_request(input.substr(consumed_size), limits);
    if (status == ParseStatus::kRejected) record_rejected_name(input.substr(consumed_size));
    if (status == ParseStatus::kComplete || status == ParseStatus::kRejected || is_discarding_) {
      consumed_size += std::exchange(position_, 0);
    }
    if (status != ParseStatus::kComplete) return {status, consumed_size};
    // Neither an empty request nor the end of a rejected one gets a reply.
    if (!std::exchange(is_discarding_, false) && !arguments_.empty()) return {status, consumed_size};
  }
}

void RequestParser::record_rejected_name(std::string_view input) {
  std::string_view name = arguments_.empty() ? "" : arguments_.front();
  if (!extents_.empty()) name = input.substr(extents_.front().offset, extents_.front().size);
  name = name.substr(0, kMaxRejectedNameSize);
  rejected_name_ = name.find_first_of("\"'") == std::string_view::npos ? name : "";
}

ParseStatus RequestParser::parse_next_request(std::string_view input, const RequestLimits& limits) {
  if (remaining_element_count_ == 0) {
    if (input.empty()) return ParseStatus::kIncomplete;
    extents_.clear();
    arguments_.clear();
    if (input.front() != '*') return parse_inline_request(input, limits);
    if (const ParseStatus status = parse_length(input, remaining_element_count_); status != ParseStatus::kComplete)
      return status;
  }
  return parse_array_elements(input, limits);
}

ParseStatus RequestParser::parse_inline_request(std::string_view input, const RequestLimits& limits) {
  if (input.front() == kTlsHandshakeRecordType) {
    return report_error(ParseStatus::kMalformed, "the client uses TLS, but this gateway has no --tls-certificate-file");
  }
  const size_t line_size = input.substr(0, kMaxInlineRequestSize).find('\n');
  if (line_size == std::string_view::npos) {
    if (input.size() < kMaxInlineRequestSize) return ParseStatus::kIncomplete;
    return report_error(ParseStatus::kMalformed,
                        fmt::format("an inline request exceeds the limit of {} bytes", kMaxInlineRequestSize));
  }
  constexpr std::string_view kSeparators = " \t\r";
  const std::string_view line = input.substr(0, line_size);
  for (size_t start = 0; (start = line.find_first_not_of(kSeparators, start)) != std::string_view::npos;) {
    arguments_.push_back(line.substr(start, line.find_first_of(kSeparators, start) - start));
    start += arguments_.back().size();
  }
  // A web page can make a browser send commands to a loopback port, as the body of an HTTP request.
  if (arguments_.size() == 3 && arguments_.back().starts_with("HTTP/1.")) {
    return report_error(ParseStatus::kMalformed, "this port serves the Redis protocol, not HTTP");
  }
  position_ = line_size + 1;
  if (line.find_first_of("\"'") != std::string_view::npos) {
    return report_error(ParseStatus::kRejected, "an inline request cannot have quotes; send an array of bulk strings");
  }
  return check_argument_count(arguments_.size(), limits);
}

ParseStatus RequestParser::parse_array_elements(std::string_view input, const RequestLimits& limits) {
  for (; remaining_element_count_ > 0; --remaining_element_count_) {
    if (!element_size_) {
      // After the name, which says what the rejection means for a transaction.
      if (!is_discarding_ && extents_.size() == 1) {
        if (const ParseStatus status = check_argument_count(remaining_element_count_ + 1, limits);
            status != ParseStatus::kComplete)
          return status;
      }
      if (const ParseStatus status = parse_element_header(input, limits); status != ParseStatus::kComplete)
        return status;
    }
    if (is_discarding_) {
      const size_t skipped_size = std::min(*element_size_, input.size() - position_);
      position_ += skipped_size;
      *element_size_ -= skipped_size;
    }
    const size_t end = position_ + *element_size_;
    if (input.size() < end + 2) return ParseStatus::kIncomplete;
    if (input[end] != '\r' || input[end + 1] != '\n') {
      return report_error(ParseStatus::kMalformed, "a bulk string is not followed by CRLF");
    }
    if (!is_discarding_) extents_.push_back({position_, *element_size_});
    position_ = end + 2;
    element_size_.reset();
  }
  if (is_discarding_) return ParseStatus::kComplete;
  for (const Extent& extent : extents_) arguments_.emplace_back(input.data() + extent.offset, extent.size);
  return ParseStatus::kComplete;
}

ParseStatus RequestParser::parse_element_header(std::string_view input, const RequestLimits& limits) {
  if (position_ == input.size()) return ParseStatus::kIncomplete;
  if (input[position_] != '$') {
    return report_error(ParseStatus::kMalformed,
                        fmt::format("expected '$', got byte {:#04x}", static_cast<uint8_t>(input[position_])));
  }
  size_t size = 0;
  if (const ParseStatus status = parse_length(input, size); status != ParseStatus::kComplete) return status;
  element_size_ = size;
  if (is_discarding_) return ParseStatus::kComplete;
  if (size > limits.max_argument_size) {
    return report_error(ParseStatus::kRejected,
                        fmt::format("an argument has {} bytes, but the limit is {}", size, limits.max_argument_size));
  }
  if (position_ + size > limits.max_request_size) {
    return report_error(ParseStatus::kRejected,
                        fmt::format("the request exceeds the limit of {} bytes", limits.max_request_size));
  }
  return ParseStatus::kComplete;
}

// Reads a type byte, decimal digits and CRLF.
ParseStatus RequestParser::parse_length(std::string_view input, size_t& length) {
  const size_t start = position_ + 1;
  const size_t max_end = std::min(input.size(), start + kMaxLengthDigitCount);
  size_t value = 0;
  size_t end = start;
  for (; end < max_end && input[end] >= '0' && input[end] <= '9'; ++end) value = 10 * value + (input[end] - '0');
  if (input.size() < end + 2) return ParseStatus::kIncomplete;
  if (end == start || input[end] != '\r' || input[end + 1] != '\n') {
    return report_error(ParseStatus::kMalformed, fmt::format("'{}' must be followed by 1 to {} digits and CRLF",
                                                             input[position_], kMaxLengthDigitCount));
  }
  position_ = end + 2;
  length = value;
  return ParseStatus::kComplete;
}

ParseStatus RequestParser::check_argument_count(size_t argument_count, const RequestLimits& limits) {
  if (argument_count <= limits.max_argument_count) return ParseStatus::kComplete;
  return report_error(ParseStatus::kRejected, fmt::format("the request has {} arguments, but the limit is {}",
                                                          argument_count, limits.max_argument_count));
}

ParseStatus RequestParser::report_error(ParseStatus status, std::string message) {
  error_ = std::move(message);
  is_discarding_ = remaining_element_count_ > 0;
  return status;
}

}  // namespace coblob::resp
