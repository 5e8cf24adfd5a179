#include "protocol/format/rebuild_items.h"

#include <absl/strings/str_cat.h>

#include "protocol/format/record_format.h"

namespace coblob::protocol {
namespace {

// A key is this prefix, the epoch, a slash and the key of the shard record.
constexpr const char* kBaseRecordKeyPrefix = "rebuild/bases/";

}  // namespace

std::string get_declaration_key(const std::string& node_name) { return "rebuild/declarations/" + node_name; }

MetadataItem encode_declaration(const std::string& node_name) { return {get_declaration_key(node_name), node_name}; }

MetadataItem encode_base_record(const ShardUpdate& update) {
  MetadataItem item = encode_record(update);
  return {absl::StrCat(kBaseRecordKeyPrefix, update.record.epoch, "/", item.key), std::move(item.value)};
}

std::optional<ShardUpdate> decode_base_record(const MetadataItem& item) {
  const std::string_view prefix = kBaseRecordKeyPrefix;
  const size_t separator_index = item.key.starts_with(prefix) ? item.key.find('/', prefix.size()) : std::string::npos;
  if (separator_index == std::string::npos) return std::nullopt;
  Record record = decode_record({item.key.substr(separator_index + 1), item.value});
  auto* update = std::get_if<ShardUpdate>(&record);
  return update != nullptr ? std::optional(std::move(*update)) : std::nullopt;
}

}  // namespace coblob::protocol
