"""Tests the command line of coblob_simulator."""

import subprocess

from support.commands import BUILD_DIRECTORY


def run_simulator(*arguments):
    command = [BUILD_DIRECTORY / "bin/coblob_simulator", *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def get_digest(*arguments):
    result = run_simulator(*arguments)
    assert result.returncode == 0, result.stdout[-2000:]
    return result.stdout.rsplit("digest", 1)[1]


def test_seeds_reproduce_across_processes():
    assert get_digest("--count=30", "--jobs=1") == get_digest("--count=30", "--jobs=3")


def test_digest_depends_on_the_seed_and_not_on_tracing():
    assert get_digest("--seed=1") == get_digest("--seed=1", "--trace") != get_digest("--seed=2")


def test_unknown_key_is_rejected_with_the_valid_keys():
    result = run_simulator("--trace", "--key=missing")
    assert result.returncode == 1
    assert '"missing"' in result.stderr
    assert "counter/0" in result.stderr


def test_load_report_depends_only_on_the_arguments():
    arguments = ["load", "--nodes=8", "--seconds=1", "--delay-trace=generated"]
    report = run_simulator(*arguments).stdout
    assert "reads served" in report
    assert report == run_simulator(*arguments).stdout != run_simulator(*arguments, "--start-slot=900").stdout


def test_load_rejects_a_missing_delay_trace(tmp_path):
    result = run_simulator("load", "--nodes=3", f"--delay-trace={tmp_path}/missing.xz")
    assert result.returncode == 1
    assert "cannot read the delay trace" in result.stderr


def test_load_replays_the_busy_hosts_by_default():
    arguments = ["load", "--nodes=8", "--seconds=1", "--warmup-seconds=0"]
    report = run_simulator(*arguments).stdout
    assert "floor of the reads served" in report
    assert "waiting for cached keys" in report
    assert "WriteRequest" in report
    assert "backfills copied" in report
    assert report == run_simulator(*arguments, "--write-scale=1", "--delay-scale=0.5", "--shard-megabytes=470").stdout
    options = ["--calm", "--subscribe", "--delays-only", "--delay-scale=1", "--delay-feedback"]
    other_reports = [run_simulator(*arguments, option).stdout for option in options]
    assert all("reads served" in other_report for other_report in other_reports)
    assert len({report, *other_reports}) == 1 + len(options)


def test_load_rejects_a_steal_trace_of_other_machines(tmp_path):
    (tmp_path / "steal").write_bytes(bytes(270))
    result = run_simulator("load", "--nodes=3", "--delay-trace=generated", f"--steal-trace={tmp_path}/steal")
    assert result.returncode == 1
    assert "has 1 rows, expected the 400 of the delay trace" in result.stderr
