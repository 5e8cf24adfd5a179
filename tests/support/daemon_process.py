"""Daemons that a test starts by itself, because they have another config or must fail."""

import json
import os
import subprocess
import tempfile
from pathlib import Path

import tomli

from support.commands import BINARY_DIRECTORY, run_coblob
from support.polling import wait_until


def read_settings(config_path):
    """Return a config file as {"SECTION.KEY": value}, without its access rules."""
    sections = tomli.loads(Path(config_path).read_text())
    sections.pop("access", None)
    return {f"{section}.{key}": value for section, values in sections.items() for key, value in values.items()}


def copy_config(cluster, index, settings):
    """Write the config of a node, changed by settings, to a new directory, and return its path."""
    path = Path(tempfile.mkdtemp(prefix="daemon-", dir=cluster.directory)) / "coblobd.toml"
    values = read_settings(cluster.get_node(index)["config"]) | settings
    path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items()))
    return path


def write_extra_config(cluster, name, settings=None):
    """Like copy_config, for a daemon with its own address, socket and state directory."""
    host = cluster.get_node(0)["peer_address"].split(":")[0]
    own_settings = {
        "node.name": name,
        "node.failure_domain": name,
        "node.socket": "worker.sock",
        "node.state_directory": "state",
        "peer.listen": f"{host}:0",
        "admin.listen": "",
    }
    return copy_config(cluster, 0, own_settings | (settings or {}))


class DaemonProcess:
    """A context manager that runs coblobd, and kills it on exit. options are those of subprocess.Popen."""

    def __init__(self, config_path, environment=None, executable=BINARY_DIRECTORY / "coblobd", **options):
        directory = Path(config_path).parent
        settings = read_settings(config_path)
        self.socket = directory / settings["node.socket"]
        self.saved_file = directory / settings.get("node.state_directory", "") / "replicas.bin"
        descriptor, log_path = tempfile.mkstemp(suffix=".log", dir=directory)
        self._log_path = Path(log_path)
        with open(descriptor, "wb") as log:
            command = [executable, "--config", config_path]
            self.process = subprocess.Popen(command, stderr=log, env=os.environ | (environment or {}), **options)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill_process()

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def read_log(self):
        return self._log_path.read_text(errors="replace")

    def run_cli(self, *arguments, **options):
        """Run a client command once the daemon has its socket. options are those of run_command."""
        wait_until(self.get_status, "the daemon to answer")
        return run_coblob(*arguments, f"--socket={self.socket}", **options)

    def get_status(self):
        """Return the status document, or None if the daemon does not answer."""
        result = run_coblob("status", "--json", f"--socket={self.socket}", "--timeout=0.5", check=False)
        return json.loads(result.stdout) if result.returncode == 0 else None

    def wait_until_decided(self):
        """Wait until the daemon has joined the cluster or exited, and return True if it has joined."""

        def is_decided():
            if self.process.poll() is not None:
                return True
            return self.socket.exists() and (self.get_status() or {}).get("phase") == "serving"

        wait_until(is_decided, "the daemon to join the cluster or exit", timeout=60)
        return self.process.poll() is None

    def wait_until_serving(self):
        assert self.wait_until_decided(), f"the daemon exited with {self.process.returncode}:\n{self.read_log()}"

    def wait_for_wait_reason(self, text):
        """Wait until the daemon names text as the reason why it has not joined, and return that reason."""

        def find_reason():
            assert self.process.poll() is None, self.read_log()
            status = self.get_status() if self.socket.exists() else None
            assert not status or status["phase"] == "starting", self.read_log()
            return status and text in status["wait_reason"] and status["wait_reason"]

        return wait_until(find_reason, f"the daemon to name {text!r} as the reason for its wait")

    def wait_for_refusal(self):
        """Wait until the daemon has exited with code 1 without joining the cluster, and return its error message."""
        assert not self.wait_until_decided(), f"the daemon joined the cluster:\n{self.read_log()}"
        log = self.read_log()
        assert self.process.returncode == 1, log
        return log[log.rindex("coblobd: ") :]
