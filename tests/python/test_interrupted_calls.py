"""Calls that a signal handler, a cancellation or a timeout of 0 ends."""

import asyncio
import signal
import threading

import pytest

import coblob
import coblob.asyncio
from support.polling import wait_until


class HandlerError(Exception):
    pass


@pytest.mark.parametrize("wait_for_event", [next, lambda subscription: subscription.wait_for_event(60)])
def test_interrupted_wait_keeps_the_event(client, remote_client, key, wait_for_event):
    def write_and_raise(*_):
        with client.subscribe(key) as witness:
            remote_client.put(key + "first", b"value")
            witness.wait_for_event(60)
            remote_client.put(key + "second", b"value")
            witness.wait_for_event(60)
        raise HandlerError

    previous_handler = signal.signal(signal.SIGUSR1, write_and_raise)
    timer = threading.Timer(0.3, signal.pthread_kill, [threading.get_ident(), signal.SIGUSR1])
    try:
        with client.subscribe(key) as subscription:
            with pytest.raises(HandlerError):
                timer.start()
                wait_for_event(subscription)
            event = subscription.wait_for_event(60)
            assert event.is_gap or event.key == key + "first"
    finally:
        timer.cancel()
        signal.signal(signal.SIGUSR1, previous_handler)


def test_cancelled_reads_do_not_block_later_calls(shared_cluster, key):
    async def run_calls():
        async with await coblob.asyncio.connect(shared_cluster.get_socket(0), timeout=20) as client:
            version = await client.put(key, b"value")
            for _ in range(3):
                reads = [client.get(key, min_version=version + 1, timeout=600) for _ in range(1100)]
                with pytest.raises(asyncio.TimeoutError):
                    await asyncio.wait_for(asyncio.gather(*reads), 0.1)
            await client.put(key + "other", b"other")
            assert bytes(await client.get(key + "other")) == b"other"

    asyncio.run(run_calls())


def test_polling_with_a_zero_timeout_sees_the_change_of_an_uncached_key(client, remote_client, key):
    version = remote_client.put(key, b"value")

    def has_changed():
        try:
            return client.wait_for_change(key, 0, timeout=0).version == version
        except coblob.TimeoutError:
            return False

    wait_until(has_changed, "a poll to see the change")
