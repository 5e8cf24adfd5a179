"""Calls that a signal handler or a cancellation ends."""

import signal
import threading

import pytest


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
