"""Numbers the threads and tasks that can call flush.

Python does not record who created a task. So the failure of a write whose own task does not flush concerns all of them.
"""

import contextlib
import contextvars
import gc
import itertools
import sys
import threading
import weakref
from typing import Any, TypeVar, cast

_Method = TypeVar("_Method")

_ids: weakref.WeakKeyDictionary[object, int] = weakref.WeakKeyDictionary()
_writer_loops: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
_next_ids = itertools.count(2, 2)
# One more than the ID of a task. The tasks and threads that it starts inherit that, and together flush once for it.
_helper_id = contextvars.ContextVar("coblob_flush_helper", default=0)
_creator_id = contextvars.ContextVar("coblob_flush_creator", default=0)


class _CreatorRecorder:
    def __init__(self, method: Any) -> None:
        self._method = method

    def __get__(self, instance: object, owner: type | None = None) -> Any:
        if instance is not None:
            _creator_id.set(get_caller_ids(is_flush_task=False)[0])
        return self._method.__get__(instance, owner)


def record_creator(method: _Method) -> _Method:
    """Let a task that runs only this coroutine method, as under wait_for, act as the task that has looked it up."""
    return cast(_Method, _CreatorRecorder(method))


def get_caller_ids(is_flush_task: bool) -> tuple[int, int]:
    """Return the ID of the current task, or else of the current thread, and that for which it flushes too."""
    if is_flush_task and (creator_id := _creator_id.get()):
        return creator_id, _helper_id.get()
    loop = _get_running_loop()
    task = loop and sys.modules["asyncio"].current_task(loop)
    return _get_id(task or threading.current_thread()), _helper_id.get()


def record_writer_loop() -> None:
    """Let a flush in any thread find the tasks of this event loop, because one of them starts to write."""
    if loop := _get_running_loop():
        _writer_loops[id(loop)] = loop


def list_caller_ids() -> list[int]:
    """Return the IDs of the other threads, and of the tasks of all event loops."""
    ids = [_get_id(thread) for thread in threading.enumerate() if thread is not threading.current_thread()]
    for loop in _find_loops():
        for task in sys.modules["asyncio"].all_tasks(loop):
            ids += [_get_id(task), _get_id(task) + 1]
            _mark_context(task)
    return ids


def _find_loops() -> set[Any]:
    loops = {_get_running_loop(), *(reference() for reference in _writer_loops.valuerefs())}
    if client_module := sys.modules.get("coblob.asyncio"):
        loops.update(client_module._list_loops())
    # No public call lists the loops. Before Python 3.14, one of these sets has all tasks. Only its copy is atomic.
    for name in ("_all_tasks", "_scheduled_tasks"):
        references: set[Any] = getattr(getattr(sys.modules.get("asyncio.tasks"), name, None), "data", set()).copy()
        loops.update(task.get_loop() for reference in references if (task := reference()) is not None)
    return loops - {None}


def _mark_context(task: Any) -> None:
    # Task.get_context needs Python 3.12. Any further contexts are those of its callbacks.
    contexts = [value for value in gc.get_referents(task) if isinstance(value, contextvars.Context)]
    with contextlib.suppress(IndexError, RuntimeError):  # The task has another class, or its loop is closed.
        try:
            contexts[0].run(_helper_id.set, _get_id(task) + 1)
        except RuntimeError:  # The task is running.
            task.get_loop().call_soon_threadsafe(_helper_id.set, _get_id(task) + 1, context=contexts[0])


def _get_running_loop() -> Any:
    asyncio = sys.modules.get("asyncio")
    return asyncio and asyncio._get_running_loop()


def _get_id(caller: object) -> int:
    return _ids.setdefault(caller, next(_next_ids))
