import pytest

from support.etcd import Etcd
from support.polling import wait_until


def is_stop_without_consequence(cluster):
    status = cluster.get_status()
    return status["is_safe_to_stop"] and not status["stop_consequence"]


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="running nodes do not read the alarms of etcd")
def test_status_reports_that_the_nospace_alarm_prevents_a_restart(start_cluster):
    cluster = start_cluster(node_count=4)
    wait_until(lambda: is_stop_without_consequence(cluster), "node 0 to be safe to stop")
    Etcd(cluster).activate_nospace_alarm()
    try:
        wait_until(lambda: "NOSPACE" in cluster.get_status()["stop_consequence"], "the alarm in the status", timeout=3)
    except AssertionError as error:
        raise TimeoutError from error
