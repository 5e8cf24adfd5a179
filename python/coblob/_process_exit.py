"""Completes the asynchronous writes at the exit of the process, which need not finalize a client."""

import atexit
import sys
import threading
import traceback

from coblob._native import finish_writes_at_exit, mark_process_exiting
from coblob.errors import Error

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


def _print_uncaught_exception(arguments: threading.ExceptHookArgs) -> None:
    """Like the default threading.excepthook, but prints an Error of a daemon thread without the lock of sys.stderr.

    The failure of a write wakes such a thread and the exit together. CPython aborts if it ends a holder of that lock.
    """
    thread, error, stream = arguments.thread, arguments.exc_value, sys.__stderr__
    if not (isinstance(error, Error) and thread and thread.daemon and stream and sys.stderr is stream):
        threading.__excepthook__(arguments)
        return
    text = f"Exception in thread {thread.name}:\n" + "".join(traceback.format_exception(error))
    with open(stream.fileno(), "w", encoding=stream.encoding, errors=stream.errors, closefd=False) as file:
        file.write(text)


atexit.register(_finish_writes)
if threading.excepthook is threading.__excepthook__:
    threading.excepthook = _print_uncaught_exception
threading._shutdown = _join_threads_and_finish_writes  # type: ignore[attr-defined]
if _is_multiprocessing_child() and (
    sys.modules["multiprocessing.util"].is_exiting() or threading._SHUTTING_DOWN  # type: ignore[attr-defined]
):
    mark_process_exiting()  # The main thread may have called the original threading._shutdown already.
