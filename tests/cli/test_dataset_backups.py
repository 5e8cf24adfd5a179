"""Exports and imports beside datasets that are empty, damaged or deleted."""

import subprocess
import time
import uuid

import pytest

import coblob
from support.commands import BINARY_DIRECTORY, SOURCE_DIRECTORY

NOT_FOUND = 11
DATA_LOST = 20
ENTRIES = {f"curve-{index}": b"rate %d" % index for index in range(100)}


@pytest.fixture
def client(shared_cluster):
    with coblob.connect(shared_cluster.get_socket(1)) as client:
        yield client


@pytest.fixture
def prefix(client):
    prefix = f"test/{uuid.uuid4().hex}/"
    yield prefix
    client.flush()
    client.delete_prefix(prefix)


@pytest.fixture
def run_cli(shared_cluster):
    def run_cli(*arguments, exit_code=0, **options):
        result = shared_cluster.run_cli(0, *arguments, check=False, **options)
        assert result.returncode == exit_code, result.stderr
        return result.stderr

    return run_cli


@pytest.fixture
def backup_path(run_cli, client, prefix, tmp_path):
    """The backup of the dataset market, whose commit has a separate change list."""
    commit_entries(client, prefix + "market", ENTRIES)
    run_cli("export", prefix, "-o", tmp_path / "backup.tar")
    return tmp_path / "backup.tar"


def commit_entries(client, name, entries):
    with client.open_dataset(name).begin_transaction() as transaction:
        for key, value in entries.items():
            transaction.put(key, value)
    client.flush()


def read_entries(client, name):
    snapshot = client.open_dataset(name).get_snapshot()
    return {entry.key: bytes(snapshot.get(entry.key)) for entry in snapshot.list()}


def delete_part(client, name, index):
    """Index 0 is the change list, and the others are values."""
    (key,) = [entry.key for entry in client.list(name + "/.dataset/") if entry.key.endswith(f"-{index}")]
    client.delete(key)


@pytest.mark.parametrize("remainder", ["pin", "parts", "empty commit"])
def test_dataset_without_entries_does_not_replace_a_backup(run_cli, client, prefix, backup_path, remainder):
    contents = backup_path.read_bytes()
    if remainder == "parts":
        client.delete(prefix + "market/.dataset/head")
    else:
        client.delete_prefix(prefix)
    if remainder == "pin":
        client.open_dataset(prefix + "market").pin_snapshot("run", ttl=600)
    elif remainder == "empty commit":
        commit_entries(client, prefix + "market", {})
    error = run_cli("export", prefix, "-o", backup_path, exit_code=NOT_FOUND)
    assert backup_path.read_bytes() == contents
    assert (b"no head" in error) == (remainder == "parts")


@pytest.mark.parametrize("part_index", [0, 7])
def test_export_continues_after_a_damaged_dataset_and_keeps_the_backup(
    run_cli, client, prefix, backup_path, part_index
):
    contents = backup_path.read_bytes()
    client.put(prefix + "weights", b"0.5")
    commit_entries(client, prefix + "trades", {"first": b"1"})
    delete_part(client, prefix + "market", part_index)
    assert b"backup.tar.incomplete" in run_cli("export", prefix, "-o", backup_path, exit_code=DATA_LOST)
    assert backup_path.read_bytes() == contents

    client.delete_prefix(prefix)
    assert b"it was damaged" in run_cli("import", f"{backup_path}.incomplete")
    assert (client.get(prefix + "weights"), read_entries(client, prefix + "trades")) == (b"0.5", {"first": b"1"})
    assert client.list(prefix + "market") == []


def test_export_beside_other_blobs_keeps_the_backup_of_a_dataset_without_its_head(run_cli, client, prefix, backup_path):
    contents = backup_path.read_bytes()
    client.put(prefix + "weights", b"0.5")
    client.delete(prefix + "market/.dataset/head")
    assert b"has values but no head" in run_cli("export", prefix, "-o", backup_path, exit_code=DATA_LOST)
    assert backup_path.read_bytes() == contents

    client.delete(prefix + "weights")
    assert b"it had lost its head" in run_cli("import", f"{backup_path}.incomplete")
    assert client.get(prefix + "weights") == b"0.5"
    run_cli("import", backup_path)
    assert read_entries(client, prefix + "market") == ENTRIES
    run_cli("export", prefix, "-o", backup_path)


def test_export_succeeds_once_a_deletion_has_removed_the_parts(shared_cluster, client, prefix, backup_path):
    client.put(prefix + "weights", b"0.5")
    client.delete(prefix + "market/.dataset/head")
    command = [BINARY_DIRECTORY / "coblob", "export", "-q", prefix, "-o", backup_path]
    with subprocess.Popen(command, stderr=subprocess.PIPE, env=shared_cluster.make_environment(0)) as export:
        assert b"no head" in export.stderr.readline()
        client.delete_prefix(prefix + "market/.dataset/")
        assert export.stderr.read() == b""
    assert export.returncode == 0


@pytest.mark.parametrize("options", [[], ["--if-absent"]])
@pytest.mark.parametrize("part_index", [0, 7])
def test_import_continues_after_a_damaged_dataset_and_names_it(
    run_cli, client, prefix, backup_path, part_index, options
):
    client.put(prefix + "weights", b"0.5")
    run_cli("export", prefix, "-o", backup_path)
    delete_part(client, prefix + "market", part_index)
    client.delete(prefix + "weights")
    assert f'"{prefix}market"'.encode() in run_cli("import", *options, backup_path, exit_code=DATA_LOST)
    assert client.get(prefix + "weights") == b"0.5"

    run_cli("delete", "--prefix", prefix + "market/.dataset/")
    run_cli("import", *options, backup_path)
    assert read_entries(client, prefix + "market") == ENTRIES


def test_export_leaves_out_a_dataset_that_is_deleted_meanwhile(shared_cluster, run_cli, client, prefix):
    """The values take two batches of the export."""
    commit_entries(client, prefix + "tables", {str(index): bytes(17 << 20) for index in range(3)})
    client.put(prefix + "weights", b"0.5")
    command = [BINARY_DIRECTORY / "coblob", "export", "-q", prefix, "-o", "-"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=shared_cluster.make_environment(0)) as export:
        archive = export.stdout.read(1 << 20)
        client.delete_prefix(prefix + "tables/.dataset/")
        archive += export.stdout.read()
    assert export.returncode == 0

    client.delete(prefix + "weights")
    assert b"deleted during the export" in run_cli("import", "-", input=archive)
    assert (client.get(prefix + "weights"), read_entries(client, prefix + "tables")) == (b"0.5", {})


def test_export_from_a_read_only_cluster_after_the_expiry_of_a_pin(start_cluster):
    cluster = start_cluster(node_count=3)
    client = cluster.connect()
    commit_entries(client, "market", {"usd": b"0.0425"})
    client.open_dataset("market").pin_snapshot("run", ttl=3)
    cluster.kill_nodes(2)
    time.sleep(4)
    assert b"market/.dataset/head" in cluster.run_cli(0, "list").stdout
    assert b"0.0425" in cluster.run_cli(0, "export", "--timeout=3", "-o", "-").stdout


def test_archive_of_0_5_0_stays_readable(start_cluster):
    cluster = start_cluster(node_count=3)
    cluster.run_cli(0, "import", SOURCE_DIRECTORY / "tests/upgrade/golden/archives/0.5.0.tar")
    client = cluster.connect()
    assert read_entries(client, "golden/market") == {"usd": b"0.0425", "eur": b"", "\t": b"tab"}
    assert client.get_many(["golden/plain", "golden/cache/a", "golden/lock"]) == [b"plain", b"evictable", b"expires"]
    assert client.stat("golden/cache/a").is_evictable and client.stat("golden/lock").ttl > 0
    assert [(policy.prefix, policy.quota) for policy in client.list_policies()] == [("golden/cache/", 1 << 20)]
