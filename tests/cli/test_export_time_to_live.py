"""An export that waits keeps the expiry of each blob."""

import concurrent.futures
import time

TTL_SECONDS = 1000
DELAY_SECONDS = 4


def test_delayed_listing_keeps_the_expiry(start_cluster):
    cluster = start_cluster(node_count=3)
    client = cluster.connect(0, timeout=60)
    keys = [f"locks/{index}" for index in range(20)]
    earliest_expiry = time.time() + TTL_SECONDS
    for key in keys:
        client.put(key, b"holder", ttl=TTL_SECONDS)
    latest_expiry = time.time() + TTL_SECONDS

    cluster.pause_nodes(1, 2)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        export = executor.submit(cluster.run_cli, 0, "--timeout=60", "export", "-o", "-")
        time.sleep(DELAY_SECONDS)
        cluster.resume_nodes(1, 2)
    client.delete_prefix("locks/")
    import_start = time.time()
    cluster.run_cli(0, "--timeout=60", "import", "-", input=export.result().stdout)
    import_duration = time.time() - import_start

    for key in keys:
        call_time = time.time()
        ttl = client.stat(key).ttl
        assert time.time() + ttl >= earliest_expiry
        assert call_time + ttl < latest_expiry + import_duration + DELAY_SECONDS * 0.75
