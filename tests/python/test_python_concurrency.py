"""Threads, processes, signals and interpreter exit."""

import multiprocessing
import os
import signal
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import pytest

import coblob
from client_state import get_pin_count, wait_until_cached
from support.commands import run_command
from support.polling import wait_until


def write_and_read(client, key):
    for index in range(20):
        value = f"{key}{index}".encode()
        version = client.put(key, value)
        view = client.get(key)
        assert (view, view.version) == (value, version)
    return version


@pytest.mark.parametrize("start_method", ["thread", "fork", "spawn", "forkserver"])
def test_client_can_be_passed_to_workers(client, key, start_method):
    if start_method == "thread":
        executor = ThreadPoolExecutor(8)
    else:
        executor = ProcessPoolExecutor(3, multiprocessing.get_context(start_method))
    keys = [f"{key}{index}" for index in range(8)]
    with executor:
        versions = list(executor.map(write_and_read, [client] * len(keys), keys))
        error = executor.submit(write_and_read, client, "").exception()
    assert [view.version for view in client.get_many(keys)] == versions
    assert isinstance(error, coblob.InvalidArgumentError)


def test_fork_while_threads_use_client(client, key):
    stop_event = threading.Event()

    def run_until_stopped(thread_key):
        while not stop_event.is_set():
            client.put_async(thread_key + "async", b"")
            write_and_read(client, thread_key)

    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(run_until_stopped, f"{key}{index}") for index in range(3)]
        try:
            for _ in range(20):
                child = multiprocessing.get_context("fork").Process(
                    target=write_and_read, args=[client, key], daemon=True
                )
                child.start()
                child.join(60)
                assert child.exitcode == 0
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def test_close_ends_blocked_call(client, key):
    threading.Timer(0.1, client.close).start()
    with pytest.raises(coblob.UnavailableError, match="closed"):
        client.wait_for_change(key, timeout=60)


EXIT_SCRIPT = """
import sys, threading, time
import coblob

class SlowFinalizer:
    def __del__(self, sleep=time.sleep):
        sleep(0.3)

def write_forever(client, key):
    while True:
        client.put(key, b"value")

client, key = coblob.connect(), sys.argv[1]
client.put(key, b"value")
objects = [memoryview(client.get(key)), client.create_buffer(8), client.put_async(key, b"value")]
sys.slow_finalizer = SlowFinalizer()
threading.Thread(target=client.wait_for_change, args=[key + "absent", 0, 60], daemon=True).start()
threading.Thread(target=write_forever, args=[client, key], daemon=True).start()
time.sleep(0.1)
"""


def test_exit_with_views_and_blocked_daemon_threads(shared_cluster, key):
    result = run_command(sys.executable, "-c", EXIT_SCRIPT, key, env=shared_cluster.make_environment(0), timeout=30)
    assert result.stderr == b""


def measure_interrupt_latency(blocking_call):
    """Send SIGINT during blocking_call and return the seconds until KeyboardInterrupt."""
    signal_times = []

    def send_signal():
        signal_times.append(time.monotonic())
        os.kill(os.getpid(), signal.SIGINT)

    timer = threading.Timer(0.05, send_signal)
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            timer.start()
            blocking_call()
        return time.monotonic() - signal_times[0]
    finally:
        timer.cancel()
        signal.signal(signal.SIGINT, previous_handler)


def test_sigint_interrupts_every_blocking_call(cluster):
    client = cluster.connect(timeout=60)
    buffer = client.create_buffer(1 << 20)
    cluster.pause_nodes(0)
    calls = {
        "connect": cluster.connect,
        "get": lambda: client.get("key"),
        "get_into": lambda: client.get_into("key", bytearray(8)),
        "get_many": lambda: client.get_many(["a", "b"]),
        "get_snapshot": lambda: client.get_snapshot(["a", "b"]),
        "wait_for_change": lambda: client.wait_for_change("key"),
        "list": client.list,
        "put": lambda: client.put("key", bytes(4 << 20)),
        "publish": lambda: client.publish("key", buffer),
        "delete": lambda: client.delete("key"),
        "delete_prefix": lambda: client.delete_prefix("key"),
        "result": lambda: client.put_async("key", b"").result(),
        "flush": client.flush,
        "run_admin_command": lambda: client.run_admin_command("status"),
    }
    for name, call in calls.items():
        assert measure_interrupt_latency(call) < 0.2, name


def test_signal_handler_can_use_client_during_blocked_call(client, key):
    previous_handler = signal.signal(signal.SIGUSR1, lambda *_: client.put(key, b"from handler"))
    try:
        threading.Timer(0.1, os.kill, [os.getpid(), signal.SIGUSR1]).start()
        assert client.wait_for_change(key) == b"from handler"
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)


@pytest.mark.parametrize("cause", ["sigint", "timeout"])
def test_late_reply_to_cancelled_read_is_discarded(cluster, cause):
    client, writer = cluster.connect(0), cluster.connect(1)
    writer.put("k1", b"1" * 100_000)
    writer.put("k2", b"2" * 100_000)
    cluster.pause_nodes(0)
    if cause == "sigint":
        assert measure_interrupt_latency(lambda: client.get("k1")) < 0.2
    else:
        with pytest.raises(coblob.TimeoutError):
            client.get("k1", timeout=0.05)
    cluster.resume_nodes(0)
    assert client.get("k2") == b"2" * 100_000

    wait_until_cached(client, "k2")
    view = client.get("k2")
    wait_until(lambda: get_pin_count(client) == 1, "the daemon to report only the pin of k2")
    del view
    wait_until(lambda: get_pin_count(client) == 0, "the release of all pins")


def test_blocked_write_does_not_stall_reading_thread(start_cluster):
    # The lease outlasts the pause of the client's own daemon, so the key stays readable.
    cluster = start_cluster(node_count=3, settings={"cluster.cache_lease": "6s"})
    client = cluster.connect(timeout=60)
    client.put("cached", b"value")
    wait_until_cached(client, "cached")
    cluster.pause_nodes(0)
    longest_stall = 0.0
    with ThreadPoolExecutor() as executor:
        previous_time = time.monotonic()
        write = executor.submit(client.put, "blocked", b"value", timeout=2)
        while True:
            assert client.get("cached", timeout=1) == b"value"
            current_time = time.monotonic()
            longest_stall, previous_time = max(longest_stall, current_time - previous_time), current_time
            if write.done():
                break
    assert isinstance(write.exception(), coblob.OutcomeUnknownError)
    assert max(longest_stall, time.monotonic() - previous_time) < 0.1
