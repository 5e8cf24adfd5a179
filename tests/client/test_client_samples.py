"""Compiles and runs each C and C++ code block of docs/client.md and docs/datasets.md."""

import re

import pytest

import coblob
from coblob.numpy import put_arrays
from support.commands import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_command

COMPILERS = {"cpp": ["c++", "-std=c++20"], "c": ["cc", "-std=c99"]}
CODE_BLOCK = re.compile(r"^```(cpp|c)\n(.*?)^```", re.DOTALL | re.MULTILINE)
SAMPLES = CODE_BLOCK.findall(
    "".join((SOURCE_DIRECTORY / "docs" / page).read_text() for page in ["client.md", "datasets.md"])
)


def test_guide_has_samples_in_both_languages():
    assert {language for language, _ in SAMPLES} == set(COMPILERS)


@pytest.mark.parametrize(("language", "source"), SAMPLES, ids=[language for language, _ in SAMPLES])
def test_sample_runs(shared_cluster, tmp_path, language, source):
    with coblob.connect(shared_cluster.get_socket(1)) as client:
        put_arrays(client, "curves/all", {"usd": [0.04, 0.05]})
    source_path = tmp_path / f"sample.{language}"
    source_path.write_text(source)
    program = tmp_path / "sample"
    compile_options = ["-Wall", "-Wpedantic", "-Werror", "-I", SOURCE_DIRECTORY / "include"]
    link_options = ["-L", BUILD_DIRECTORY / "lib", f"-Wl,-rpath,{BUILD_DIRECTORY / 'lib'}", "-lcoblob"]
    run_command(*COMPILERS[language], *compile_options, source_path, "-o", program, *link_options)
    run_command(program, env=shared_cluster.make_environment(0))
