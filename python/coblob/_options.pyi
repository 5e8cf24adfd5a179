"""Types of the keyword arguments that the helper modules forward to Client."""

from datetime import timedelta
from typing import TypeAlias, TypedDict

Key: TypeAlias = str | bytes
Seconds: TypeAlias = float | timedelta | None

class ReadOptions(TypedDict, total=False):
    linearizable: bool
    min_version: int
    timeout: Seconds

class DeleteOptions(TypedDict, total=False):
    if_version: int | None
    timeout: Seconds

class PutOptions(DeleteOptions, total=False):
    if_absent: bool
    ttl: Seconds
