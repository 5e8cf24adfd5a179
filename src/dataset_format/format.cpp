#include "dataset_format/format.h"

#include "base/codec.h"

namespace coblob::dataset {
namespace {

// Leaves room for further generations and epochs, so that none wraps.
constexpr uint64_t kMaxCounter = uint64_t{1} << 62;

template <typename Object>
constexpr std::string_view get_signature() {
  if (std::is_same_v<Object, Head>) return "CBDH";
  if (std::is_same_v<Object, HeadUpdate>) return "CBDU";
  if (std::is_same_v<Object, ChangeList>) return "CBDC";
  return std::is_same_v<Object, Manifest> ? "CBDM" : "CBDP";
}

template <typename Object>
std::string get_preamble() {
  return std::string(get_signature<Object>()) + static_cast<char>(kFormatVersion);
}

bool is_valid_name(const std::string& name) { return !name.empty() && name.size() <= kMaxEntryNameSize; }

bool is_valid(const Settings& settings) {
  return settings.retained_generation_count > 0 && settings.collection_interval >= kMinCollectionInterval &&
         settings.collection_interval <= kMaxCollectionInterval;
}

bool is_valid(const ChangeList& list) { return std::ranges::all_of(list.changes, is_valid_name, &Change::name); }
bool is_valid(const Commit& commit) { return !commit.change_list || is_valid(*commit.change_list); }

bool is_valid(const CommitLog& log) {
  return log.base_generation <= kMaxCounter && log.manifest.has_value() == (log.base_generation > 0) &&
         std::ranges::all_of(log.commits, [](const Commit& commit) { return is_valid(commit); });
}

bool is_valid(const Head& head) {
  return is_valid(head.settings) && is_valid(head.log) && head.min_epoch <= head.epoch && head.epoch <= kMaxCounter &&
         head.min_generation <= head.epoch_start_generation &&
         head.epoch_start_generation <= head.log.get_last_generation();
}

bool is_valid(const std::vector<Entry>& entries) {
  return std::ranges::all_of(entries,
                             [](const Entry& entry) { return is_valid_name(entry.name) && entry.part.index > 0; });
}

bool is_valid(const Manifest& manifest) {
  return is_valid(manifest.previous_log) && !manifest.previous_log.commits.empty() && is_valid(manifest.entries);
}

bool is_valid(const Pin& pin) { return is_valid(pin.entries); }

bool is_valid(const HeadUpdate& update) {
  const auto* commit = std::get_if<CommitUpdate>(&update.change);
  return commit == nullptr ||
         (is_valid(commit->commit) && is_valid(Settings{commit->retained_generation_count.value_or(1),
                                                        commit->collection_interval.value_or(kMinCollectionInterval)}));
}

}  // namespace

template <typename Object>
std::string encode_stored_object(const Object& object) {
  std::string bytes = get_preamble<Object>();
  Encoder(bytes).write(object);
  return bytes;
}

template <typename Object>
std::optional<Object> decode_stored_object(ByteSpan bytes) {
  const std::string preamble = get_preamble<Object>();
  if (bytes.size() < preamble.size() || !std::ranges::equal(bytes.first(preamble.size()), as_byte_span(preamble)))
    return std::nullopt;
  if ((std::is_same_v<Object, Head> || std::is_same_v<Object, HeadUpdate>)&&bytes.size() > kMaxHeadSize)
    return std::nullopt;
  std::optional<Object> object = decode_object<Object>(bytes.subspan(preamble.size()));
  if (object && !is_valid(*object)) return std::nullopt;
  return object;
}

template std::string encode_stored_object(const Head&);
template std::string encode_stored_object(const HeadUpdate&);
template std::string encode_stored_object(const ChangeList&);
template std::string encode_stored_object(const Manifest&);
template std::string encode_stored_object(const Pin&);
template std::optional<Head> decode_stored_object(ByteSpan);
template std::optional<HeadUpdate> decode_stored_object(ByteSpan);
template std::optional<ChangeList> decode_stored_object(ByteSpan);
template std::optional<Manifest> decode_stored_object(ByteSpan);
template std::optional<Pin> decode_stored_object(ByteSpan);

}  // namespace coblob::dataset
