"""Types of the arguments that the helper modules forward to Client."""

from datetime import timedelta
from typing import Any, Protocol, TypeAlias, TypedDict, TypeVar

import typing_extensions

from coblob import asyncio
from coblob._native import Buffer, Client, DatasetSnapshot

# Before Python 3.12, NumPy's stubs do not declare the buffer protocol.
class _Array(Protocol):
    @property
    def __array_interface__(self) -> Any: ...

Key: TypeAlias = str | bytes
KeyType = TypeVar("KeyType", bound=Key)
Value: TypeAlias = typing_extensions.Buffer | _Array
Seconds: TypeAlias = float | timedelta | None

class ReadOptions(TypedDict, total=False):
    linearizable: bool
    min_version: int
    timeout: Seconds

class DeleteOptions(TypedDict, total=False):
    if_version: int | None
    durable: bool
    timeout: Seconds

class PutOptions(DeleteOptions, total=False):
    if_absent: bool
    ttl: Seconds
    keep_ttl: bool
    evictable: bool | None

class DatasetOptions(TypedDict, total=False):
    retained_generation_count: int | None
    collection_interval: Seconds
    subscribe: bool
    timeout: Seconds

class CommitOptions(TypedDict, total=False):
    if_generation: int | None
    durable: bool
    timeout: Seconds

class SnapshotOptions(TypedDict, total=False):
    generation: int | None
    linearizable: bool
    timeout: Seconds

class PinOptions(TypedDict, total=False):
    generation: int | None
    timeout: Seconds

Reader: TypeAlias = Client | DatasetSnapshot
AsyncReader: TypeAlias = asyncio.Client | asyncio.DatasetSnapshot

_Version_co = TypeVar("_Version_co", covariant=True)

# A blocking client, whose publish returns int, an asyncio one, or a transaction, which takes no options.
class Publisher(Protocol[_Version_co]):
    def publish(self, key: Key, buffer: Buffer, /) -> _Version_co: ...
