"""An import whose puts wait for two paused nodes."""

import contextlib
import subprocess
import time

from support.cluster import pause_process
from support.polling import wait_until

KEYS = [f"locks/{index}" for index in range(20)]
TTL_SECONDS = 1000
DELAY_SECONDS = 3


def read_expiries(client, keys):
    """Return a lower bound of the expiry of each key, by the wall clock."""
    return {key: time.time() + client.stat(key).ttl for key in keys}


def export_and_delete_blobs(cluster, client, archive_path):
    """Return an upper bound of the expiry of each of KEYS by the wall clock, and the duration of the export."""
    for key in KEYS:
        client.put(key, b"holder", ttl=TTL_SECONDS)
    start_time = time.time()
    cluster.run_cli(0, "--timeout=60", "export", "-o", archive_path)
    export_seconds = time.time() - start_time
    expiries = {key: client.stat(key).ttl + time.time() for key in KEYS}
    client.delete_prefix("locks/")
    return expiries, export_seconds


@contextlib.contextmanager
def start_delayed_import(cluster, client, archive_path):
    """Yield the process of the import, paused, once its puts have waited for DELAY_SECONDS and taken effect."""
    command = [cluster.binary_directory / "coblob", "--timeout=120", "import", archive_path]
    cluster.pause_nodes(1, 2)
    with subprocess.Popen(command, env=cluster.make_environment(0), stderr=subprocess.PIPE, text=True) as process:
        try:
            wait_until(lambda: cluster.get_status(0)["pending_operation_count"] >= len(KEYS), "the import's writes")
            time.sleep(DELAY_SECONDS)
            pause_process(process.pid)
            cluster.resume_nodes(1, 2)
            wait_until(lambda: len(client.list("locks/")) == len(KEYS), "the import's blobs")
            yield process
        finally:
            process.kill()
