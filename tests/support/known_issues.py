"""Expected failures for the open bugs of docs/known-issues.md."""

import pytest


class KnownIssueError(Exception):
    """Only check_promise raises it, so that a failed setup is a real failure."""


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


def check_promise(is_kept, description):
    if not is_kept:
        raise KnownIssueError(description)
