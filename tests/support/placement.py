import itertools

import xxhash

from support.polling import wait_until


def compute_shard(key, shard_count):
    """The computation is that of src/base/key_hash.h."""
    return (xxhash.xxh3_64_intdigest(key.encode()) >> 32) * shard_count >> 32


class Placement:
    """The members of each shard, as node indices, according to one status document."""

    def __init__(self, status):
        index_by_id = {node["id"]: int(node["name"].removeprefix("node")) for node in status["nodes"]}
        self.shard_members = [[index_by_id.get(member) for member in shard["members"]] for shard in status["shards"]]

    def get_shard(self, key):
        return compute_shard(key, len(self.shard_members))

    def get_members(self, key):
        """Return the owner and then the backups."""
        return self.shard_members[self.get_shard(key)]

    def find_keys(self, key_count, is_matching=lambda members: True):
        assert any(map(is_matching, self.shard_members)), f"no shard matches among {self.shard_members}"
        keys = (f"key/{index}" for index in itertools.count())
        return list(itertools.islice((key for key in keys if is_matching(self.get_members(key))), key_count))

    def find_shard_keys(self, shard, key_count):
        return self.find_keys(key_count, lambda members: members is self.shard_members[shard])

    def get_min_distance(self, node_count):
        """Return the smallest cyclic distance between the indices of two members of one shard."""
        pairs = (pair for members in self.shard_members for pair in itertools.combinations(members, 2))
        return min(min(abs(first - second), node_count - abs(first - second)) for first, second in pairs)


def get_required_distance(node_count):
    return max(2, node_count // 8)


def wait_until_spread(cluster, node_count, min_distance):
    """Wait until every shard has three complete replicas whose indices are at least min_distance apart."""

    def is_spread():
        status = cluster.get_status()
        is_replicated = status["under_replicated_shard_count"] == 0
        return is_replicated and Placement(status).get_min_distance(node_count) >= min_distance

    wait_until(is_spread, f"a distance of {min_distance} between replicas", timeout=120, interval=0.2)
