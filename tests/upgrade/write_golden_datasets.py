"""Writes the blobs of datasets as a release stores them, and their contents. Every later build must read them.

Run it with the Python package and the binaries of the release:

    PYTHONPATH=tests .venv/bin/python tests/upgrade/write_golden_datasets.py build/bin tests/upgrade/golden/VERSION

Never write the file of a release again.
"""

import argparse
import json
import tempfile
from pathlib import Path

from support.cluster import Cluster

YEAR_SECONDS = 365 * 24 * 3600


def read_contents(snapshot):
    return {entry.key: bytes(snapshot.get(entry.key)).decode() for entry in snapshot.list()}


def write_dataset(client, name, commit_count, retained_count):
    """Commit inline and separate change lists, deletes and a clear, with two pins and two collections."""
    dataset = client.open_dataset(name, retained_generation_count=retained_count, collection_interval=3600)
    generations, pins = {}, {}
    for number in range(1, commit_count + 1):
        with dataset.begin_transaction() as transaction:
            if number == 20:
                transaction.clear()
            transaction.put(f"curve{number % 7}", b"%d" % number)
            transaction.put("empty", b"")
            transaction.delete(f"curve{(number + 3) % 7}")
            if number % 11 == 0:
                transaction.put("käse/" + "k" * 1000, b"%d" % number)
        client.flush()
        generations[transaction.generation] = read_contents(dataset.get_snapshot())
        if number in (3, 33):
            contents = read_contents(dataset.pin_snapshot(f"run-{number}", ttl=YEAR_SECONDS))
            pins[f"run-{number}"] = {"generation": number, "contents": contents}
        if number in (40, commit_count):
            dataset.collect_garbage()
    return {"generations": dict(list(generations.items())[-retained_count:]), "pins": pins}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="coblob-golden-") as directory:
        cluster = Cluster(directory, arguments.binary_directory.resolve())
        try:
            cluster.start(node_count=3)
            client = cluster.connect()
            datasets = {"long": write_dataset(client, "long", 70, 10), "short": write_dataset(client, "short", 4, 2)}
            blobs = {entry.key: bytes(client.get(entry.key)).hex() for entry in client.list("")}
        finally:
            cluster.destroy()
    with open(arguments.output_directory / "datasets.json", "x") as file:
        print(json.dumps({"datasets": datasets, "blobs": blobs}, indent=1), file=file)


if __name__ == "__main__":
    main()
