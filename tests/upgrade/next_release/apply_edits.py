"""Writes the files that edits.toml changes to the directory in the only argument. Fails if an edit does not apply."""

import re
import sys
import tomllib
from pathlib import Path

EDITS_PATH = Path(__file__).resolve().with_name("edits.toml")
SOURCE_DIRECTORY = EDITS_PATH.parents[3] / "src"


def write_edited_files(output_directory: Path) -> None:
    for name, edits in tomllib.loads(EDITS_PATH.read_text()).items():
        text = (SOURCE_DIRECTORY / name).read_text()
        for pattern, replacement in edits:
            text, match_count = re.subn(pattern, replacement, text, flags=re.DOTALL)
            if match_count != 1:
                sys.exit(f"{pattern!r} matches {match_count} times in src/{name}, expected once. Update {EDITS_PATH}.")
        output_path = output_directory / name
        output_path.parent.mkdir(parents=True, exist_ok=True)
        output_path.write_text(text)


if __name__ == "__main__":
    write_edited_files(Path(sys.argv[1]))
