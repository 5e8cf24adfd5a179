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
