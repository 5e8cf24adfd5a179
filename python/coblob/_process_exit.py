"""Completes the asynchronous writes at the exit of the process, which need not finalize a client."""

import atexit
import sys
import threading

from coblob._native import finish_writes_at_exit, mark_process_exiting

_join_threads = threading._shutdown  # type: ignore[attr-defined]


def detect_exit() -> None:
    """The first asynchronous write of each client in each process calls this."""
    main_thread = threading.main_thread()
    if threading.current_thread() is main_thread and not main_thread.is_alive():
        _finish_writes()  # The caller is an atexit handler. If it has imported this module, ours never runs.


def _is_multiprocessing_child() -> bool:
    # A child has imported multiprocessing.util before it runs any code of the application.
    if "multiprocessing.util" not in sys.modules:
        return False
    return sys.modules["multiprocessing.process"].parent_process() is not None


def _join_threads_and_finish_writes() -> None:
    """Replaces threading._shutdown, after which a child of multiprocessing calls os._exit.

    No public hook runs that late: the finalizers of multiprocessing precede it, and our atexit handler is skipped.
    """
    try:
        _join_threads()  # Raises if a thread of a ThreadPoolExecutor has forked this process.
    finally:
        if _is_multiprocessing_child():
            _finish_writes()


def _finish_writes() -> None:
    mark_process_exiting()
    finish_writes_at_exit()


atexit.register(_finish_writes)
threading._shutdown = _join_threads_and_finish_writes  # type: ignore[attr-defined]
if _is_multiprocessing_child() and (
    sys.modules["multiprocessing.util"].is_exiting() or threading._SHUTTING_DOWN  # type: ignore[attr-defined]
):
    mark_process_exiting()  # The main thread may have called the original threading._shutdown already.
