#pragma once

#include <lmdb.h>

#include <filesystem>
#include <memory>

#include "peers/blobs.h"

namespace coblob::peers {

// An LMDB database of small values, each with the index of its key as the tag.
class LmdbStore {
 public:
  LmdbStore(const std::filesystem::path& directory, uint32_t key_count);

  // Renews one reused read transaction, which is LMDB's cheapest read of the current value, and copies nothing.
  uint64_t read_tag(const Key& key);

 private:
  std::unique_ptr<MDB_env, decltype(&mdb_env_close)> environment_{nullptr, mdb_env_close};
  std::unique_ptr<MDB_txn, decltype(&mdb_txn_abort)> transaction_{nullptr, mdb_txn_abort};
  MDB_dbi database_ = 0;
};

}  // namespace coblob::peers
