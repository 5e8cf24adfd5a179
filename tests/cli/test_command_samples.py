"""Runs the shell code blocks of a page that show stat, du, dataset, export or import, in order, as one script."""

import os
import re

import pytest

from support.commands import BINARY_DIRECTORY, SOURCE_DIRECTORY, run_command

CODE_BLOCK = re.compile(r"^```sh\n(.*?)^```", re.DOTALL | re.MULTILINE)
COMMAND = re.compile(r"\bcoblob (stat|du|dataset|export|import)\b")


@pytest.mark.parametrize(
    ("page", "expected_commands"),
    [("cli.md", {"stat", "du", "dataset", "export", "import"}), ("operations.md", {"export", "import"})],
)
def test_samples_run(start_cluster, tmp_path, page, expected_commands):
    script = "".join(filter(COMMAND.search, CODE_BLOCK.findall((SOURCE_DIRECTORY / "docs" / page).read_text())))
    assert set(COMMAND.findall(script)) == expected_commands
    cluster = start_cluster(node_count=3)
    cluster.run_cli(0, "put", "curves/eur", "-", input=b"0.0210")
    environment = cluster.make_environment(0) | {"PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}"}
    run_command("bash", "-euo", "pipefail", "-c", script, env=environment, cwd=tmp_path)
