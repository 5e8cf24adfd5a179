import pytest

import coblob
from support.polling import wait_until

VALUE = bytes(100_000)
MAX_BLOB_COUNT = 1000


def fill_cluster(client):
    for index in range(MAX_BLOB_COUNT):
        client.put(f"blob/{index}", VALUE)


def test_full_nodes_stay_ready_and_report_their_refusals(start_cluster):
    cluster = start_cluster(node_count=3, memory="32MiB")
    client = cluster.connect(0, timeout=60)
    with pytest.raises(coblob.OutOfMemoryError):
        fill_cluster(client)
    assert 'coblob_writes_total{status="out_of_memory"} 1\n' in cluster.fetch_page(0, "/metrics")
    wait_until(lambda: cluster.run_dev("fetch", "--node=0", "/ready", check=False).returncode == 0, "/ready to succeed")
    assert bytes(client.get("blob/0")) == VALUE
    client.delete("blob/0")
