"""The calls of coblob.Client as coroutines.

A call that shared memory can answer returns without suspending. Any other call runs on the client's one background
thread and can be cancelled; a cancelled write may still take effect.
"""

from __future__ import annotations

import asyncio
import builtins
import contextlib
import math
import os
import weakref
from collections.abc import Coroutine
from typing import TYPE_CHECKING, Any, TypeVar

import coblob
from coblob._flush_callers import record_creator
from coblob._native import CallFactory, CompletionQueue

if TYPE_CHECKING:
    from collections.abc import Callable, Generator, Iterable, Mapping
    from datetime import timedelta

    from typing_extensions import Self, Unpack

    from coblob import BlobInfo, Buffer, DatasetEntry, ListEntry, PinInfo, PolicyInfo, SubscriptionEvent, View
    from coblob._native import PreparedCall
    from coblob._options import (
        CommitOptions,
        DatasetOptions,
        DeleteOptions,
        Key,
        KeyType,
        PinOptions,
        PutOptions,
        Seconds,
        SnapshotOptions,
        Value,
    )

__all__ = ["Client", "Dataset", "DatasetSnapshot", "Subscription", "Transaction", "connect"]

_Result = TypeVar("_Result")


class _CallFuture(asyncio.Future[Any]):
    """Its result is None, because the event loop would keep a View alive until the coroutine next suspends."""

    __slots__ = ("call",)
    call: PreparedCall[Any]

    def complete(self) -> None:
        self.set_result(None)

    def cancel(self, msg: object = None) -> bool:
        self.call.cancel()
        return super().cancel(msg)


class _WriteFuture(asyncio.Future[Any]):
    """Its result is that of the call. It tracks whether the application has retrieved it, for Client.close.

    Cancelling it does not end the write, because gather and the end of asyncio.run cancel futures implicitly.
    Calling exception is no retrieval, because gather calls it to discard a failure.
    """

    __slots__ = ("call",)
    call: PreparedCall[Any]

    def complete(self) -> None:
        try:
            self.set_result(self.call.take_result())
        except coblob.Error as error:
            self.set_exception(error.with_traceback(None))
            super().exception()  # Keeps the event loop from logging it.

    def result(self) -> Any:
        try:
            return super().result()
        except coblob.Error as error:
            self.call.mark_retrieved(error)
            raise

    def __await__(self) -> Generator[Any, None, Any]:
        if not self.done():
            # A task that awaits the future directly calls result when it wakes, even if it then raises CancelledError.
            yield from asyncio.wait([self]).__await__()
        return self.result()


_Future = TypeVar("_Future", bound=_CallFuture | _WriteFuture)


class _Dispatcher:
    """Completes the futures of one event loop when their calls have finished.

    Only the loop owns it, so closing or dropping the loop frees the descriptor and the unfinished futures.
    """

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._queue = CompletionQueue()
        self._futures_by_id: dict[int, _CallFuture | _WriteFuture] = {}
        loop.add_reader(self._queue.fileno(), self.complete_futures)

    def start_call(self, call: PreparedCall[Any], future_type: type[_Future]) -> _Future | None:
        """Return None if call has finished at once."""
        call_id = self._queue.start_call(call)
        if call_id == 0:
            return None
        future = self._futures_by_id[call_id] = future_type(loop=self._loop)
        future.call = call
        return future

    def start_polling(self, call: PreparedCall[Any]) -> None:
        """Keep the loop awake for call while recent waits were short, which saves two wake-ups of threads."""
        if self._queue.start_polling():
            self._loop.call_soon(self._continue_polling, call)

    def _continue_polling(self, call: PreparedCall[Any]) -> None:
        if self._queue.continue_polling(call):
            self._loop.call_soon(self._continue_polling, call)
        else:
            self.complete_futures()

    def detach_from_parent(self) -> None:
        """Fail the futures that a forked child has inherited, if it ever runs their loop."""
        self._queue.detach_from_parent()
        with contextlib.suppress(RuntimeError):  # The loop is closed or belongs to another thread.
            self._loop.call_soon(self._fail_futures)

    def _fail_futures(self) -> None:
        for future in self._futures_by_id.values():
            if not future.done():
                future.set_exception(coblob.OutcomeUnknownError("the call was started by the parent process"))

    def complete_futures(self) -> None:
        for call_id in self._queue.take_finished_ids():
            future = self._futures_by_id.pop(call_id, None)
            if future is not None and not future.done():
                future.complete()


_dispatchers_by_loop_id: weakref.WeakValueDictionary[int, _Dispatcher] = weakref.WeakValueDictionary()


def _get_dispatcher() -> _Dispatcher:
    loop = asyncio.get_running_loop()
    dispatcher = _dispatchers_by_loop_id.get(id(loop))
    if dispatcher is None:
        dispatcher = _dispatchers_by_loop_id[id(loop)] = _Dispatcher(loop)
    return dispatcher


def _detach_dispatchers() -> None:
    for dispatcher in list(_dispatchers_by_loop_id.values()):
        dispatcher.detach_from_parent()
    _dispatchers_by_loop_id.clear()


os.register_at_fork(after_in_child=_detach_dispatchers)


async def _run_call(call: PreparedCall[_Result], *, is_one_request: bool = False) -> _Result:
    dispatcher = _get_dispatcher()
    future = dispatcher.start_call(call, _CallFuture)
    if future is not None:
        if is_one_request:
            dispatcher.start_polling(call)
        try:
            await future
        except GeneratorExit:  # The loop has ended without cancelling the task.
            call.cancel()
            raise
    return call.take_result()


class Subscription:
    """A coblob.Subscription for async with and async for. A cancelled wait loses no event."""

    def __init__(self, blocking_subscription: coblob.Subscription) -> None:
        self._subscription = blocking_subscription
        self._is_closed = False

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> SubscriptionEvent:
        try:
            return CallFactory.take_event(self._subscription) or await self.wait_for_event(math.inf)
        except coblob.UnavailableError:
            if self._is_closed:
                raise StopAsyncIteration from None
            raise

    async def wait_for_event(self, timeout: Seconds = None) -> SubscriptionEvent:
        deadline = CallFactory.get_event_deadline(self._subscription, timeout)
        while (event := CallFactory.take_event(self._subscription)) is None:
            await _run_call(CallFactory.wait_for_event(self._subscription, deadline))
        return event

    async def close(self) -> None:
        self._is_closed = True
        self._subscription.close()


class _SubscribeCoroutine(Coroutine[Any, Any, Subscription]):
    """A coroutine that is also the asynchronous context manager of its result."""

    def __init__(self, coroutine: Coroutine[Any, Any, Subscription]) -> None:
        self._coroutine = coroutine

    def send(self, value: Any, /) -> Any:
        return self._coroutine.send(value)

    def throw(self, *exception: Any) -> Any:
        return self._coroutine.throw(*exception)

    def close(self) -> None:
        self._coroutine.close()

    def __await__(self) -> Generator[Any, None, Subscription]:
        return self._coroutine.__await__()

    async def __aenter__(self) -> Subscription:
        self._subscription = await self._coroutine
        return self._subscription

    async def __aexit__(self, *exception: object) -> None:
        await self._subscription.close()


class DatasetSnapshot:
    """A coblob.DatasetSnapshot whose reads are coroutines."""

    def __init__(self, blocking_snapshot: coblob.DatasetSnapshot) -> None:
        self.blocking_snapshot = blocking_snapshot
        self.generation = blocking_snapshot.generation

    async def get(self, key: Key, *, timeout: Seconds = None) -> View:
        view = self.blocking_snapshot._get_cached(key)
        if view is None:
            return await _run_call(self.blocking_snapshot._prepare_get(key, timeout))
        return view

    async def get_many(self, keys: Iterable[Key], *, timeout: Seconds = None) -> builtins.list[View | None]:
        return await _run_call(self.blocking_snapshot._prepare_get_many(keys, timeout))

    def list(self, prefix: Key = "") -> builtins.list[DatasetEntry]:
        return self.blocking_snapshot.list(prefix)


class Transaction:
    """A coblob.Transaction for async with. Only upload_values and commit wait, so only they are coroutines."""

    def __init__(self, blocking_transaction: coblob.Transaction) -> None:
        self._transaction = blocking_transaction
        self.put = blocking_transaction.put
        self.create_buffer = blocking_transaction.create_buffer
        self.publish = blocking_transaction.publish
        self.delete = blocking_transaction.delete
        self.clear = blocking_transaction.clear

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, exception_type: object, *exception: object) -> None:
        if exception_type is None and not self._transaction._has_started_commit:
            await self.commit()

    @property
    def generation(self) -> int | None:
        return self._transaction.generation

    async def upload_values(self, *, timeout: Seconds = None) -> None:
        await _run_call(self._transaction._prepare_upload_values(timeout=timeout))

    async def commit(self, **options: Unpack[CommitOptions]) -> int:
        return await _run_call(self._transaction._prepare_commit(**options))


class Dataset:
    """A coblob.Dataset whose methods are coroutines, except for begin_transaction."""

    def __init__(self, blocking_dataset: coblob.Dataset) -> None:
        self.blocking_dataset = blocking_dataset
        self.name = blocking_dataset.name

    def begin_transaction(self, **options: Unpack[CommitOptions]) -> Transaction:
        return Transaction(self.blocking_dataset.begin_transaction(**options))

    async def get_snapshot(self, pin: Key | None = None, **options: Unpack[SnapshotOptions]) -> DatasetSnapshot:
        return DatasetSnapshot(await _run_call(self.blocking_dataset._prepare_get_snapshot(pin, **options)))

    async def wait_for_change(self, generation: int = 0, timeout: Seconds = None) -> DatasetSnapshot:
        return DatasetSnapshot(await _run_call(self.blocking_dataset._prepare_wait_for_change(generation, timeout)))

    async def pin_snapshot(self, pin: Key, ttl: float | timedelta, **options: Unpack[PinOptions]) -> DatasetSnapshot:
        return DatasetSnapshot(await _run_call(self.blocking_dataset._prepare_pin_snapshot(pin, ttl, **options)))

    async def renew_pin(self, pin: Key, ttl: float | timedelta, *, timeout: Seconds = None) -> None:
        await _run_call(self.blocking_dataset._prepare_renew_pin(pin, ttl, timeout=timeout))

    async def delete_pin(self, pin: Key, *, timeout: Seconds = None) -> None:
        await _run_call(self.blocking_dataset._prepare_delete_pin(pin, timeout=timeout))

    async def list_pins(self, *, timeout: Seconds = None) -> list[PinInfo]:
        return await _run_call(self.blocking_dataset._prepare_list_pins(timeout=timeout))

    async def collect_garbage(self, *, timeout: Seconds = None) -> int:
        return await _run_call(self.blocking_dataset._prepare_collect_garbage(timeout=timeout))


class Client:
    """A connection to the daemon of this node. Each method has the contract of that of coblob.Client."""

    def __init__(self, blocking_client: coblob.Client) -> None:
        """Share the connection of blocking_client."""
        self.blocking_client = blocking_client
        self._calls = CallFactory(blocking_client)

    def __reduce__(self) -> tuple[type[Self], tuple[coblob.Client]]:
        return type(self), (self.blocking_client,)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self._close_after_writes(lambda: self.blocking_client.__exit__(*exception), None)

    async def close(self, *, timeout: Seconds = None) -> None:
        """If it is cancelled, the client stays open and its writes continue."""
        remaining_time = None if timeout is None else 0
        await self._close_after_writes(lambda: self.blocking_client.close(timeout=remaining_time), timeout)

    async def _close_after_writes(self, close_client: Callable[[], None], timeout: Seconds) -> None:
        """Refuse new asynchronous writes during the wait, because close_client would block the loop for them."""
        self._calls.begin_close()
        try:
            with contextlib.suppress(coblob.TimeoutError):
                await self._wait_for_writes(timeout)
            if timeout is None:  # Another thread may have been inside put_async during begin_close.
                await self._wait_for_writes(None)
            close_client()
        finally:
            self._calls.end_close()

    @property
    def miss_count(self) -> int:
        return self.blocking_client.miss_count

    async def get(self, key: Key, *, linearizable: bool = False, min_version: int = 0, timeout: Seconds = None) -> View:
        view = self._calls.get_cached(key, linearizable, min_version, timeout)
        if view is None:
            return await _run_call(self._calls.get(key, linearizable, min_version, timeout), is_one_request=True)
        return view

    async def get_into(
        self, key: Key, destination: Value, *, linearizable: bool = False, min_version: int = 0, timeout: Seconds = None
    ) -> tuple[int, int]:
        view = await self.get(key, linearizable=linearizable, min_version=min_version, timeout=timeout)
        return self._calls.copy_view(key, view, destination)

    async def get_many(
        self, keys: Iterable[Key], *, linearizable: bool = False, timeout: Seconds = None
    ) -> builtins.list[View | None]:
        return await _run_call(self._calls.get_many(keys, linearizable, timeout))

    async def get_snapshot(self, keys: Iterable[Key], *, timeout: Seconds = None) -> builtins.list[View | None]:
        return await _run_call(self._calls.get_snapshot(keys, timeout))

    async def prefetch(self, keys: Iterable[Key]) -> None:
        self.blocking_client.prefetch(keys)

    async def wait_for_change(self, key: Key, version: int = 0, timeout: Seconds = None) -> View:
        return await _run_call(self._calls.wait_for_change(key, version, timeout))

    async def wait_for_any(
        self, versions: Mapping[KeyType, int], timeout: Seconds = None
    ) -> dict[KeyType, View | None]:
        return await _run_call(self._calls.wait_for_any(versions, timeout))

    def subscribe(self, prefix: Key, *, timeout: Seconds = None) -> _SubscribeCoroutine:
        """Use the result in async with, or await it."""
        return _SubscribeCoroutine(self._subscribe(prefix, timeout))

    async def _subscribe(self, prefix: Key, timeout: Seconds) -> Subscription:
        call = self._calls.subscribe(prefix, timeout)
        try:
            return Subscription(await _run_call(call))
        finally:
            call.discard_result()  # The traceback of a cancellation would keep the subscription open.

    async def open_dataset(self, name: Key, **options: Unpack[DatasetOptions]) -> Dataset:
        dataset = self.blocking_client._create_dataset(name, **options)
        if options.get("subscribe"):
            await _run_call(dataset._prepare_subscribe())
        return Dataset(dataset)

    async def stat(self, key: Key, *, timeout: Seconds = None) -> BlobInfo:
        return await _run_call(self._calls.stat(key, timeout), is_one_request=True)

    async def list(
        self, prefix: Key = "", *, start_after: Key = "", limit: int | None = None, timeout: Seconds = None
    ) -> builtins.list[ListEntry]:
        return await _run_call(self._calls.list(prefix, start_after=start_after, limit=limit, timeout=timeout))

    async def put(self, key: Key, value: Value, **options: Unpack[PutOptions]) -> int:
        return await _run_call(self._calls.put(key, value, **options), is_one_request=True)

    async def create_buffer(self, size: int) -> Buffer:
        return self.blocking_client.create_buffer(size)

    async def publish(self, key: Key, buffer: Buffer, **options: Unpack[PutOptions]) -> int:
        return await _run_call(self._calls.publish(key, buffer, **options))

    async def delete(self, key: Key, **options: Unpack[DeleteOptions]) -> int:
        return await _run_call(self._calls.delete(key, **options), is_one_request=True)

    async def delete_prefix(self, prefix: Key, *, timeout: Seconds = None) -> int:
        return await _run_call(self._calls.delete_prefix(prefix, timeout=timeout))

    async def set_ttl(self, key: Key, ttl: Seconds, **options: Unpack[DeleteOptions]) -> int:
        return await _run_call(self._calls.set_ttl(key, ttl, **options))

    async def set_policy(
        self, prefix: Key, *, quota: int | None = None, evictable: bool = False, timeout: Seconds = None
    ) -> None:
        await _run_call(self._calls.set_policy(prefix, quota=quota, evictable=evictable, timeout=timeout))

    async def delete_policy(self, prefix: Key, *, timeout: Seconds = None) -> None:
        await _run_call(self._calls.delete_policy(prefix, timeout=timeout))

    async def list_policies(self, *, timeout: Seconds = None) -> builtins.list[PolicyInfo]:
        return await _run_call(self._calls.list_policies(timeout=timeout))

    async def sync_writes(self, *, timeout: Seconds = None) -> None:
        await _run_call(self._calls.sync_writes(timeout=timeout))

    async def run_admin_command(self, command: str, *, timeout: Seconds = None) -> Any:
        return await _run_call(self._calls.run_admin_command(command, timeout))

    def put_async(self, key: Key, value: Value, **options: Unpack[PutOptions]) -> asyncio.Future[int]:
        """Copy value, start a put and return the future of its version."""
        return self._start_write(self._calls.put_async(key, value, **options))

    def delete_async(self, key: Key, **options: Unpack[DeleteOptions]) -> asyncio.Future[int]:
        """Start a delete and return the future of its version."""
        return self._start_write(self._calls.delete_async(key, **options))

    @record_creator
    async def flush(self, *, timeout: Seconds = None) -> None:
        """Wait for the earlier asynchronous writes of any event loop, and raise the first failure since the last flush.

        With timeout=None, only the timeouts of the writes apply.
        """
        start_epoch = self._calls.get_flush_epoch()
        await self._wait_for_writes(timeout)
        task = asyncio.current_task()
        is_flush_task = task is not None and getattr(task.get_coro(), "cr_code", None) is _FLUSH_CODE
        self._calls.raise_write_failure(start_epoch, is_flush_task)

    async def _wait_for_writes(self, timeout: Seconds) -> None:
        await _run_call(self._calls.wait_for_writes(timeout))
        _get_dispatcher().complete_futures()  # The writes may have finished since the loop last polled.

    def _start_write(self, call: PreparedCall[int]) -> asyncio.Future[int]:
        future = _get_dispatcher().start_call(call, _WriteFuture)
        if future is None:
            call.take_result()  # Raises the refusal, since a write that starts never finishes at once.
        assert future is not None
        return future


_FLUSH_CODE = Client.flush.__code__


def _list_loops() -> list[asyncio.AbstractEventLoop]:
    dispatchers = [reference() for reference in _dispatchers_by_loop_id.valuerefs()]
    return [dispatcher._loop for dispatcher in dispatchers if dispatcher]


async def connect(
    socket_path: str | bytes | os.PathLike[str] | None = None, *, timeout: Seconds = None, prefault: bool | None = None
) -> Client:
    """Like coblob.connect. The handshake runs in the default executor of the event loop."""
    return Client(await asyncio.to_thread(coblob.connect, socket_path, timeout=timeout, prefault=prefault))
