"""One exception type per status."""

import builtins
from typing import ClassVar


class Error(Exception):
    """Base class. A write that raises any subclass but OutcomeUnknownError never takes effect."""

    status: ClassVar[str]
    key: str | bytes | None = None
    version: int = 0

    def __str__(self) -> str:
        message = Exception.__str__(self)  # KeyError.__str__ would quote it.
        return message if self.key is None else f"{message} (key {self.key[:200]!r})"


class NotFoundError(Error, KeyError):
    """The key is absent."""

    status = "not_found"


class VersionMismatchError(Error):
    """The if_version or if_absent condition failed. version is the current version, or 0 if the key is absent.

    For a dataset, if_generation failed or the pin exists, and version is the current or the pinned generation.
    """

    status = "version_mismatch"


class UnavailableError(Error):
    """The daemon or the shard is unreachable, or the client is closed."""

    status = "unavailable"


class TimeoutError(Error, builtins.TimeoutError):
    """A read or a wait did not finish within its timeout, or a write did not start within a very short one."""

    status = "timeout"


class OutcomeUnknownError(Error):
    """The write may have taken effect, or may still take effect."""

    status = "outcome_unknown"


class OutOfMemoryError(Error):
    """The store has no memory for the value."""

    status = "out_of_memory"


class ResourceExhaustedError(Error):
    """A limit on connections or unfinished requests has been reached."""

    status = "resource_exhausted"


class InvalidArgumentError(Error, ValueError):
    """A key, value or option is outside its valid range."""

    status = "invalid_argument"


class PermissionDeniedError(Error, PermissionError):
    """The permissions of the daemon's socket exclude this process."""

    status = "permission_denied"


class DataLostError(Error):
    """No complete replica of the key's shard is left."""

    status = "data_lost"


class SnapshotExpiredError(Error):
    """The generation of a dataset is neither retained nor pinned any more."""

    status = "snapshot_expired"


class QuotaExceededError(Error):
    """The put would enlarge the blobs of a prefix beyond the quota of its policy, and has no effect."""

    status = "quota_exceeded"


ERROR_TYPES = {error_type.status: error_type for error_type in Error.__subclasses__()}
