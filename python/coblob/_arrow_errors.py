"""Adds the name of a column to the errors of put_table."""

import contextlib
from collections.abc import Iterator

from coblob.errors import Error


@contextlib.contextmanager
def name_column_in_errors(name: object) -> Iterator[None]:
    try:
        yield
    except (Error, MemoryError):
        raise
    except Exception as error:  # The methods of an extension type can raise anything.
        error_type = TypeError if isinstance(error, TypeError | NotImplementedError) else ValueError
        raise error_type(f"cannot store column {name!r}: {error}") from error
