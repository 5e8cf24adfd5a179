#include "resp_server/command_table.h"

#include <absl/strings/str_split.h>

namespace coblob::resp {
namespace {

struct Refusal {
  const char* names;
  const char* reason;
};

constexpr Refusal kRefusals[] = {
    {"MSET MSETNX MSETEX RENAME RENAMENX COPY BITOP",
     "coblob changes only one key atomically; send one command per key, in a pipeline without MULTI"},
    {"KEYS DBSIZE RANDOMKEY", "coblob cannot list its keys at one instant; use SCAN"},
    {"FLUSHALL FLUSHDB", "coblob changes only one key atomically; use SCAN and DEL"},
    {"MOVE SWAPDB", "coblob has only database 0; use key prefixes"},
    {"EVAL EVALSHA EVAL_RO EVALSHA_RO SCRIPT FCALL FCALL_RO FUNCTION",
     "the gateway runs no scripts; use WATCH and MULTI on one key, SET with IFEQ, or DELIFEQ"},
    {"SUBSCRIBE PSUBSCRIBE SSUBSCRIBE UNSUBSCRIBE PUNSUBSCRIBE SUNSUBSCRIBE PUBLISH SPUBLISH PUBSUB",
     "coblob has no message channels"},
    {"CLUSTER READONLY READWRITE ASKING SENTINEL REPLICAOF SLAVEOF SYNC PSYNC REPLCONF FAILOVER",
     "each gateway serves all keys; connect to it as to a standalone server"},
    {"SAVE BGSAVE BGREWRITEAOF LASTSAVE WAITAOF",
     "the nodes control persistence; use COBLOB.SET with DURABLE, or 'coblob sync'"},
    {"HSET HSETNX HMSET HGET HMGET HGETALL HDEL HEXISTS HINCRBY HKEYS HVALS HLEN HSCAN LPUSH RPUSH LPOP RPOP BLPOP "
     "BRPOP LRANGE LLEN LINDEX LREM LTRIM LMOVE SADD SREM SPOP SMEMBERS SISMEMBER SCARD SSCAN ZADD ZREM ZRANGE "
     "ZRANGEBYSCORE ZSCORE ZCARD ZINCRBY ZPOPMIN ZSCAN XADD XREAD XREADGROUP XRANGE XLEN PFADD PFCOUNT GEOADD",
     "coblob stores only strings"},
};

}  // namespace

void throw_unsupported_command(std::string_view name) {
  for (const Refusal& refusal : kRefusals) {
    for (const absl::string_view refused_name : absl::StrSplit(refusal.names, ' ')) {
      if (!is_keyword(name, {refused_name.data(), refused_name.size()})) continue;
      throw CommandError("ERR {} is not supported: {}", std::string(refused_name), refusal.reason);
    }
  }
  throw CommandError("ERR unknown command {}; docs/gateway.md lists those of coblob-gateway", quote_argument(name));
}

}  // namespace coblob::resp
