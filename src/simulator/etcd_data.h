#pragma once

#include <map>

#include "base/metadata.h"

namespace coblob::simulator {

// The keys of one etcd cluster, and its transactions. A copy is a snapshot, and the default is an empty etcd.
class EtcdData {
 public:
  // Throws std::invalid_argument for a transaction that etcd rejects.
  TransactionResult apply_transaction(const MetadataTransaction& transaction);
  // True if the branch of transaction that would run now contains a put.
  bool would_put(const MetadataTransaction& transaction) const;

  void put_value(const std::string& key, std::string value);
  // Returns a KeyState with revision 0 for an absent key.
  KeyState get_key(const std::string& key) const;
  const std::map<std::string, KeyState>& get_keys() const { return keys_; }
  Revision get_revision() const { return revision_; }
  // As `etcdutl snapshot restore --bump-revision`.
  void bump_revision(Revision increment) { revision_ += increment; }

 private:
  using KeyIterator = std::map<std::string, KeyState>::const_iterator;

  std::pair<KeyIterator, KeyIterator> find_range(const KeyRange& range) const;
  bool evaluate_comparison(const MetadataComparison& comparison) const;
  bool evaluate_comparisons(const MetadataTransaction& transaction) const;
  // A put or delete sets revision_ to next_revision.
  RangeResult apply_operation(const MetadataOperation& operation, Revision next_revision);

  std::map<std::string, KeyState> keys_;
  Revision revision_ = 1;
};

}  // namespace coblob::simulator
