"""The calls of docs/policies.md on a Cluster."""

import itertools
import re

import coblob
from support.polling import wait_until

KIB = 1 << 10
MIB = 1 << 20
BLOB_OVERHEAD = 320


def get_footprint(entries):
    """Return the bytes that the entries of a listing take in a quota."""
    return sum(BLOB_OVERHEAD + len(entry.key) + entry.size for entry in entries)


def fill_until_refused(client, prefix, size, error_type, failure_count=1):
    """Put values of one size under new keys until failure_count of them have failed, and return the stored keys."""
    stored_keys = []
    for key in (f"{prefix}{size}/{index}" for index in itertools.count()):
        try:
            client.put(key, bytes(size))
            stored_keys.append(key)
        except error_type:
            assert client.get_many([key]) == [None]
            if (failure_count := failure_count - 1) == 0:
                break
    return stored_keys


def fill_quota(client, prefix, size):
    return fill_until_refused(client, prefix, size, coblob.QuotaExceededError)


def find_policy(client, prefix):
    return next(info for info in client.list_policies() if info.prefix == prefix)


def wait_for_exact_usage(client, prefix):
    """Wait until the use of a policy without longer ones is that of its blobs, and return it."""

    def find_exact_usage():
        info = find_policy(client, prefix)
        return info if info.used_bytes == get_footprint(client.list(prefix)) else None

    return wait_until(find_exact_usage, f"the use of {prefix}")


def sum_metric(cluster, name):
    pages = (cluster.fetch_page(index, "/metrics") for index in cluster.get_running_indices())
    return sum(float(value) for page in pages for value in re.findall(rf"^coblob_{name} (\S+)$", page, re.MULTILINE))
