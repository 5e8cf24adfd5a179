import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from support.commands import BINARY_DIRECTORY, SOURCE_DIRECTORY, run_command
from support.polling import wait_until


def list_child_pids(pid):
    return [int(field) for field in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


def test_probe_completes_writes_and_counts_the_connections_to_a_dead_node():
    phases = ["grid2:200:4600:0:100:1", "grid1:200:4600:0:0:1:50:13400"]
    command = [BINARY_DIRECTORY / "fanout", "-", "1", "0", "9", str(int(time.time()) + 5), *phases]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as probe:
        wait_until(lambda: len(list_child_pids(probe.pid)) == 9, "the node processes")
        os.kill(list_child_pids(probe.pid)[4], signal.SIGKILL)
        output = probe.stdout.read()
    summarizer_path = SOURCE_DIRECTORY / "tools/probes/summarize_fanout.py"
    summary = run_command(sys.executable, summarizer_path, input=output).stdout.decode()

    assert summary.count("missing connections 8 ") == 2
    rows = re.findall(r"(hot|replicated) +offered +(\d+) completed +(\d+)", summary)
    assert [kind for kind, _, _ in rows] == ["hot", "hot", "replicated"]
    for kind, offered_count, completed_count in rows:
        assert int(completed_count) > 0
        # A replicated write whose owner is the dead node cannot complete.
        assert (completed_count == offered_count) == (kind == "hot")
