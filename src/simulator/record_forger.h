// Appends entries that no node has proposed. Every valid successor record must be safe, whoever proposes it.
#pragma once

#include "simulator/cluster.h"

namespace coblob::simulator {

// Returns the log in etcd, or nullopt if that is damaged. Its effective position is the last that an entry names.
std::optional<protocol::RecordLog> read_etcd_log(MetadataStore& metadata, EtcdIndex etcd = kMainEtcd);

// Returns the key under which the main etcd stores the record with key.
std::string get_etcd_record_key(MetadataStore& metadata, const std::string& key);

// Appends a change of item to the log in the main etcd, whichever branch that is, and tells no node.
void append_to_etcd_log(MetadataStore& metadata, const MetadataItem& item);

// The same, for the branch that takes effect. Returns the log in etcd, or nullopt unless the record
// has its effective value there.
std::optional<protocol::RecordLog> append_record(Cluster& cluster, const MetadataItem& item);

// Appends record, and sends its entry to as few voters as are a majority. The entry has then taken effect, which no
// node knows yet. handle_effect runs at that time: before this returns unless daemons wake up late, and never if too
// few voters are connected.
void confirm_record(Cluster& cluster, ShardId shard, const protocol::ShardRecord& record,
                    std::function<void(const protocol::ShardUpdate&)> handle_effect = {});

}  // namespace coblob::simulator
