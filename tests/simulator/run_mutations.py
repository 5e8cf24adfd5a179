#!/usr/bin/env python3
"""Plants each bug of mutations/*.toml in a copy of the source tree and checks that the simulator finds it."""

import argparse
import fnmatch
import os
import queue
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
MUTATION_DIRECTORY = Path(__file__).with_name("mutations")
CCACHE_PATH = shutil.which("ccache")


@dataclass(frozen=True)
class Mutation:
    """One planted bug. Each edit is [file name under src/protocol, original text, replacement text].

    `scenario` names the scenario that must fail. Random seeds must fail too, unless is_found_by_seeds is false.
    """

    name: str
    edits: list[list[str]]
    scenario: str = ""
    is_found_by_seeds: bool = True

    def get_mutated_sources(self, root: Path) -> dict[Path, str]:
        """Returns the new text of each edited file under root."""
        sources: dict[Path, str] = {}
        for file_name, original, replacement in self.edits:
            paths = list((root / "src/protocol").rglob(file_name))
            if len(paths) != 1:
                sys.exit(f"Mutation {self.name}: {len(paths)} files match {file_name} in src/protocol, expected 1.")
            path = paths[0]
            text = sources.get(path) or path.read_text()
            # Any whitespace matches, so that reformatting does not break a mutation.
            parts = re.split(r"\s+".join(map(re.escape, original.split())), text)
            if len(parts) != 2:
                sys.exit(
                    f"Mutation {self.name}: {original!r} occurs {len(parts) - 1} times in {file_name}, expected once. "
                    "Update it in tests/simulator/mutations/."
                )
            sources[path] = replacement.join(parts)
        return sources


class BuildError(Exception):
    """Its message is the output of the failed build command."""


class Workspace:
    """A copy of the source tree with its own build directory."""

    def __init__(self, root: Path, job_count: int) -> None:
        self.root = root
        self.job_count = job_count
        self.environment = dict(os.environ)
        if CCACHE_PATH:
            # With paths relative to root, all workspaces share their object files.
            self.environment |= {"CMAKE_CXX_COMPILER_LAUNCHER": CCACHE_PATH, "CCACHE_BASEDIR": str(root)}
        shutil.copytree(REPOSITORY, root, ignore=shutil.ignore_patterns(".*", "build", "build-*"))
        self.run_build_command("cmake", "-G", "Ninja", "-B", "build", "-DCMAKE_BUILD_TYPE=Release")

    def run_command(self, *command: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(command, cwd=self.root, env=self.environment, capture_output=True, text=True, check=False)

    def run_build_command(self, *command: str) -> None:
        result = self.run_command(*command)
        if result.returncode != 0:
            raise BuildError(result.stdout + result.stderr)

    def build_programs(self) -> None:
        self.run_build_command("ninja", "-C", "build", f"-j{self.job_count}", "coblob_simulator", "scenario_test")

    def is_scenario_failing(self, name: str) -> bool:
        return self.run_command("build/bin/scenario_test", f"--gtest_filter=*.{name}").returncode != 0

    def find_failing_seed(self, seed_count: int) -> str | None:
        """Returns the violation kind and the seed of a failure, or None if all seeds pass."""
        options = [f"--count={seed_count}", f"--jobs={self.job_count}", "--max-failures=1"]
        result = self.run_command("build/bin/coblob_simulator", *options)
        match = re.match(r"(\w+): \d+ seeds\s+--seed (\d+)", result.stdout)
        return f"{match[1]} in seed {match[2]}" if match else None


def check_mutation(workspace: Workspace, mutation: Mutation, seed_count: int) -> bool:
    """Prints one result line, and returns whether every expected detection happened."""
    sources = mutation.get_mutated_sources(workspace.root)
    originals = {path: path.read_text() for path in sources}
    for path, text in sources.items():
        path.write_text(text)
    try:
        workspace.build_programs()
    except BuildError as error:
        print(f"{mutation.name:48} DOES NOT COMPILE\n{error}", flush=True)
        return False
    finally:
        for path, text in originals.items():
            path.write_text(text)

    detections: dict[str, str | None] = {}
    if mutation.scenario:
        detections["scenario"] = "fails" if workspace.is_scenario_failing(mutation.scenario) else None
    if mutation.is_found_by_seeds and seed_count > 0:
        detections["seeds"] = workspace.find_failing_seed(seed_count)
    summary = "; ".join(f"{method}: {detection or 'NOT FOUND'}" for method, detection in detections.items())
    print(f"{mutation.name:48} {summary}", flush=True)
    return all(detections.values())


def count_found_mutations(mutations: list[Mutation], seed_count: int, job_count: int, workspace_count: int) -> int:
    """Checks several mutations at once, because most of them recompile a single file."""
    idle_workspaces: queue.SimpleQueue[Workspace] = queue.SimpleQueue()

    def check_in_idle_workspace(mutation: Mutation) -> bool:
        workspace = idle_workspaces.get()
        try:
            return check_mutation(workspace, mutation, seed_count)
        finally:
            idle_workspaces.put(workspace)

    with tempfile.TemporaryDirectory(prefix="coblob-mutations-") as directory:
        for index in range(workspace_count):
            workspace = Workspace(Path(directory) / str(index), job_count)
            if index == 0:
                workspace.build_programs()  # Fills ccache with all jobs.
            workspace.job_count = job_count // workspace_count
            idle_workspaces.put(workspace)
        with ThreadPoolExecutor(workspace_count) as executor:
            return sum(executor.map(check_in_idle_workspace, mutations))


def check_scenario_names(mutations: list[Mutation]) -> None:
    """Exits if the scenario of a mutation matches no test."""
    sources = "".join(path.read_text() for path in MUTATION_DIRECTORY.parent.glob("*_scenario_test.cpp"))
    test_names = re.findall(r"^TEST(?:_F|_P)?\(\w+,\s+(\w+)\)", sources, re.MULTILINE)
    for mutation in mutations:
        if mutation.scenario and not fnmatch.filter(test_names, mutation.scenario.partition("/")[0]):
            sys.exit(f"Mutation {mutation.name}: no test in *_scenario_test.cpp matches {mutation.scenario!r}.")


def main() -> int:
    table = tomllib.loads("\n".join(path.read_text() for path in sorted(MUTATION_DIRECTORY.glob("*.toml"))))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mutations to plant (default: all)")
    parser.add_argument("--check", action="store_true", help="only check the edits and the scenario names")
    parser.add_argument("--seed-count", type=int, default=20_000, help="most seeds per mutation; 0 runs only scenarios")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument(
        "--workspaces",
        type=int,
        default=8 if CCACHE_PATH else 1,
        help="most mutations checked at once; without ccache, each workspace costs a whole build",
    )
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - table.keys():
        parser.error(f"not in mutations/*.toml: {', '.join(sorted(unknown_names))}")

    mutations = [Mutation(name, **table[name]) for name in arguments.names or table]
    for mutation in mutations:
        mutation.get_mutated_sources(REPOSITORY)
    check_scenario_names(mutations)
    if arguments.check:
        print(f"All {len(mutations)} mutations apply.")
        return 0
    workspace_count = max(1, min(arguments.workspaces, arguments.jobs, len(mutations)))
    found_count = count_found_mutations(mutations, arguments.seed_count, arguments.jobs, workspace_count)
    print(f"Found {found_count} of {len(mutations)} mutations.")
    return int(found_count != len(mutations))


if __name__ == "__main__":
    sys.exit(main())
