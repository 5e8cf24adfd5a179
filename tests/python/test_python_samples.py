"""Runs the Python code blocks of each Markdown page, in order, as one script."""

import importlib.util
import re
import sys
import textwrap

import pytest

from support.commands import BINARY_DIRECTORY, SOURCE_DIRECTORY, run_command

CODE_BLOCK = re.compile(r"^ *```python\n(.*?)^ *```", re.DOTALL | re.MULTILINE)


def extract_script(page):
    has_torch = importlib.util.find_spec("torch") is not None
    blocks = [block for block in CODE_BLOCK.findall(page.read_text()) if has_torch or "import torch" not in block]
    return "\n".join(map(textwrap.dedent, blocks))


PAGES = sorted(filter(extract_script, [*SOURCE_DIRECTORY.glob("*.md"), *SOURCE_DIRECTORY.glob("docs/*.md")]))


def test_python_guide_has_samples():
    assert SOURCE_DIRECTORY / "docs/python.md" in PAGES


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_samples_run(start_cluster, tmp_path, page):
    cluster = start_cluster(settings={"persistence.enabled": True} if page.name == "persistence.md" else {})
    script = tmp_path / "samples.py"
    script.write_text(extract_script(page))
    assert run_command(sys.executable, script, env=cluster.make_environment(0), cwd=tmp_path).stderr == b""


def test_subscription_recipe_handles_a_deleted_key_and_a_finished_producer(shared_cluster, key):
    recipe = CODE_BLOCK.findall((SOURCE_DIRECTORY / "docs/subscriptions.md").read_text())[0]
    final_write = 'client.put(prefix + "done", b"")'
    assert final_write in recipe
    recipe = re.sub("prefix = .*", f"prefix = {key!r}", recipe)
    for writes in [f'client.put(prefix + "claim", b""); client.delete(prefix + "claim"); {final_write}', "pass"]:
        script = recipe.replace(final_write, writes)
        run_command(sys.executable, "-c", script, env=shared_cluster.make_environment(0), timeout=30)


@pytest.mark.parametrize(
    ("script_name", "options", "last_case", "input_count"),
    [
        ("time_calls.py", ["--large-size=4096", "--large-count=20"], "delete_prefix", 3),
        ("time_asyncio.py", ["--large-size=4096", "--key-counts=20"], "idle waits", 1),
        ("time_round_trips.py", ["--scale=0.01"], "put_async, flush", 1),
        ("time_array_sets.py", ["--sets=3x5"], "new header", 1),
        ("time_datasets.py", ["--seconds=0.1"], "asyncio p99", 1),
        (
            "time_policies.py",
            ["--large-size=4096", "--put-count=20", "--policy-count=2", f"--cli={BINARY_DIRECTORY}/coblob"],
            "new blobs",
            2,
        ),
        ("time_subscriptions.py", ["--calls=5"], "buffered event", 1),
    ],
)
def test_benchmark_runs(shared_cluster, script_name, options, last_case, input_count):
    arguments = [SOURCE_DIRECTORY / "python/benchmarks" / script_name, "--rounds=1", *options]
    output = run_command(sys.executable, *arguments, env=shared_cluster.make_environment(0), text=True).stdout
    assert output.count(last_case) == input_count
