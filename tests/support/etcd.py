"""Access to the etcd of a Cluster that has one member, no TLS and no network namespaces."""

import base64
import json
import shutil
import signal
import struct
import urllib.error
import urllib.request
from typing import NamedTuple

from support.cluster import get_process_state
from support.polling import wait_until

KEY_PREFIX = "/coblob/default/"
RECORD_VERSION = 2
MAX_EPOCH = (1 << 24) - 1


class Item(NamedTuple):
    value: bytes
    revision: int  # Of the last change.
    version: int  # The number of writes since the key was created.


def encode_base64(data):
    return base64.b64encode(data.encode() if isinstance(data, str) else data).decode()


def encode_range(prefix):
    key = KEY_PREFIX + prefix
    return {"key": encode_base64(key), "range_end": encode_base64(key[:-1] + chr(ord(key[-1]) + 1))}


def encode_shard_record(epoch, member_ids):
    """Return a record without history whose members have held the shard since epoch 1."""
    members = b"".join(struct.pack("<II", member_id, 1) for member_id in member_ids)
    return struct.pack("<B5I", RECORD_VERSION, epoch, 1, 1, 1, len(member_ids)) + members + struct.pack("<IBI", 0, 0, 0)


class Etcd:
    """Keys and prefixes are relative to KEY_PREFIX."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._url = cluster.read_description()["etcd"][0]["url"]
        self._opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def read_items(self, prefix=""):
        items = {}
        for pair in self._post_request("kv/range", encode_range(prefix)).get("kvs", []):
            key = base64.b64decode(pair["key"]).decode().removeprefix(KEY_PREFIX)
            items[key] = Item(base64.b64decode(pair.get("value", "")), int(pair["mod_revision"]), int(pair["version"]))
        return items

    def read_value(self, key):
        return self.read_items(key)[key].value

    def find_record_key(self, key):
        """Return the key of a record such as "cluster", also if a repair has moved it, or None."""
        return next((name for name in self.read_items() if name.endswith(f"metadata/{key}")), None)

    def read_record(self, key):
        """Return the value of a record, or None."""
        return next((item.value for name, item in self.read_items().items() if name.endswith(f"metadata/{key}")), None)

    def put_value(self, key, value):
        self._post_request("kv/put", {"key": encode_base64(KEY_PREFIX + key), "value": encode_base64(value)})

    def put_values(self, values):
        """Store all values in one transaction."""
        puts = [
            {"key": encode_base64(KEY_PREFIX + key), "value": encode_base64(value)} for key, value in values.items()
        ]
        self._post_request("kv/txn", {"success": [{"request_put": put} for put in puts]})

    def delete_keys(self, prefix=""):
        self._post_request("kv/deleterange", encode_range(prefix))

    def replace_items(self, items):
        """Replace all keys. The items get new revisions in the same order, and node_counter keeps its version."""
        self.delete_keys()
        for key, item in sorted(items.items(), key=lambda pair: pair[1].revision):
            for _ in range(item.version if key == "node_counter" else 1):
                self.put_value(key, item.value)

    def restore_items(self, items):
        """Like replace_items, but the record log keeps its order too, as in a restored snapshot."""
        self.delete_keys()
        for revision in sorted({item.revision for item in items.values()}):
            values = {key: item.value for key, item in items.items() if item.revision == revision}
            for key in filter(lambda key: key.endswith(("node_counter", "log_head")), values):
                for _ in range(items[key].version - 1):
                    self.put_value(key, values[key])
            self.put_values(values)

    def get_revision(self):
        return int(self._post_request("kv/range", {"key": encode_base64("unrelated")})["header"]["revision"])

    def raise_revision(self, revision):
        """Change a key outside KEY_PREFIX until etcd has the revision."""
        for _ in range(revision - self.get_revision()):
            self._post_request("kv/put", {"key": encode_base64("unrelated")})

    def set_space_alarm(self, is_active):
        member_id = self._post_request("maintenance/status", {})["header"]["member_id"]
        action = "ACTIVATE" if is_active else "DEACTIVATE"
        self._post_request("maintenance/alarm", {"action": action, "memberID": member_id, "alarm": "NOSPACE"})

    def kill_member(self):
        pid = self._cluster.read_description()["etcd"][0]["pid"]
        self._cluster.signal_etcd(signal.SIGKILL)
        wait_until(lambda: get_process_state(f"/proc/{pid}/stat") in "XZ", "etcd to exit", interval=0.01)

    def restart_member(self):
        self._cluster.restart_etcd()
        wait_until(self._is_serving, "etcd to serve", interval=0.02)

    def back_up_data(self, backup_directory):
        self.kill_member()
        shutil.copytree(self._get_data_directory(), backup_directory)
        self.restart_member()

    def move_data(self, backup_directory):
        """Take the data from the killed member, which then restarts empty."""
        shutil.move(self._get_data_directory(), backup_directory)

    def restore_data(self, backup_directory):
        """Restart etcd with the data of back_up_data, or as a new member if backup_directory is None."""
        self.kill_member()
        shutil.rmtree(self._get_data_directory())
        if backup_directory:
            shutil.copytree(backup_directory, self._get_data_directory())
        self.restart_member()

    def _get_data_directory(self):
        [directory] = self._cluster.directory.glob("data-*")
        return directory / "etcd0"

    def _is_serving(self):
        try:
            return self.get_revision() > 0
        except (urllib.error.URLError, ConnectionError):
            return False

    def _post_request(self, method, request):
        # From this process, the address of a namespace would reach another host.
        assert self._url.startswith("http://127."), f"{self._url} is not a plain loopback address"
        with self._opener.open(f"{self._url}/v3/{method}", json.dumps(request).encode(), timeout=60) as response:
            return json.load(response)
