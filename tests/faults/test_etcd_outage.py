"""etcd is needed for reconfiguration, but not for reads and writes."""

import signal
import time

import pytest

from support.commands import IS_LONG_RUN
from support.load import CheckedLoad

OUTAGE_SECONDS = 30 if IS_LONG_RUN else 3

for_each_outage = pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])


def end_outage(cluster, signal_number):
    if signal_number == signal.SIGKILL:
        cluster.restart_etcd()
    else:
        cluster.signal_etcd(signal.SIGCONT)


@for_each_outage
def test_reads_and_writes_continue_without_etcd(cluster, signal_number):
    with CheckedLoad([cluster.connect(index) for index in range(5)]) as load:
        cluster.signal_etcd(signal_number)
        time.sleep(OUTAGE_SECONDS)
        load.wait_for_writes()
        end_outage(cluster, signal_number)
        load.wait_for_writes()


@for_each_outage
def test_failover_completes_when_etcd_returns(cluster, signal_number):
    with CheckedLoad([cluster.connect(index, timeout=OUTAGE_SECONDS + 60) for index in range(3)]) as load:
        cluster.signal_etcd(signal_number)
        cluster.kill_nodes(3, 4)
        time.sleep(OUTAGE_SECONDS)
        end_outage(cluster, signal_number)
        load.wait_for_writes()
    cluster.wait_until_replicated()


@for_each_outage
def test_failover_needs_only_a_majority_of_etcd(start_cluster, signal_number):
    cluster = start_cluster(etcd_member_count=3)
    with CheckedLoad([cluster.connect(index, timeout=60) for index in range(4)]) as load:
        cluster.signal_etcd(signal_number)
        cluster.kill_nodes(4)
        load.wait_for_writes()
        cluster.restart_nodes(4)
        cluster.wait_until_ready()
    cluster.wait_until_replicated()
