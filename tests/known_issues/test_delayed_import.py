import concurrent.futures
import time

import pytest

from support.polling import wait_until

TTL_SECONDS = 1000
DELAY_SECONDS = 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a time to live starts when the owner orders the write")
def test_delayed_import_keeps_the_expiry(start_cluster):
    cluster = start_cluster(node_count=3)
    client = cluster.connect(0, timeout=60)
    keys = [f"locks/{index}" for index in range(20)]
    for key in keys:
        client.put(key, b"holder", ttl=TTL_SECONDS)
    archive = cluster.run_cli(0, "--timeout=60", "export", "-o", "-").stdout
    original_expiries = {key: client.stat(key).ttl + time.time() for key in keys}
    client.delete_prefix("locks/")

    cluster.pause_nodes(1, 2)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        import_call = executor.submit(cluster.run_cli, 0, "--timeout=60", "import", "-", input=archive)
        try:
            wait_until(lambda: cluster.get_status(0)["pending_operation_count"] >= len(keys), "the import's writes")
            time.sleep(DELAY_SECONDS)
        finally:
            cluster.resume_nodes(1, 2)
    import_call.result()

    extension_seconds = max(client.stat(key).ttl + time.time() - original_expiries[key] for key in keys)
    assert extension_seconds < 1
