#include "peers/lmdb_store.h"

#include "peers/benchmarks.h"

namespace coblob::peers {
namespace {

void check_lmdb_call(int result) {
  if (result != MDB_SUCCESS) throw std::runtime_error(fmt::format("an LMDB call failed: {}", mdb_strerror(result)));
}

MDB_val to_lmdb_value(std::string_view bytes) { return {bytes.size(), const_cast<char*>(bytes.data())}; }

MDB_txn* begin_transaction(MDB_env* environment, unsigned flags) {
  MDB_txn* transaction = nullptr;
  check_lmdb_call(mdb_txn_begin(environment, nullptr, flags, &transaction));
  return transaction;
}

}  // namespace

LmdbStore::LmdbStore(const std::filesystem::path& directory, uint32_t key_count) {
  MDB_env* environment = nullptr;
  check_lmdb_call(mdb_env_create(&environment));
  environment_.reset(environment);
  check_lmdb_call(mdb_env_set_mapsize(environment, (size_t{key_count} + 1024) * 4096));
  const std::filesystem::path path = directory / fmt::format("{}.lmdb", key_count);
  check_lmdb_call(mdb_env_open(environment, path.c_str(), MDB_NOSUBDIR, 0600));

  transaction_.reset(begin_transaction(environment, 0));
  check_lmdb_call(mdb_dbi_open(transaction_.get(), nullptr, 0, &database_));
  for (uint32_t index = 0; index < key_count; ++index) {
    const Key key(index);
    const std::string value = make_value(kSmallValueSize, index);
    MDB_val key_bytes = to_lmdb_value(key.get_text());
    MDB_val value_bytes = to_lmdb_value(value);
    check_lmdb_call(mdb_put(transaction_.get(), database_, &key_bytes, &value_bytes, MDB_APPEND));
  }
  check_lmdb_call(mdb_txn_commit(transaction_.release()));
  transaction_.reset(begin_transaction(environment, MDB_RDONLY));
}

uint64_t LmdbStore::read_tag(const Key& key) {
  mdb_txn_reset(transaction_.get());
  check_lmdb_call(mdb_txn_renew(transaction_.get()));
  MDB_val key_bytes = to_lmdb_value(key.get_text());
  MDB_val value;
  check_lmdb_call(mdb_get(transaction_.get(), database_, &key_bytes, &value));
  return get_tag({static_cast<const char*>(value.mv_data), value.mv_size});
}

}  // namespace coblob::peers
