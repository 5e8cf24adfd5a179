"""What the modules for arrays and tables share."""

from __future__ import annotations

import sys
from typing import TYPE_CHECKING, Any, TypeVar

from coblob._native import View

if TYPE_CHECKING:
    from collections.abc import Awaitable, Callable, Coroutine

    from coblob import Buffer
    from coblob._options import Key, Publisher, PutOptions

_Result = TypeVar("_Result")

# The offset of each signature, the signature and the format.
_SIGNATURES = [
    (0, b"\x93NUMPY", "a .npy file, which get_array reads"),
    (0, b"ARROW1", "an Arrow IPC file, which get_table reads"),
    (0, b"\xff\xff\xff\xff", "an Arrow IPC stream, which get_table reads"),
    (6, b'\0\0{"', "a safetensors file, which get_arrays reads"),
    (0, b"PAR1", "a Parquet file"),
    (0, b"FEA1", "a Feather file of version 1"),
    (0, b"PK\x03\x04", "a zip archive, such as a .npz file"),
]


def describe_value(view: View | Buffer) -> str:
    """Return a phrase that names the format of view, for an error message."""
    start = bytes(memoryview(view)[:10])
    for offset, signature, description in _SIGNATURES:
        if start.startswith(signature, offset):
            return f"the value of {len(view)} bytes starts like {description}"
    return f"the value of {len(view)} bytes starts with {start!r}"


def is_instance_of(value: object, module_name: str, class_name: str) -> bool:
    """Does not import the module. It lacks the class while another thread is importing it."""
    return isinstance(value, getattr(sys.modules.get(module_name), class_name, ()))


def make_absent_view_error() -> TypeError:
    return TypeError("view is None, which get_many and get_snapshot return for an absent key")


def create_buffer(client: Any, size: int) -> Buffer:
    """client is a blocking or an asyncio one, or a transaction."""
    buffer: Buffer = getattr(client, "blocking_client", client).create_buffer(size)
    return buffer


def publish_buffer(client: Publisher[_Result], key: Key, buffer: Buffer, options: PutOptions) -> _Result:
    publish: Callable[..., _Result] = client.publish
    return publish(key, buffer, **options)


def load_result(
    load: Callable[[View], _Result], result: View | Awaitable[View]
) -> _Result | Coroutine[Any, Any, _Result]:
    """Apply load to the result of the get of a blocking or an asyncio client."""
    return load(result) if isinstance(result, View) else _load_when_ready(load, result)


async def _load_when_ready(load: Callable[[View], _Result], result: Awaitable[View]) -> _Result:
    return load(await result)
