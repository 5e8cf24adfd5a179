import re
import sys

import pytest

from support.commands import run_command
from support.known_issues import check_promise, expect_failure

LOCKING_WORKER_SCRIPT = """
import ctypes, sys, coblob
MCL_CURRENT = 1
client = coblob.connect(sys.argv[1], prefault=False)
if ctypes.CDLL(None).mlockall(MCL_CURRENT) == 0: print(open("/proc/self/status").read())
"""


@expect_failure("MCL_CURRENT populates every readable mapping, also the holes of the mirror")
def test_mlockall_after_connect_allocates_no_unused_memory(start_cluster):
    cluster = start_cluster(node_count=3, memory="256MiB")
    process_status = run_command(sys.executable, "-c", LOCKING_WORKER_SCRIPT, cluster.get_socket(0), text=True).stdout
    if not process_status:
        pytest.skip("requires mlockall")
    resident_mebibytes = int(re.search(r"RssShmem:\s+(\d+)", process_status)[1]) >> 10
    check_promise(resident_mebibytes <= 160, f"the worker has allocated {resident_mebibytes} MiB of an empty node")
