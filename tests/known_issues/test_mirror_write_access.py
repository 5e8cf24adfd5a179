import contextlib
import os

import pytest

from support.cluster import find_descriptor
from support.commands import require_root


@require_root
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a write seal would keep the daemon from freeing pages")
def test_root_cannot_reopen_the_mirror_for_writing(shared_cluster):
    path = find_descriptor(shared_cluster.get_node(0)["pid"], "coblob-mirror")
    written_size = 0
    # A worker receives the same read-only descriptor when it connects. The write leaves the bytes unchanged.
    with (
        open(path, "rb") as mirror,
        contextlib.suppress(PermissionError),
        open(f"/proc/self/fd/{mirror.fileno()}", "r+b") as writable_mirror,
    ):
        written_size = os.pwrite(writable_mirror.fileno(), mirror.read(4), 0)
    assert written_size == 0
