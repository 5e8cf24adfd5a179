"""Completes the asynchronous writes at the exit of the process, which need not finalize a client."""

import atexit
import os
import sys
import threading
import weakref

from coblob._native import Client, finish_writes_at_exit, mark_process_exiting

_clients: weakref.WeakValueDictionary[int, Client] = weakref.WeakValueDictionary()
_has_multiprocessing_finalizer = False


class _ExitThread(threading.Thread):
    """Completes the writes after the last thread that the process waits for."""

    def run(self) -> None:
        while threads := _list_application_threads():
            threads[0].join()
        _finish_writes()


def register_client(client: Client) -> None:
    """The first asynchronous write of client in each process calls this."""
    global _has_multiprocessing_finalizer
    _clients[id(client)] = client
    main_thread = threading.main_thread()
    if threading.current_thread() is main_thread and not main_thread.is_alive():
        _finish_writes()  # The caller is an atexit handler. If it has imported this module, ours never runs.
    elif "multiprocessing.util" in sys.modules and not _has_multiprocessing_finalizer:
        import multiprocessing.util

        _has_multiprocessing_finalizer = True
        _register_finalizer()
        # A child of the forkserver discards the finalizers that the import of its main module has registered.
        multiprocessing.util.register_after_fork(sys.modules[__name__], lambda _: _register_finalizer())


def _register_finalizer() -> None:
    """A child of multiprocessing runs the finalizers of that package, joins its threads, and calls os._exit."""
    import multiprocessing.util

    multiprocessing.util.Finalize(None, _finish_writes_after_threads, exitpriority=-sys.maxsize)
    if multiprocessing.util.is_exiting():
        _finish_writes_after_threads()


def _list_application_threads() -> list[threading.Thread]:
    return [
        thread
        for thread in threading.enumerate()
        if not (thread.daemon or thread is threading.main_thread() or isinstance(thread, _ExitThread))
        and thread.is_alive()
    ]


def _finish_writes_after_threads() -> None:
    import multiprocessing

    if multiprocessing.parent_process() is not None and _list_application_threads():
        try:
            _ExitThread(name="coblob-exit", daemon=False).start()
        except RuntimeError:  # The process is at its thread limit.
            _finish_writes()
    else:
        _finish_writes()


def _finish_writes() -> None:
    mark_process_exiting()
    for reference in _clients.valuerefs():  # Unlike an iteration, it allows another thread to register a client.
        if (client := reference()) is not None:
            finish_writes_at_exit(client)


def _reset_in_child() -> None:
    global _has_multiprocessing_finalizer
    _has_multiprocessing_finalizer = False
    _clients.clear()


atexit.register(_finish_writes)
os.register_at_fork(after_in_child=_reset_in_child)
