#!/usr/bin/env python3
"""Plants each bug of mutations/*.toml in the protocol and checks that the simulator finds it."""

import argparse
import fnmatch
import hashlib
import os
import re
import shlex
import subprocess
import sys
import tempfile
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
MUTATION_DIRECTORY = Path(__file__).with_name("mutations")
PROTOCOL_DIRECTORY = REPOSITORY / "src/protocol"
COMMON_HEADER = PROTOCOL_DIRECTORY / "runtime/context.h"
PROGRAMS = ("coblob_simulator", "scenario_test")
SCENARIO_TIMEOUT_SECONDS = 120
COMPILE_OPTIONS = ("-std=gnu++20", "-O2", "-DNDEBUG", "-fPIE", "-w")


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


def run_build_command(*command: str | Path, directory: Path | None = None) -> str:
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise BuildError(result.stdout + result.stderr)
    return result.stdout


def compute_digest(*texts: str) -> str:
    return hashlib.sha256("\0".join(texts).encode()).hexdigest()


class Builder:
    """Links the simulator and the scenarios of a release build with one object file for each source of the protocol.

    A mutation thus recompiles only the sources that it affects, instead of their unity batches.
    """

    def __init__(self, build_directory: Path, job_count: int) -> None:
        self.build_directory = build_directory
        self.cache_directory = build_directory / "mutations"
        self.cache_directory.mkdir(exist_ok=True)
        run_build_command("ninja", f"-j{job_count}", *PROGRAMS, directory=build_directory)
        self.link_commands = {program: self.read_link_command(program) for program in PROGRAMS}
        self.compiler = self.link_commands[PROGRAMS[0]][0]
        self.texts = {
            path: path.read_text()
            for directory in ("src", "include")
            for path in sorted((REPOSITORY / directory).rglob("*"))
            if path.suffix in (".h", ".cpp")
        }
        self.sources = [path for path in self.texts if path.suffix == ".cpp" and PROTOCOL_DIRECTORY in path.parents]
        self.included_files = {source: self.find_included_files(source) for source in self.sources}
        self.common_files = self.find_included_files(COMMON_HEADER)
        self.header_lock = threading.Lock()
        with ThreadPoolExecutor(job_count) as executor:
            list(executor.map(lambda source: self.compile_source(source, self.texts, REPOSITORY), self.sources))

    def read_link_command(self, program: str) -> list[str]:
        """Returns the command without its output and the libraries of the protocol."""
        lines = run_build_command("ninja", "-t", "commands", "-s", f"bin/{program}", directory=self.build_directory)
        words = shlex.split(lines.split("&&")[1])
        del words[words.index("-o") : words.index("-o") + 2]
        return [word for word in words if not word.startswith("src/protocol/")]

    def find_included_files(self, root_file: Path) -> list[Path]:
        """Returns root_file and the project's headers that it includes, also indirectly."""
        paths = [root_file]
        for path in paths:
            for name in re.findall(r'^#include "(.+)"', self.texts[path], re.MULTILINE):
                candidates = (REPOSITORY / "src" / name, REPOSITORY / "include" / name)
                paths += [candidate for candidate in candidates if candidate in self.texts and candidate not in paths]
        return paths

    def run_compiler(self, output: Path, root: Path, *arguments: str | Path) -> None:
        """Creates output atomically, unless it exists."""
        if output.exists():
            return
        with tempfile.TemporaryDirectory(dir=self.cache_directory) as directory:
            include_options = [f"-I{path}" for path in (root / "src", REPOSITORY / "src", REPOSITORY / "include")]
            temporary_output = Path(directory) / output.name
            run_build_command(self.compiler, *COMPILE_OPTIONS, *include_options, *arguments, "-o", temporary_output)
            temporary_output.rename(output)

    def precompile_header(self, texts: dict[Path, str]) -> Path:
        includes = re.findall(r"^#include <.+>", "".join(texts[path] for path in self.sources), re.MULTILINE)
        lines = sorted(set(includes))
        # A precompiled header names its files by path, so it can hold only unedited ones.
        if all(texts[path] == self.texts[path] for path in self.common_files):
            lines.append(f'#include "{COMMON_HEADER}"')
        digest = compute_digest(*COMPILE_OPTIONS, *lines, *(self.texts[path] for path in self.common_files))
        header = self.cache_directory / f"{digest}.h"
        with self.header_lock:
            if not header.with_suffix(".h.gch").exists():
                header.write_text("\n".join(lines) + "\n")
                self.run_compiler(header.with_suffix(".h.gch"), REPOSITORY, "-x", "c++-header", header)
        return header

    def compile_source(self, source: Path, texts: dict[Path, str], root: Path) -> Path:
        """Returns the object file. The edited files of texts are under root."""
        digest = compute_digest(*COMPILE_OPTIONS, *(texts[path] for path in self.included_files[source]))
        output = self.cache_directory / f"{digest}.o"
        if not output.exists():
            path = source if texts[source] == self.texts[source] else root / source.relative_to(REPOSITORY)
            headers = (
                "-include",
                self.precompile_header(texts),
                "-include",
                COMMON_HEADER.relative_to(REPOSITORY / "src"),
            )
            self.run_compiler(output, root, *headers, "-c", path)
        return output

    def build_programs(self, edited_texts: dict[Path, str], programs: list[str], output_directory: Path) -> None:
        for path, text in edited_texts.items():
            edited_path = output_directory / path.relative_to(REPOSITORY)
            edited_path.parent.mkdir(parents=True, exist_ok=True)
            edited_path.write_text(text)
        texts = self.texts | edited_texts
        objects = [self.compile_source(source, texts, output_directory) for source in self.sources]
        for program in programs:
            # The linker keeps the first definition of an inline function, so the protocol comes first.
            command = [self.compiler, *objects, *self.link_commands[program][1:], "-o", output_directory / program]
            run_build_command(*command, directory=self.build_directory)


def is_scenario_failing(directory: Path, pattern: str) -> bool:
    command = [directory / "scenario_test", f"--gtest_filter=*.{pattern}", "--gtest_fail_fast"]
    try:
        return (
            subprocess.run(command, capture_output=True, timeout=SCENARIO_TIMEOUT_SECONDS, check=False).returncode != 0
        )
    except subprocess.TimeoutExpired:
        print(f"Scenario {pattern} did not end within {SCENARIO_TIMEOUT_SECONDS} s, which counts as a failure.")
        return True


def find_failing_seed(directory: Path, seeds: range, job_count: int) -> str | None:
    """Returns the violation kind and the seed of a failure, or None if all seeds pass."""
    options = [f"--seed={seeds.start}", f"--count={len(seeds)}", f"--jobs={job_count}", "--max-failures=1"]
    result = subprocess.run([directory / "coblob_simulator", *options], capture_output=True, text=True, check=False)
    match = re.match(r"(\w+): \d+ seeds\s+--seed (\d+)", result.stdout)
    return f"{match[1]} in seed {match[2]}" if match else None


def check_mutation(builder: Builder, mutation: Mutation, seeds: range, job_count: int) -> bool:
    """Prints one result line, and returns whether every expected detection happened."""
    uses_seeds = mutation.is_found_by_seeds and len(seeds) > 0
    programs = ["scenario_test"] * bool(mutation.scenario) + ["coblob_simulator"] * uses_seeds
    detections: dict[str, str | None] = {}
    with tempfile.TemporaryDirectory(dir=builder.cache_directory) as directory_name:
        directory = Path(directory_name)
        try:
            builder.build_programs(mutation.get_mutated_sources(REPOSITORY), programs, directory)
        except BuildError as error:
            print(f"{mutation.name:48} DOES NOT COMPILE\n{error}", flush=True)
            return False
        if mutation.scenario:
            detections["scenario"] = "fails" if is_scenario_failing(directory, mutation.scenario) else None
        if uses_seeds:
            detections["seeds"] = find_failing_seed(directory, seeds, job_count)
    summary = "; ".join(f"{method}: {detection or 'NOT FOUND'}" for method, detection in detections.items())
    print(f"{mutation.name:48} {summary}", flush=True)
    return bool(detections) and all(detections.values())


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
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--build-directory", type=Path, default=REPOSITORY / "build", help="a configured release build")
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
    mutations = [mutation for mutation in mutations if mutation.scenario or arguments.seed_count > 0]
    builder = Builder(arguments.build_directory.resolve(), arguments.jobs)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    seed_job_count = max(1, arguments.jobs // max(1, len(mutations)))
    with ThreadPoolExecutor(arguments.jobs) as executor:
        found_count = sum(executor.map(lambda item: check_mutation(builder, item, seeds, seed_job_count), mutations))
    print(f"Found {found_count} of {len(mutations)} mutations.")
    return int(found_count != len(mutations))


if __name__ == "__main__":
    sys.exit(main())
