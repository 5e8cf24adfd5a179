import io
import re
import subprocess
import tarfile
import threading
import uuid

import pytest

import coblob
from support.commands import BINARY_DIRECTORY, PREVIOUS_BINARY_DIRECTORY, require_previous_release, run_command


@pytest.fixture
def client(shared_cluster):
    with coblob.connect(shared_cluster.get_socket(1)) as client:
        yield client


@pytest.fixture
def prefix(client):
    prefix = f"test/{uuid.uuid4().hex}/"
    yield prefix
    client.delete_prefix(prefix)


@pytest.fixture
def run_cli(shared_cluster):
    def run_cli(*arguments, exit_code=0, **options):
        result = shared_cluster.run_cli(0, *arguments, check=False, **options)
        assert result.returncode == exit_code, result.stderr
        return result.stdout if exit_code == 0 else result.stderr

    return run_cli


def commit_values(dataset, values):
    with dataset.begin_transaction() as transaction:
        for key, value in values.items():
            transaction.put(key, value)


def read_contents(dataset):
    snapshot = dataset.get_snapshot()
    return snapshot.generation, {entry.key: bytes(snapshot.get(entry.key)) for entry in snapshot.list()}


def check_first_generation(dataset, generation):
    """The dataset must retain at least two generations."""
    with pytest.raises(coblob.SnapshotExpiredError):
        dataset.get_snapshot(generation=generation - 1)


def test_commands(run_cli, prefix, tmp_path):
    name = prefix + "market"
    (tmp_path / "eur").write_bytes(b"0.021")
    options = ["--put", "usd", "-", "--put", "eur", tmp_path / "eur", "--retained-generation-count=1"]
    assert run_cli("dataset", "commit", name, *options, input=b"0.04") == b"1\n"
    assert run_cli("dataset", "pin", name, "run", "--ttl=1m") == b"1\n"
    assert b"exists" in run_cli("dataset", "pin", name, "run", "--ttl=1m", exit_code=12)
    run_cli("dataset", "pin", name, "run", "--ttl=1h", "--renew")
    assert b"has generation 1" in run_cli("dataset", "commit", name, "--if-generation=0", exit_code=12)
    assert run_cli("dataset", "commit", name, "--delete=eur", "--if-generation=1") == b"2\n"

    assert run_cli("dataset", "list", prefix).decode() == f"2\t1\t4\t1\t{name}\n"
    generation, pin, entry = run_cli("dataset", "show", name).decode().splitlines()
    assert (generation, entry) == ("generation\t2", "entry\t4\tusd")
    assert re.fullmatch("pin\t1\t3[56]\\d\\ds\trun", pin)
    assert run_cli("dataset", "gc", name) == b"0\n"
    assert run_cli("dataset", "get", name, "eur", "--pin=run") == b"0.021"
    assert b"absent in generation 2" in run_cli("dataset", "get", name, "eur", exit_code=11)
    run_cli("dataset", "unpin", name, "run")
    assert run_cli("dataset", "gc", name) == b"1\n"
    assert b"snapshot_expired" in run_cli("dataset", "get", name, "eur", "--generation=1", exit_code=21)
    assert b"does not exist" in run_cli("dataset", "pin", name + "s", "run", "--ttl=1m", exit_code=11)
    assert b"is empty" in run_cli("dataset", "get", name, "usd", "--pin", "", exit_code=2)


@pytest.mark.parametrize("path", ["-", "/dev/stdin"])
def test_commit_refuses_two_values_from_standard_input(run_cli, client, prefix, path):
    arguments = ["dataset", "commit", prefix + "market", "--put", "usd", path, "--put", "eur", "-"]
    assert b"standard input" in run_cli(*arguments, input=b"0.0425", exit_code=18)
    assert client.list(prefix) == []


def test_list_continues_after_an_unreadable_dataset(shared_cluster, client, prefix):
    client.put(prefix + "a/.dataset/head", b"malformed")
    commit_values(client.open_dataset(prefix + "b"), {"usd": b"1"})
    result = shared_cluster.run_cli(0, "dataset", "list", prefix, check=False, text=True)
    assert (result.returncode, result.stdout) == (18, f"1\t1\t1\t0\t{prefix}b\n")
    assert prefix + "a/.dataset/head" in result.stderr


def test_export_keeps_plain_blobs_among_the_keys_of_a_dataset(run_cli, client, prefix):
    dataset = client.open_dataset(prefix + "market")
    commit_values(dataset, {"usd": b"1"})
    dataset.pin_snapshot("run", ttl=60)
    keys = [prefix + "market/.dataset/" + name for name in ["+first", "notes", "zone"]]
    for key in keys:
        client.put(key, b"plain")
    archive = run_cli("export", prefix, "-o", "-")
    client.flush()
    client.delete_prefix(prefix)
    run_cli("import", "-", input=archive)
    assert [client.get(key) for key in keys] == 3 * [b"plain"]
    generation, contents = read_contents(dataset)
    assert (generation > 1, contents, dataset.list_pins()) == (True, {"usd": b"1"}, [])
    check_first_generation(dataset, generation)


def test_export_under_a_publisher_holds_one_generation(run_cli, client, prefix):
    market = client.open_dataset(prefix + "market", retained_generation_count=1, collection_interval=0.01)
    keys = [f"curve/{index}" for index in range(20)]
    stop = threading.Event()

    def publish_ticks():
        while not stop.is_set():
            commit_values(market, dict.fromkeys(keys, uuid.uuid4().bytes))

    commit_values(market, dict.fromkeys(keys, b""))
    publisher = threading.Thread(target=publish_ticks)
    publisher.start()
    try:
        archives = [run_cli("export", prefix, "-o", "-") for _ in range(10)]
    finally:
        stop.set()
        publisher.join()
    assert market.list_pins() == []
    client.flush()
    for archive in archives:
        deleted_generation = market.get_snapshot().generation
        client.delete_prefix(prefix)
        run_cli("import", "-", input=archive)
        generation, contents = read_contents(market)
        assert (generation > deleted_generation, contents.keys(), len(set(contents.values()))) == (True, set(keys), 1)


def test_blocked_export_keeps_its_generation(shared_cluster, run_cli, client, prefix):
    """The values take two batches of the export, and two uploads of the import."""
    tables = client.open_dataset(prefix + "tables", retained_generation_count=1)
    values = {str(index): bytes([index]) * (17 << 20) for index in range(3)}
    commit_values(tables, values)
    client.flush()  # Waits for the automatic collection.
    command = [BINARY_DIRECTORY / "coblob", "export", "-q", prefix, "-o", "-"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=shared_cluster.make_environment(0)) as export:
        archive = export.stdout.read(1 << 20)
        commit_values(tables, dict.fromkeys(values, b"new"))
        assert tables.collect_garbage() == 0
        archive += export.stdout.read()
    assert export.returncode == 0
    assert tables.collect_garbage() == 3

    assert b"truncated" in run_cli("import", "--overwrite", "-", input=archive[: 45 << 20], exit_code=1)
    assert read_contents(tables) == (2, dict.fromkeys(values, b"new"))
    tables.collect_garbage()
    run_cli("import", "--overwrite", "-", input=archive)
    assert read_contents(tables) == (3, values)


def test_export_from_a_cluster_that_takes_no_writes(start_cluster):
    cluster = start_cluster(node_count=3)
    commit_values(cluster.connect().open_dataset("market"), {"usd": b"0.0425"})
    cluster.kill_nodes(2)
    cluster.run_cli(0, "list")
    result = cluster.run_cli(0, "export", "--timeout=1", "-o", "-")
    assert b"cannot pin" in result.stderr and b"0.0425" in result.stdout


def test_import_policies(run_cli, client, prefix):
    market = client.open_dataset(prefix + "market", retained_generation_count=3, collection_interval=77)
    contents = {"usd": b"1", "\t" * 1024: b""}
    commit_values(market, contents)
    commit_values(client.open_dataset(prefix + "empty"), {})
    plain_keys = [prefix + "a", prefix + "plain/.dataset/head", prefix + "z"]
    for key in plain_keys:
        client.put(key, b"plain")
    archive = run_cli("export", prefix, "-o", "-")

    run_cli("import", "-", input=archive)
    assert read_contents(market) == (1, contents)
    commit_values(market, {"eur": b"2"})
    assert b"market" in run_cli("import", "-", input=archive, exit_code=12)
    run_cli("import", "--if-absent", "-", input=archive)
    assert read_contents(market) == (2, contents | {"eur": b"2"})
    run_cli("import", "--overwrite", "-", input=archive)
    assert read_contents(market) == (3, contents)
    commit_values(market, {"usd": b"3"})
    run_cli("import", "-", input=archive, exit_code=12)

    client.flush()
    client.delete_prefix(prefix)
    run_cli("import", "-", input=archive)
    generation, restored_contents = read_contents(market)
    assert (generation > 4, restored_contents) == (True, contents)
    check_first_generation(market, generation)
    empty_generation, restored_contents = read_contents(client.open_dataset(prefix + "empty"))
    assert (empty_generation > 2, restored_contents) == (True, {})
    check_first_generation(client.open_dataset(prefix + "empty"), empty_generation)
    assert client.get_many(plain_keys) == [b"plain"] * 3
    with tarfile.open(fileobj=io.BytesIO(run_cli("export", prefix + "market", "-o", "-"))) as tar:
        description = tar.extractfile("coblob/000001/0001-").read()
    assert (
        description
        == b"generation\t%d\nentry_count\t2\nretained_generation_count\t3\ncollection_interval\t77000000000\n"
        % generation
    )


@require_previous_release
def test_previous_release_refuses_an_archive_with_a_dataset(run_cli, client, prefix):
    commit_values(client.open_dataset(prefix + "market"), {"usd": b"1"})
    archive = run_cli("export", prefix, "-o", "-")
    result = run_command(PREVIOUS_BINARY_DIRECTORY / "coblob", "import", "--check", "-", input=archive, check=False)
    assert result.returncode == 1 and b"is malformed" in result.stderr


@require_previous_release
def test_worker_of_the_previous_release_runs_beside_a_dataset(shared_cluster, client, prefix):
    def run_previous_cli(*arguments, **options):
        environment = shared_cluster.make_environment(0)
        return run_command(PREVIOUS_BINARY_DIRECTORY / "coblob", *arguments, env=environment, **options).stdout

    commit_values(client.open_dataset(prefix + "market"), {"usd": b"1"})
    version = int(run_previous_cli("put", prefix + "plain", "-", "--if-absent", input=b"2"))
    assert client.get(prefix + "plain").version == version
    assert run_previous_cli("get", prefix + "market/.dataset/head").startswith(b"CBDH")
