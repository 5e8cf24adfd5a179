#include "protocol/format/record_entry.h"

#include "base/codec.h"

namespace coblob::protocol {
namespace {

constexpr char kEntryFormatVersion = 1;

template <typename T>
std::optional<T> decode_after_version(const std::string& bytes) {
  if (!bytes.starts_with(kEntryFormatVersion)) return std::nullopt;
  return decode_object<T>(as_byte_span(bytes).subspan(1));
}

}  // namespace

std::string encode_entry(const RecordEntry& entry) { return kEntryFormatVersion + encode_object(entry); }

std::optional<RecordEntry> decode_entry(const std::string& bytes) { return decode_after_version<RecordEntry>(bytes); }

std::string encode_log_image(const RecordLogImage& image) { return kEntryFormatVersion + encode_object(image); }

std::optional<RecordLogImage> decode_log_image(const std::string& bytes) {
  return decode_after_version<RecordLogImage>(bytes);
}

}  // namespace coblob::protocol
