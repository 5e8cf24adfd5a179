// A *deletion marker* is a blob that no listing shows. The owner of a head adds the head's key to one in the same shard
// before it deletes the head, so that a later dataset with that name can skip the generation numbers of this one.
//
// Its key and its value are a stored format. The value has the 8-byte hashes of the deleted keys. An empty one stands
// for all keys that share the marker, which limits the memory of a shard's markers to about 36 KB.
#pragma once

#include <string>
#include <string_view>

#include "base/value.h"

namespace coblob::dataset {

inline constexpr std::string_view kDeletionMarkerPrefix{"\0deleted-dataset/", 17};

std::string get_deletion_marker_key(std::string_view head_key, uint32_t shard_count);
bool marks_head_key(ByteSpan marker, std::string_view head_key);
// Returns the new value of marker, which is empty here if it is absent.
std::string add_head_key(ByteSpan marker, std::string_view head_key);

}  // namespace coblob::dataset
