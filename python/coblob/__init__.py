"""Client of coblob, a distributed in-memory blob store. coblob.numpy and coblob.arrow store arrays and tables."""

import importlib
import os
from datetime import timedelta
from types import ModuleType
from typing import TYPE_CHECKING

from coblob import _process_exit as _process_exit  # Its atexit handler must run after those of the application.
from coblob._native import (
    BlobInfo,
    Buffer,
    Client,
    Dataset,
    DatasetEntry,
    DatasetSnapshot,
    ListEntry,
    PendingWrite,
    PinInfo,
    PolicyInfo,
    Subscription,
    SubscriptionEvent,
    Transaction,
    View,
    __version__,
)
from coblob.errors import (
    DataLostError,
    Error,
    InvalidArgumentError,
    NotFoundError,
    OutcomeUnknownError,
    OutOfMemoryError,
    PermissionDeniedError,
    QuotaExceededError,
    ResourceExhaustedError,
    SnapshotExpiredError,
    TimeoutError,
    UnavailableError,
    VersionMismatchError,
)

__all__ = [
    "BlobInfo",
    "Buffer",
    "Client",
    "DataLostError",
    "Dataset",
    "DatasetEntry",
    "DatasetSnapshot",
    "Error",
    "InvalidArgumentError",
    "ListEntry",
    "NotFoundError",
    "OutOfMemoryError",
    "OutcomeUnknownError",
    "PendingWrite",
    "PermissionDeniedError",
    "PinInfo",
    "PolicyInfo",
    "QuotaExceededError",
    "ResourceExhaustedError",
    "SnapshotExpiredError",
    "Subscription",
    "SubscriptionEvent",
    "TimeoutError",
    "Transaction",
    "UnavailableError",
    "VersionMismatchError",
    "View",
    "__version__",
    "connect",
]


def connect(
    socket_path: str | bytes | os.PathLike[str] | None = None,
    *,
    timeout: float | timedelta | None = None,
    prefault: bool | None = None,
) -> Client:
    """Connect to the daemon at socket_path (default: the environment variable COBLOB_SOCKET).

    timeout, in seconds (default: 10), applies to every call that does not set its own.

    With prefault=False, the resident size of this process omits the blobs that it does not use, and a first read takes
    a page fault. The default is the environment variable COBLOB_PREFAULT, or else True.
    """
    return Client(socket_path, timeout, prefault)


if TYPE_CHECKING:
    from coblob import asyncio as asyncio
else:

    def __getattr__(name: str) -> ModuleType:
        """Import coblob.asyncio on first use, because importing asyncio takes longer than importing this package."""
        if name == "asyncio":
            return importlib.import_module("coblob.asyncio")
        raise AttributeError(f"module 'coblob' has no attribute {name!r}")
