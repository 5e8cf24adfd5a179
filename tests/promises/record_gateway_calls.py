"""Records calls that alternate between gateways, in the format of record_calls.py. SIGTERM ends the run.

The plain commands return no versions. They are recorded as UNKNOWN_VERSION, and resolve_versions fills them in.
"""

import argparse
import bisect
import itertools
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from workload import WRITE_ID_SIZE, RecordWriter, describe_value

from support.gateway import ErrorReply, RespConnection

UNKNOWN_VERSION = -1
REGISTER_KEYS = [f"register/{index}" for index in range(6)]
DELETABLE_KEYS = [f"deletable/{index}" for index in range(3)]
COUNTER_KEY = "counter"


def resolve_versions(calls):
    """Take the version of a value from any call that revealed it. A call without one is weakened or dropped."""
    versions = {
        state.write_id: state.version
        for call in calls
        for state in call.get_revealed_states()
        if state.version != UNKNOWN_VERSION
    }
    for call in calls:
        if call.version == UNKNOWN_VERSION:
            version = versions.get(call.states[0].write_id)
            yield call._replace(version=version or 0, status="ok" if version else "outcome_unknown")
        elif all(state.version != UNKNOWN_VERSION or state.write_id in versions for state in call.states):
            states = [
                s._replace(version=versions[s.write_id]) if s.version == UNKNOWN_VERSION else s for s in call.states
            ]
            yield call._replace(states=states)


class GatewayWorkload:
    def __init__(self, index, writer, ports, seed):
        self.index = index
        self.writer = writer
        self.random = random.Random(seed)
        self.ports = itertools.cycle(self.random.sample(ports, 2))
        self.connections = {}
        self.call_count = 0

    def send_request(self, request):
        """Return the status and the reply."""
        port = next(self.ports)
        try:
            connection = self.connections.pop(port, None) or RespConnection(("127.0.0.1", port), timeout=1)
        except OSError:
            return "unavailable", None
        try:
            reply = connection.run_request(*request)
        except OSError:
            connection.close()
            return "outcome_unknown", None
        self.connections[port] = connection
        if isinstance(reply, ErrorReply):
            assert not reply.startswith("ERR"), reply
            return reply.split()[0].lower(), None
        return "ok", reply

    def record_call(self, operation, key, request, describe_reply, options, states=()):
        """describe_reply returns the status, the version and the states of a reply that is not an error."""
        self.call_count += 1
        start = self.writer.read_clock()
        status, reply = self.send_request(request)
        duration = self.writer.read_clock() - start
        outcome = describe_reply(reply) if status == "ok" else (status, 0, states)
        self.writer.write_line([self.index, operation, key, start, duration, options, *outcome])
        return reply

    def read_value(self, key):
        def describe_reply(value):
            return "ok", 0, [[key, 0] if value is None else describe_value(key, UNKNOWN_VERSION, value)]

        self.record_call("get", key, ["GET", key], describe_reply, {"linearizable": True})

    def read_version(self, key):
        def describe_reply(reply):
            return "ok", 0, [[key, 0] if reply is None else describe_value(key, int(reply[1]), reply[0])]

        reply = self.record_call("get", key, ["COBLOB.GET", key], describe_reply, {"linearizable": True})
        return reply and int(reply[1])

    def read_snapshot(self, keys):
        def describe_reply(values):
            pairs = zip(keys, values, strict=True)
            return "ok", 0, [describe_value(key, UNKNOWN_VERSION, value) if value else [key, 0] for key, value in pairs]

        self.record_call("get_snapshot", "", ["MGET", *keys], describe_reply, {})

    def write_value(self, key, command, *arguments, **options):
        payload = self.random.randbytes(int(2 ** self.random.uniform(0, 16)))
        value = next(self.writer.write_ids).to_bytes(WRITE_ID_SIZE, "little") + payload
        states = [describe_value(key, 0, value)]

        def describe_reply(reply):
            # Unlike version_mismatch, a null reply does not reveal the current version.
            if reply is None:
                return "condition_failed", 0, states
            return "ok", UNKNOWN_VERSION if reply == "OK" else int(reply), states

        self.record_call("put", key, [command, key, value, *arguments], describe_reply, options, states)

    def delete_key(self, key):
        def describe_reply(reply):
            return "ok" if reply else "not_found", int(reply or 0), []

        self.record_call("delete", key, ["COBLOB.DEL", key], describe_reply, {})

    def run_writing_step(self):
        key = self.random.choice(REGISTER_KEYS + DELETABLE_KEYS)
        choice = self.random.random()
        if choice < 0.3 and key in DELETABLE_KEYS:
            self.delete_key(key)
        elif choice < 0.3:
            self.write_value(key, "SET", *self.random.choice([[], ["XX"]]))
            self.read_version(key)
        elif choice < 0.7:
            self.write_value(key, "COBLOB.SET")
        elif version := self.read_version(key):
            self.write_value(key, "COBLOB.SET", "IFVERSION", version, if_version=version)
        else:
            self.write_value(key, "COBLOB.SET", "NX", if_absent=True)

    def run_reading_step(self):
        keys = self.random.sample(REGISTER_KEYS + DELETABLE_KEYS, 3)
        for _ in range(2):
            self.read_value(keys[0])
        self.random.choice([lambda: self.read_snapshot(keys), lambda: self.read_version(keys[0])])()

    def run_steps(self, stop_event):
        is_writer = self.index % 3 == 0
        while not stop_event.wait(0.05 if is_writer else 0.02):
            self.run_writing_step() if is_writer else self.run_reading_step()


class PipelineWorkload(GatewayWorkload):
    """Sends several commands at once. run_pipeline returns the status and the reply of each."""

    def run_pipeline(self, requests):
        self.call_count += 1
        port = next(self.ports)
        try:
            connection = self.connections.pop(port, None) or RespConnection(("127.0.0.1", port), timeout=3)
        except OSError:
            return [("unavailable", None)] * len(requests)
        try:
            replies = connection.run_pipeline(*requests)
        except OSError:
            connection.close()
            return [("outcome_unknown", None)] * len(requests)
        self.connections[port] = connection
        return [
            (reply.split()[0].lower(), None) if isinstance(reply, ErrorReply) else ("ok", reply) for reply in replies
        ]

    def write_call(self, operation, key, start, options, status, version, states):
        duration = self.writer.read_clock() - start
        self.writer.write_line([self.index, operation, key, start, duration, options, status, version, states])

    def create_value(self):
        return next(self.writer.write_ids).to_bytes(WRITE_ID_SIZE, "little") + self.random.randbytes(100)

    def write_and_read(self):
        """A read that follows a write in a pipeline has at least its version."""
        keys, values = self.random.choices(REGISTER_KEYS, k=3), [self.create_value() for _ in range(3)]
        requests = [["COBLOB.SET", *pair] for pair in zip(keys, values, strict=True)] + [["GET", key] for key in keys]
        start, min_versions = self.writer.read_clock(), {}
        results = self.run_pipeline(requests)
        for key, value, (status, reply) in zip(keys, values, results[:3], strict=True):
            options = {"min_version": min_versions.get(key, 0)}
            self.write_call("put", key, start, options, status, int(reply or 0), [describe_value(key, 0, value)])
            min_versions[key] = int(reply or min_versions.get(key, 0))
        for key, (status, reply) in zip(keys, results[3:], strict=True):
            states = [describe_value(key, UNKNOWN_VERSION, reply) if reply else [key, 0]] if status == "ok" else []
            self.write_call("get", key, start, {"min_version": min_versions[key]}, status, 0, states)

    def run_transaction(self):
        """EXEC replaces exactly the version that was read after WATCH, or has no effect."""
        key, value, start = self.random.choice(REGISTER_KEYS), self.create_value(), self.writer.read_clock()
        requests = [["WATCH", key], ["COBLOB.GET", key], ["MULTI"], ["SET", key, value], ["EXEC"], ["COBLOB.GET", key]]
        _, (_, previous), _, _, (status, reply), (_, current) = self.run_pipeline(requests)
        if status == "ok" and reply is None:
            status = "condition_failed"
        options = {"if_version": int(previous[1])} if previous else {}
        version = UNKNOWN_VERSION if status == "ok" else 0
        self.write_call("put", key, start, options, status, version, [describe_value(key, 0, value)])
        for read_value, read_version in filter(None, [previous, current]):
            self.write_call("get", key, start, {}, "ok", 0, [describe_value(key, int(read_version), read_value)])

    def increment_counter(self):
        """See check_increments."""
        start, requests = self.writer.read_clock(), [["INCR", COUNTER_KEY]]
        is_transaction = self.random.random() < 0.5
        results = self.run_pipeline([["MULTI"], *requests, ["EXEC"]] if is_transaction else requests)
        status, reply = results[-1]
        self.write_call("increment", "", start, {}, status, reply[0] if isinstance(reply, list) else reply or 0, [])

    def run_steps(self, stop_event):
        while not stop_event.wait(0.1):
            self.random.choice([self.write_and_read, self.run_transaction, self.increment_counter])()


def check_increments(calls):
    """Each result of INCR is new, above those that preceded its start, and at most the count of possible writes."""
    calls = [call for call in calls if call.operation == "increment" and call.status in ("ok", "outcome_unknown")]
    starts = sorted(call.start for call in calls)
    latest_start, previous_result = 0, 0
    for call in sorted((call for call in calls if call.status == "ok"), key=lambda call: call.version):
        if call.version == previous_result or call.end < latest_start:
            yield "lost_increment", call
        if call.version > bisect.bisect_right(starts, call.end):
            yield "write_applied_twice", call
        latest_start, previous_result = max(latest_start, call.start), call.version


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", required=True)
    parser.add_argument("--seed", required=True)
    parser.add_argument("--pipelines", action="store_true", help="add pipelines, transactions and INCR")
    parser.add_argument("ports", nargs="+", type=int)
    arguments = parser.parse_args()
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    writer = RecordWriter(arguments.output, node=0)
    workloads = [GatewayWorkload(index, writer, arguments.ports, f"{arguments.seed}/{index}") for index in range(24)]
    if arguments.pipelines:
        del workloads[9:]
        workloads += [PipelineWorkload(n, writer, arguments.ports, f"{arguments.seed}/{n}") for n in range(9, 15)]
    print("recording", flush=True)
    with ThreadPoolExecutor(len(workloads)) as executor:
        list(executor.map(lambda workload: workload.run_steps(stop_event), workloads))
    writer.close(sum(workload.call_count for workload in workloads))


if __name__ == "__main__":
    main()
