"""Commits, reads, pins and collects one dataset on one node until SIGTERM, and writes one JSON line per call."""

import argparse
import contextlib
import hashlib
import itertools
import json
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import coblob

DATASET_NAME = "recorded"
ENTRY_SIZES = {"a": 40, "b": 4000, "c": 200_000}
PIN_TTL = 600


def make_value(commit_id, size):
    text = commit_id.encode() + b"\n"
    return text + hashlib.shake_128(text).digest(size)


def parse_value(view):
    """Return the ID of the commit that wrote view, or "torn"."""
    value = bytes(view)
    commit_id, _, rest = value.partition(b"\n")
    return commit_id.decode() if value == make_value(commit_id.decode(errors="replace"), len(rest)) else "torn"


class Recorder:
    def __init__(self, client, node, node_count, output):
        self.client, self.node, self.node_count, self.output = client, node, node_count, output
        self.stop = threading.Event()
        self.lock = threading.Lock()

    def open_dataset(self, **options):
        return self.client.open_dataset(DATASET_NAME, retained_generation_count=4, collection_interval=0.2, **options)

    @contextlib.contextmanager
    def record_call(self, kind, **fields):
        call = {"kind": kind, "node": self.node, "start": time.monotonic_ns(), "status": "ok", **fields}
        try:
            yield call
        except coblob.Error as error:
            call["status"] = error.status
        call["end"] = time.monotonic_ns()
        with self.lock:
            print(json.dumps(call), file=self.output)

    def iterate_steps(self, mean_interval):
        for step in itertools.count():
            if self.stop.wait(random.uniform(0, 2 * mean_interval)):
                return
            yield step

    def run_publisher(self, publisher, is_conditional):
        """Each commit writes the entry "last" and all entries of its publisher. Some timeouts end it midway."""
        dataset = self.open_dataset()
        for step in self.iterate_steps(0.03):
            commit_id = f"{publisher}:{step}"
            with self.record_call("commit", id=commit_id) as call:
                call["if_generation"] = dataset.get_snapshot().generation if is_conditional else None
                transaction = dataset.begin_transaction(if_generation=call["if_generation"])
                transaction.put("last", make_value(commit_id, 0))
                for name, size in ENTRY_SIZES.items():
                    transaction.put(
                        f"{publisher}/{name}", make_value(commit_id, size if step % 20 == 0 else size % 999)
                    )
                call["generation"] = transaction.commit(timeout=random.choice([3, 3, 3, 0.2, 0.002]))

    def read_snapshot(self, call, snapshot):
        call["generation"] = snapshot.generation
        keys = [entry.key for entry in snapshot.list()]
        call["entries"] = dict(zip(keys, map(parse_value, snapshot.get_many(keys)), strict=True))

    def run_reader(self):
        dataset = self.open_dataset(subscribe=self.node % 2 == 0)
        for step in self.iterate_steps(0.02):
            pin = None if step % 2 else self.read_pin_name(random.randrange(self.node_count))
            with self.record_call("read", pin=pin) as call:
                self.read_snapshot(call, dataset.get_snapshot(pin=pin))

    def get_pin_name_path(self, node):
        """The file through which the readers of all nodes find the name of a node's current pin."""
        return Path(self.output.name).with_name(f"pin{node}")

    def read_pin_name(self, node):
        with contextlib.suppress(FileNotFoundError):
            return self.get_pin_name_path(node).read_text()
        return f"{node}.0"

    def repeat_pin(self, dataset, pin):
        """Pin, collect and unpin until a write of the pin has an unknown outcome."""
        for _ in self.iterate_steps(0.05):
            with self.record_call("pin", pin=pin) as call:
                call["generation"] = dataset.pin_snapshot(pin, PIN_TTL).generation
            if call["status"] == "outcome_unknown":
                return
            self.stop.wait(random.uniform(0, 3))
            with self.record_call("collect"):
                dataset.collect_garbage()
            with self.record_call("unpin", pin=pin) as call:
                dataset.delete_pin(pin)
            if call["status"] == "outcome_unknown":
                return

    def run_pinner(self):
        """After a write with an unknown outcome, it takes a new name, so that no late delete can end another pin."""
        dataset = self.open_dataset()
        path = self.get_pin_name_path(self.node)
        for step in self.iterate_steps(0):
            pin = f"{self.node}.{step}"
            path.with_suffix(".new").write_text(pin)
            path.with_suffix(".new").replace(path)
            self.repeat_pin(dataset, pin)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--socket", required=True)
    parser.add_argument("--node", type=int, required=True)
    parser.add_argument("--node-count", type=int, required=True)
    parser.add_argument("--output", type=argparse.FileType("w"), required=True)
    arguments = parser.parse_args()
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    with coblob.connect(arguments.socket, timeout=3) as client, arguments.output as output:
        recorder = Recorder(client, arguments.node, arguments.node_count, output)
        with ThreadPoolExecutor(4) as executor:
            futures = [executor.submit(recorder.run_reader), executor.submit(recorder.run_pinner)]
            futures += [executor.submit(recorder.run_publisher, f"{arguments.node}.{n}", n == 1) for n in range(2)]
            print("ready", flush=True)
            signal.sigwait([signal.SIGTERM])
            recorder.stop.set()
        for future in futures:
            future.result()


if __name__ == "__main__":
    main()
