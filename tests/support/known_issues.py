"""The mark of an expected failure, which does not accept a failed setup."""

import pytest


class KnownIssueError(Exception):
    """Raised by the final check of a test. pytest.fail is unsuitable, because pytest-timeout also calls it."""


def expect_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)
