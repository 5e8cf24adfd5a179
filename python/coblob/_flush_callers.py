"""Numbers the threads and tasks that can call flush.

Python does not record who created a task. So the failure of a write whose own task does not flush concerns all of them.
"""

import contextvars
import itertools
import sys
import threading
import weakref
from typing import Any, TypeVar, cast

_Method = TypeVar("_Method")

_ids: weakref.WeakKeyDictionary[object, int] = weakref.WeakKeyDictionary()
_next_ids = itertools.count(1)
_creator_id = contextvars.ContextVar("coblob_flush_creator", default=0)


class _CreatorRecorder:
    def __init__(self, method: Any) -> None:
        self._method = method

    def __get__(self, instance: object, owner: type | None = None) -> Any:
        if instance is not None:
            _creator_id.set(get_caller_id(is_flush_task=False))
        return self._method.__get__(instance, owner)


def record_creator(method: _Method) -> _Method:
    """Let a task that runs only this coroutine method, as under wait_for, act for the task that has looked it up."""
    return cast(_Method, _CreatorRecorder(method))


def get_caller_id(is_flush_task: bool) -> int:
    """Return the ID of the current task, or else of the current thread."""
    if is_flush_task and (creator_id := _creator_id.get()):
        return creator_id
    asyncio = sys.modules.get("asyncio")
    loop = asyncio and asyncio._get_running_loop()
    return _get_id((asyncio and loop and asyncio.current_task(loop)) or threading.current_thread())


def list_caller_ids() -> list[int]:
    """Return the IDs of the other threads, and of the tasks of each event loop that uses an asyncio client."""
    callers: list[object] = [thread for thread in threading.enumerate() if thread is not threading.current_thread()]
    if client_module := sys.modules.get("coblob.asyncio"):
        callers += client_module._list_tasks()
    return [_get_id(caller) for caller in callers]


def _get_id(caller: object) -> int:
    return _ids.setdefault(caller, next(_next_ids))
