"""The clients that `record_calls.py --policies` adds: set_ttl, quotas and evictions."""

import time

from subscription_workload import SubscriptionWorkload
from workload import WRITE_ID_SIZE, RecordingClient, Workload, describe_value

KIB = 1 << 10
BLOB_OVERHEAD = 320
# By prefix, the quota and whether blobs are evictable. Nothing under "full/" is deleted.
POLICIES = {"limited/": (128 * KIB, False), "full/": (32 * KIB, False), "evictable/": (384 * KIB, True)}
LIMITED_KEYS = [f"limited/{index}" for index in range(64)]
# The unevictable values are so small that evictions can always make room.
EVICTABLE_KEYS = [f"evictable/{index}" for index in range(128)]
# All nodes write a key for the same few seconds, so few writes with an unknown outcome weaken its checks.
RENEWED_KEYS_PER_SECOND = 2
WRITTEN_RENEWED_KEY_COUNT = 6
POLLED_RENEWED_KEY_COUNT = 20
SCRATCH_VALUE_SIZE = 256 * KIB


def list_renewed_keys(key_count):
    newest_index = int(time.time() * RENEWED_KEYS_PER_SECOND)
    return [f"renewed/{(newest_index - age) % 1_000_000}" for age in range(key_count)]


class PolicyClient(RecordingClient):
    """The options of a write also have what the checker must know about its policy."""

    def read_info(self, key):
        options = {}
        line, info = self.time_call("stat", key, options, lambda: self.client.stat(self.prefix + key))
        if info:
            options |= {"remaining_ttl": info.ttl, "is_evictable": info.is_evictable}
        self.write_call(line, [[key, info.version, info.size]] if info else [])
        return info

    def write_sized_value(self, key, size, **options):
        value = next(self.writer.write_ids).to_bytes(WRITE_ID_SIZE, "little") * (size // WRITE_ID_SIZE)
        quota, is_evictable = POLICIES.get(key.partition("/")[0] + "/", (None, False))
        facts = {"is_evictable": options.get("evictable", is_evictable)}
        if quota:
            facts |= {"quota": quota, "footprint": BLOB_OVERHEAD + len(self.prefix + key) + len(value)}
        line, _ = self.time_call(
            "put", key, options | facts, lambda: self.client.put(self.prefix + key, value, **options)
        )
        self.write_call(line, [describe_value(key, 0, value)])

    def change_ttl(self, key, ttl, is_evictable=False, **options):
        facts = {"is_evictable": is_evictable} | ({} if ttl is None else {"ttl": ttl})
        line, _ = self.time_call(
            "set_ttl", key, options | facts, lambda: self.client.set_ttl(self.prefix + key, ttl, **options)
        )
        self.write_call(line, [])


class PolicyWorkload(Workload):
    def __init__(self, client, seed, has_durable_writes):
        super().__init__(client, seed)
        self.has_durable_writes = has_durable_writes
        self.written_keys = set()

    def choose_durability(self):
        return {"durable": True} if self.has_durable_writes and self.random.random() < 0.15 else {}

    def choose_written_key(self, keys):
        key = self.random.choice(keys)
        self.written_keys.add(key)
        return key

    def run_renewing_step(self):
        key = self.choose_written_key(list_renewed_keys(WRITTEN_RENEWED_KEY_COUNT))
        ttl, options, choice = (
            self.random.choice([None, None, 0.1, 1, 86400]),
            self.choose_durability(),
            self.random.random(),
        )
        if choice < 0.25:
            size = self.random.choice([8, 8, 200, 4 * KIB, 4 * KIB, 200 * KIB])
            self.client.write_sized_value(key, size, **options, **({} if ttl is None else {"ttl": ttl}))
        elif choice < 0.3:
            self.client.delete_key(key, **options)
        elif choice < 0.7:
            self.client.change_ttl(key, ttl, **options, **(self.choose_timeout() if choice < 0.35 else {}))
        elif info := self.client.read_info(key):
            self.client.change_ttl(key, ttl, if_version=info.version, **options)

    def run_polling_step(self):
        """Keep copies in the cache, which a set_ttl renews without their value."""
        for key in list_renewed_keys(POLLED_RENEWED_KEY_COUNT) + EVICTABLE_KEYS[:16]:
            self.client.poll_key(key)
        self.client.line_count = 1

    def run_quota_step(self):
        key, choice = self.choose_written_key(LIMITED_KEYS), self.random.random()
        if choice < 0.02:
            self.client.delete_key(key)
        elif choice < 0.1:
            self.client.change_ttl(key, None)
        elif choice < 0.3:
            self.client.read_view(key)
        elif choice < 0.6:
            self.client.write_sized_value(self.choose_written_key([f"full/{self.random.getrandbits(48):x}"]), 2 * KIB)
        else:
            self.client.write_sized_value(key, self.random.choice([6, 8]) * KIB, **self.choose_durability())

    def run_evicting_step(self):
        key, choice = self.choose_written_key(EVICTABLE_KEYS), self.random.random()
        if choice < 0.4:
            self.client.write_sized_value(key, self.random.choice([4, 16]) * KIB, **self.choose_durability())
        elif choice < 0.55:
            self.client.write_sized_value(key, 64, evictable=False)
        elif choice < 0.8:
            self.client.read_view(key)
        elif info := self.client.read_info(key):
            self.client.change_ttl(key, 86400, info.is_evictable, if_version=info.version)

    def run_scratch_step(self):
        """Fill the memory of the nodes with evictable blobs that have no policy."""
        self.client.write_sized_value(self.create_unique_key(), SCRATCH_VALUE_SIZE, evictable=True)

    def read_back(self):
        for key in sorted(self.written_keys) + self.unique_keys[-50:]:
            self.client.read_view(key, linearizable=True)


class PolicySubscriptionWorkload(SubscriptionWorkload):
    def run_persistent_step(self):
        if self.subscription is None:
            self.subscribe(["renewed/", "evictable/1"])
        else:
            self.read_events()


def create_policy_workloads(first_index, writer, arguments):
    """Set the policies, and return (workload, step function, lines per second) for each client."""
    roles = [
        (PolicyWorkload.run_renewing_step, 15),
        (PolicyWorkload.run_polling_step, 30),
        (PolicyWorkload.run_quota_step, 15),
        (PolicyWorkload.run_evicting_step, 25),
    ]
    if arguments.scratch_rate:
        roles.append((PolicyWorkload.run_scratch_step, arguments.scratch_rate * KIB * KIB / SCRATCH_VALUE_SIZE))
    workloads = []
    for index, (run_step, line_rate) in enumerate(roles, first_index):
        seed = f"{arguments.seed}/{arguments.node}/{index}"
        workloads.append(
            (PolicyWorkload(PolicyClient(index, writer, arguments), seed, arguments.durable), run_step, line_rate)
        )
    client = RecordingClient(first_index + len(roles), writer, arguments)
    subscriber = PolicySubscriptionWorkload(client, f"{arguments.seed}/{arguments.node}/{client.index}")
    existing_prefixes = {policy.prefix for policy in client.client.list_policies()}
    for prefix, (quota, is_evictable) in POLICIES.items():
        if arguments.prefix + prefix not in existing_prefixes:
            client.client.set_policy(arguments.prefix + prefix, quota=quota, evictable=is_evictable)
    return [*workloads, (subscriber, PolicySubscriptionWorkload.run_persistent_step, 200)]
