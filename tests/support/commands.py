import os
import shlex
import subprocess
from pathlib import Path

import pytest

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("COBLOB_BUILD_DIR", SOURCE_DIRECTORY / "build")).resolve()
BINARY_DIRECTORY = BUILD_DIRECTORY / "bin"
PREVIOUS_BINARY_DIRECTORY = SOURCE_DIRECTORY / "build-previous-release" / "bin"  # Release 0.4.0.
RELEASE_0_5_BINARY_DIRECTORY = SOURCE_DIRECTORY / "build-release-0.5.0" / "bin"
NEXT_BINARY_DIRECTORY = BUILD_DIRECTORY / "next-release"

# Selects the full pause durations and repetition counts, which take too long for CI.
IS_LONG_RUN = os.environ.get("COBLOB_LONG_TESTS") == "1"

require_root = pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
require_previous_release = pytest.mark.skipif(
    not all((path.parent / "commit").exists() for path in (PREVIOUS_BINARY_DIRECTORY, RELEASE_0_5_BINARY_DIRECTORY)),
    reason="requires scripts/build-previous-release, which needs the git history",
)
require_next_release = pytest.mark.skipif(
    not (NEXT_BINARY_DIRECTORY / "coblobd").exists(), reason="requires the build target coblobd_next"
)


def run_command(*arguments, check=True, timeout=300, **options):
    """Call subprocess.run with captured output. With check, a non-zero exit code fails the test."""
    command = [argument if isinstance(argument, bytes) else str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, timeout=timeout, **options)
    if check and result.returncode != 0:
        output = os.fsdecode(result.stdout[-4000:] + result.stderr[-4000:])
        raise AssertionError(f"{shlex.join(map(os.fsdecode, command))} exited with {result.returncode}:\n{output}")
    return result


def run_coblob(*arguments, **options):
    return run_command(BINARY_DIRECTORY / "coblob", *arguments, **options)
