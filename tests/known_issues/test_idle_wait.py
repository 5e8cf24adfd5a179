import time
from concurrent.futures import ThreadPoolExecutor

from support.known_issues import check_promise, expect_failure

VALUE_SIZE = 8 << 20
MAX_TRANSFER_COUNT = 3
MAX_IDLE_SECONDS = 15


@expect_failure("a wait polls an uncached key with a read of its whole value")
def test_idle_wait_does_not_transfer_its_value_repeatedly(start_cluster):
    cluster = start_cluster(node_count=3, cache_node_count=1, settings={"memory.cache": "4MiB"})
    writer, client = cluster.connect(0, timeout=60), cluster.connect(3)
    version = writer.put("weights", bytes(VALUE_SIZE))

    def count_transfers():
        return cluster.get_status(3)["transport"]["pulled_value_bytes"] // VALUE_SIZE

    with ThreadPoolExecutor(1) as executor:
        wait = executor.submit(client.wait_for_change, "weights", version, 120)
        deadline = time.monotonic() + MAX_IDLE_SECONDS
        while (transfer_count := count_transfers()) <= MAX_TRANSFER_COUNT and time.monotonic() < deadline:
            time.sleep(0.05)
        writer.put("weights", b"changed")
        assert bytes(wait.result()) == b"changed"
    check_promise(transfer_count <= MAX_TRANSFER_COUNT, f"the idle wait transferred its value {transfer_count} times")
