// The items that `coblobd --restore-records` stores in etcd besides the records. They never change, and decode_record
// returns UnknownRecord for them. This is a stored format: every later release must read it.
#pragma once

#include <optional>
#include <string>

#include "base/metadata.h"
#include "protocol/format/records.h"

namespace coblob::protocol {

// This key exists if node_name was passed to --destroyed.
std::string get_declaration_key(const std::string& node_name);
MetadataItem encode_declaration(const std::string& node_name);

// The base record of a lost shard is the newest one in the files of the rebuild. The rebuilt record has neither its
// members nor its proposal times, so only the base record shows which other files are from the same branch of etcd.
MetadataItem encode_base_record(const ShardUpdate& update);
// Accepts untrusted input. Returns nullopt unless item is a readable base record.
std::optional<ShardUpdate> decode_base_record(const MetadataItem& item);

}  // namespace coblob::protocol
