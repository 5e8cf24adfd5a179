import itertools

import xxhash


class Placement:
    """The members of each shard, as node indices, according to one status document."""

    def __init__(self, status):
        index_by_id = {node["id"]: int(node["name"].removeprefix("node")) for node in status["nodes"]}
        self.shard_members = [[index_by_id.get(member) for member in shard["members"]] for shard in status["shards"]]

    def get_members(self, key):
        """Return the owner and then the backups. The computation is that of src/base/key_hash.h."""
        return self.shard_members[(xxhash.xxh3_64_intdigest(key.encode()) >> 32) * len(self.shard_members) >> 32]

    def find_keys(self, key_count, is_matching=lambda members: True):
        assert any(map(is_matching, self.shard_members)), f"no shard matches among {self.shard_members}"
        keys = (f"key/{index}" for index in itertools.count())
        return list(itertools.islice((key for key in keys if is_matching(self.get_members(key))), key_count))
