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
uint8_t get_format_version(const Object& /*object*/) {
  return kFormatVersion;
}

uint8_t get_format_version(const Head& head) { return head.gaps.value.empty() ? kFormatVersion : kGapFormatVersion; }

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

bool has_valid_gaps(const Head& head) {
  GenerationGap previous;
  for (const GenerationGap& gap : head.gaps.value) {
    if (gap.index <= previous.index || gap.number < gap.index ||
        gap.number - gap.index <= previous.number - previous.index)
      return false;
    previous = gap;
  }
  return previous.index <= head.log.get_last_generation();
}

bool is_valid(const Head& head) {
  return has_valid_gaps(head) && is_valid(head.settings) && is_valid(head.log) && head.min_epoch <= head.epoch &&
         head.epoch <= kMaxCounter && head.min_generation <= head.epoch_start_generation &&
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

uint64_t get_generation_number(const Head& head, uint64_t index) {
  uint64_t number = index;
  for (const GenerationGap& gap : head.gaps.value) {
    if (gap.index <= index) number = gap.number + (index - gap.index);
  }
  return number;
}

uint64_t get_last_generation_number(const Head& head) {
  return get_generation_number(head, head.log.get_last_generation());
}

std::optional<uint64_t> find_retained_index(const Head& head, uint64_t number) {
  uint64_t index = number;
  for (const GenerationGap& gap : head.gaps.value) {
    if (gap.number <= number) index = gap.index + (number - gap.number);
  }
  const bool is_retained = index >= head.min_generation && index <= head.log.get_last_generation() &&
                           get_generation_number(head, index) == number;
  return is_retained ? std::optional(index) : std::nullopt;
}

template <typename Object>
std::string encode_stored_object(const Object& object) {
  const uint8_t version = get_format_version(object);
  std::string bytes = std::string(get_signature<Object>()) + static_cast<char>(version);
  Encoder(bytes, version).write(object);
  return bytes;
}

template <typename Object>
std::optional<Object> decode_stored_object(ByteSpan bytes) {
  const ByteSpan signature = as_byte_span(get_signature<Object>());
  if (bytes.size() <= signature.size() || !std::ranges::equal(bytes.first(signature.size()), signature))
    return std::nullopt;
  if ((std::is_same_v<Object, Head> || std::is_same_v<Object, HeadUpdate>)&&bytes.size() > kMaxHeadSize)
    return std::nullopt;
  const auto version = static_cast<uint8_t>(bytes[signature.size()]);
  std::optional<Object> object = decode_object<Object>(bytes.subspan(signature.size() + 1), version);
  if (object && (get_format_version(*object) != version || !is_valid(*object))) return std::nullopt;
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
