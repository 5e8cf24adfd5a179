"""coblob export and coblob import."""

import concurrent.futures
import datetime
import io
import json
import os
import pty
import random
import re
import signal
import subprocess
import tarfile
import threading
import time
import uuid

import pytest
import xxhash

from support.commands import BINARY_DIRECTORY, SOURCE_DIRECTORY, require_root, run_coblob, run_command
from support.policies import wait_for_exact_usage
from support.polling import wait_until

NOT_FOUND = 11
VERSION_MISMATCH = 12
OUT_OF_MEMORY = 16
UNUSUAL_KEYS = [
    *[b"a", b"a/", b"a/b", b"A", b"/", b"/etc/passwd", b".", b"..", b"../../escape", b"-rf", b" ", b"index.tsv"],
    *[b"\0", b"a\0", b"a\0b", b"\xffab", b"\\x41", b"\t\n\r\x1b[2J\"'", b"checksum\t0\n", "é".encode()],
    *[bytes(range(256)), b"k" * 1024, b"k" * 1023 + b"l", b"\xff" * 1024, b"../" * 341],
]


class Store:
    """The keys with a unique prefix in a cluster."""

    def __init__(self, cluster, prefix):
        self.cluster = cluster
        self.prefix = prefix
        self.client = cluster.connect(2, timeout=60)

    def put_blobs(self, values):
        writes = []
        for key, value in values.items():
            writes.append(self.client.put_async(self.prefix + key, value))
            if len(value) >= 1 << 20:  # Several of these at once exceed memory.staging.
                writes[-1].result()
        for write in writes:
            write.result()
        return values

    def read_blobs(self):
        keys = self.run_cli("list", self.prefix).stdout.splitlines()
        keys = [key.decode("unicode_escape").encode("latin-1") for key in keys]
        return {key.removeprefix(self.prefix): bytes(self.client.get(key)) for key in keys}

    def run_cli(self, *arguments, **options):
        return self.cluster.run_cli(0, "--timeout=60", *arguments, **options)

    def export_and_delete(self):
        archive = self.run_cli("export", self.prefix, "-o", "-").stdout
        self.client.delete_prefix(self.prefix)
        return archive


@pytest.fixture
def store(shared_cluster):
    store = Store(shared_cluster, f"archive/{uuid.uuid4()}/".encode())
    yield store
    store.client.delete_prefix(store.prefix)


def read_members(archive):
    with tarfile.open(fileobj=io.BytesIO(archive)) as tar:
        return [(member.name, tar.extractfile(member).read()) for member in tar]


def write_members(members):
    output = io.BytesIO()
    with tarfile.open(fileobj=output, mode="w") as tar:
        for name, contents in members:
            member = tarfile.TarInfo(name)
            member.size = len(contents)
            tar.addfile(member, io.BytesIO(contents))
    return output.getvalue()


def set_export_time(archive, timestamp, time_format="%FT%T.%fZ"):
    text = datetime.datetime.fromtimestamp(timestamp, datetime.timezone.utc).strftime(time_format)
    members, checksum = [], 0
    for name, contents in read_members(archive):
        if name.endswith(".tsv"):
            contents = re.sub(rb"\ntime\t.*", b"\ntime\t" + text.encode(), contents.rpartition(b"checksum\t")[0])
            checksum = xxhash.xxh3_64_intdigest(contents, checksum)
            contents += b"checksum\t%016x\n" % checksum
        members.append((name, contents))
    return write_members(members)


def invert_byte(archive, offset):
    return archive[:offset] + bytes([archive[offset] ^ 0xFF]) + archive[offset + 1 :]


def test_any_key_and_its_time_to_live_move_to_another_cluster(start_cluster, tmp_path):
    source, destination = (Store(start_cluster(node_count=3, memory="256MiB"), b"") for _ in range(2))
    values = {key: random.randbytes(index * 100) for index, key in enumerate(UNUSUAL_KEYS)}
    values |= {b"large/%d" % size: random.randbytes(size) for size in (32_769, 300_000, 9 << 20, 20 << 20)}
    values |= {b"small/%d" % index: b"%d" % index for index in range(10_500)}
    source.put_blobs(values)
    source.client.put(b"\0", values[b"\0"], ttl=100_000)
    archive = tmp_path / "blobs.tar"
    assert f"Exported {len(values)} blobs".encode() in source.run_cli("export", "-o", archive).stderr
    assert list(tmp_path.iterdir()) == [archive]
    assert archive.stat().st_mode & 0o777 == 0o600

    assert f"Imported {len(values)} blobs".encode() in destination.run_cli("import", archive).stderr
    assert destination.read_blobs() == values
    assert 90_000 < destination.client.stat(b"\0").ttl < 100_000
    assert destination.client.stat(b"a").ttl is None


def test_tar_extracts_every_blob_inside_one_directory(store, tmp_path):
    values = store.put_blobs({key[:900]: random.randbytes(100) for key in UNUSUAL_KEYS})
    assert run_command("tar", "-x", "--absolute-names", input=store.export_and_delete(), cwd=tmp_path).stderr == b""
    assert [path.name for path in tmp_path.iterdir()] == ["coblob"]
    *paths, index_path = sorted(tmp_path.glob("coblob/000001/*"))
    assert [path.read_bytes() for path in paths] == [values[key] for key in sorted(values)]
    checksums = [line.split("\t")[0] for line in index_path.read_text("ascii").splitlines()[:-1]]
    assert checksums == [xxhash.xxh3_64_hexdigest(path.read_bytes()) for path in paths]


def test_archive_of_format_1_stays_readable(shared_cluster):
    store = Store(shared_cluster, b"golden/")
    path = SOURCE_DIRECTORY / "tests/cli/format_1.tar"
    store.run_cli("import", path)
    assert store.read_blobs()[b"empty"] == b""
    store.run_cli("import", "--overwrite", "-", input=set_export_time(path.read_bytes(), time.time()))
    assert store.read_blobs() == {b"empty": b"", b"\0\xff/..": b"expires"}
    assert 80_000 < store.client.stat(b"golden/\0\xff/..").ttl < 86_400


def test_blob_of_a_0_2_0_archive_never_expires_early(start_cluster):
    # The golden archive has a blob with under one day to live at its listing. If the export took an hour to list it,
    # it is still alive one day after the time in the header.
    store = Store(start_cluster(node_count=3), b"golden/")
    archive = (SOURCE_DIRECTORY / "tests/cli/format_1.tar").read_bytes()
    result = store.run_cli("import", "-", input=set_export_time(archive, time.time() - 86_400, "%FT%TZ"))
    assert b"expired" not in result.stderr
    assert b"the times to live of 1 blobs count from this import" in result.stderr
    assert 80_000 < store.client.stat(b"golden/\0\xff/..").ttl < 86_400


def test_blob_of_a_0_2_0_archive_that_has_long_expired_is_skipped(start_cluster):
    store = Store(start_cluster(node_count=3), b"golden/")
    archive = (SOURCE_DIRECTORY / "tests/cli/format_1.tar").read_bytes()
    result = store.run_cli("import", "-", input=set_export_time(archive, time.time() - 30 * 86_400, "%FT%TZ"))
    assert b"skipped 1 expired blobs" in result.stderr
    assert store.read_blobs() == {b"empty": b""}


@pytest.mark.parametrize("options", [[], ["--if-absent"], ["--overwrite"]])
def test_time_to_live_counts_from_the_export(store, options):
    store.put_blobs({b"permanent": b""})
    store.client.put(store.prefix + b"lock", b"", ttl=1000)
    store.client.put(store.prefix + b"result", b"", ttl=10_000)
    archive = store.export_and_delete()
    result = store.run_cli("import", *options, "-", input=set_export_time(archive, time.time() - 2000))
    assert store.read_blobs().keys() == {b"permanent", b"result"}
    assert b"skipped 1 expired blobs" in result.stderr
    assert 7000 < store.client.stat(store.prefix + b"result").ttl < 8000
    store.run_cli("import", *options, "-", input=set_export_time(archive, time.time() + 2000))
    assert store.client.stat(store.prefix + b"lock").ttl < 1001  # A clock behind that of the export extends nothing.


@pytest.mark.parametrize(("options", "exit_code"), [(["--if-absent"], 0), ([], 12)])
def test_import_needs_no_room_for_a_key_that_it_keeps(start_cluster, options, exit_code):
    cluster = start_cluster(node_count=3)
    client = cluster.connect()
    client.put("team/large", bytes(4 << 20))
    client.put("team/small", b"1")
    archive = cluster.run_cli(0, "export", "-o", "-").stdout
    client.put("team/large", b"shrunk")
    client.delete("team/small")
    client.set_policy("team/", quota=1 << 20)
    wait_for_exact_usage(client, "team/")
    result = cluster.run_cli(0, "import", *options, "-", input=archive, check=False)
    assert result.returncode == exit_code, result.stderr
    assert client.get_many(["team/large", "team/small"]) == [b"shrunk", b"1"]


def test_export_leaves_nothing_in_the_cache(start_cluster):
    store = Store(start_cluster(node_count=3), b"")
    store.put_blobs({b"%d" % size: bytes(size) for size in (0, 512, 1 << 20)})
    store.run_cli("export", "-o", "-")
    statuses = [store.cluster.get_status(index) for index in range(3)]
    assert {(status["mirror"]["entry_count"], status["directory_entry_count"]) for status in statuses} == {(0, 0)}


def test_import_replaces_existing_blobs_only_with_overwrite(store):
    store.put_blobs({b"a": b"archived", b"b": b"archived"})
    archive = store.export_and_delete()
    store.put_blobs({b"a": b"newer", b"c": b"other"})
    assert b"kept 1 existing blobs" in store.run_cli("import", "--if-absent", "-", input=archive).stderr
    assert store.read_blobs() == {b"a": b"newer", b"b": b"archived", b"c": b"other"}
    assert store.run_cli("import", "--overwrite", "--quiet", "-", input=archive).stderr == b""
    assert store.read_blobs() == {b"a": b"archived", b"b": b"archived", b"c": b"other"}


def test_import_reports_different_values_and_accepts_equal_ones(store):
    values = store.put_blobs({b"%04d" % index: b"archived" for index in range(2500)})
    archive = store.run_cli("export", store.prefix, "-o", "-").stdout
    listing = store.client.list(store.prefix)
    store.run_cli("import", "-", input=archive)
    assert store.client.list(store.prefix) == listing

    values |= store.put_blobs({b"0007": b"newer", b"2400": b"ARCHIVED"})
    store.client.delete(store.prefix + b"2499")
    result = store.run_cli("import", "--quiet", "-", input=archive, check=False)
    assert store.read_blobs() == values
    assert result.returncode == VERSION_MISMATCH
    assert b'2 keys, such as "' + store.prefix + b'0007"' in result.stderr
    assert b"--overwrite" in result.stderr


@pytest.mark.parametrize(
    "first_names", [[], ["header.tsv"], ["header.tsv", "end.tsv"], ["header.tsv", "000001/index.tsv"]]
)
def test_repacked_archive_is_refused_with_a_command_that_repairs_it(store, tmp_path, first_names):
    values = store.put_blobs({b"a": b"1", b"b": b"2"})
    run_command("tar", "-x", input=store.export_and_delete(), cwd=tmp_path)
    names = [f"coblob/{name}" for name in first_names]
    names += sorted(
        {str(path.relative_to(tmp_path)) for path in tmp_path.rglob("*")} - {*names},
        reverse="000001/index.tsv" in first_names,
    )
    archive = run_command("tar", "-c", "--no-recursion", ".", *(f"./{name}" for name in names), cwd=tmp_path).stdout
    message = store.run_cli("import", "-", input=archive, check=False).stderr.decode()
    assert "repacked in another order" in message
    run_command("sh", "-c", message.split("`")[1], cwd=tmp_path)
    store.run_cli("import", tmp_path / "ordered.tar")
    assert store.read_blobs() == values


def test_damaged_file_is_refused_with_the_cause_and_stores_nothing(store, tmp_path):
    store.put_blobs({b"%04d" % index: b"value %04d" % index for index in range(2001)})
    archive = store.export_and_delete()
    members = read_members(archive)
    newer_header = b"format\t2\nchecksum\t" + xxhash.xxh3_64_hexdigest(b"format\t2\n").encode() + b"\n"
    cases = [
        (
            invert_byte(archive, archive.index(b"value 1500")),
            f'not match, in the blob with key "{store.prefix.decode()}1500',
        ),
        (invert_byte(archive, archive.index(b"/1500\n") + 1), "checksum of coblob/000002/index.tsv does not match"),
        (invert_byte(archive, archive.index(b"coblob/000002/0007")), "invalid tar header"),
        (archive[: len(archive) // 2 + 100], "truncated"),
        (archive[:-1024], "truncated"),
        (b"", "truncated"),
        (write_members(members[:-1]), "no end marker"),
        (write_members(members[:5] + members[6:]), "damaged"),
        (write_members(members[:1002] + members[2003:]), "members before it were removed"),
        (write_members([*members[:-1], ("coblob/end.tsv", bytes(9 << 20))]), "damaged"),
        (archive + archive, "continues after its end marker"),
        (write_members([("\x1b[2J", b"")]), r'not an archive of coblob export: its first member is "\x1b[2J"'),
        (write_members([("coblob/header.tsv", newer_header)]), "reads only format 1"),
        (run_command("gzip", input=archive).stdout, "decompress"),
    ]
    for contents, expected_text in cases:
        (tmp_path / "blobs.tar").write_bytes(contents)
        result = store.run_cli("import", tmp_path / "blobs.tar", check=False, text=True)
        assert result.returncode == 1, expected_text
        assert expected_text in result.stderr
        assert store.read_blobs() == {}
    store.run_cli("import", "-", input=write_members(members))
    assert len(store.read_blobs()) == 2001


def test_large_file_is_verified_first_only_if_its_end_marker_is_missing(store, tmp_path):
    store.put_blobs({b"key": b"value"})
    archive = store.export_and_delete()
    path = tmp_path / "blobs.tar"
    with path.open("wb") as file:  # A reader skips blocks of zeros, so a hole makes the archive large.
        file.write(archive[:-2048])
        file.seek(257 << 20)
        file.write(archive[-2048:-1024])
        file.flush()
        assert b"truncated" in store.run_cli("import", path, check=False).stderr
        assert store.read_blobs() == {}
        file.write(archive[-1024:])
    assert b"Verified" not in store.run_cli("import", path).stderr
    assert store.read_blobs() == {b"key": b"value"}


def test_every_truncation_and_every_changed_field_is_detected(store):
    store.put_blobs({b"a": b"first", b"b": b"", b"c": b"x" * 512})
    archive = store.export_and_delete()
    variants = [archive[:size] for size in [*range(0, len(archive), 256), len(archive) - 1]]
    variants += [invert_byte(archive, offset) for offset in range(0, len(archive), 7) if archive[offset] != 0]

    def get_exit_code(contents):
        return run_coblob("import", "--check", "-", input=contents, check=False, env={}).returncode

    assert get_exit_code(archive) == 0
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        assert set(executor.map(get_exit_code, variants)) == {1}


def test_damaged_stream_stores_only_the_blobs_before_the_damage(store):
    store.put_blobs({b"a": b"first", b"b": b"second", b"c": b"third"})
    result = store.run_cli("import", "-", input=store.export_and_delete().replace(b"second", b"secant"), check=False)
    assert result.returncode == 1
    assert b"1 blobs were stored" in result.stderr
    assert store.read_blobs() == {b"a": b"first"}


def test_import_into_a_full_store_names_the_key(store, start_cluster):
    store.put_blobs({b"%02d" % index: bytes(1 << 20) for index in range(30)})
    small_cluster = start_cluster(node_count=3, memory="32MiB")
    result = small_cluster.run_cli(0, "import", "-", input=store.export_and_delete(), check=False)
    assert result.returncode == OUT_OF_MEMORY
    assert b'cannot store key "' + store.prefix in result.stderr
    blob_count = json.loads(small_cluster.run_cli(0, "du", "--json").stdout)["blob_count"]
    assert b"; %d blobs were stored" % blob_count in result.stderr


def test_import_repeats_the_writes_that_a_busy_node_refuses(store, start_cluster):
    values = store.put_blobs({b"%03d" % index: b"%d" % index for index in range(500)})
    destination = Store(start_cluster(node_count=3, settings={"protocol.max_pending_operations": 4}), store.prefix)
    destination.run_cli("import", "-", input=store.export_and_delete())
    assert destination.read_blobs() == values
    assert 'coblob_writes_total{status="resource_exhausted"} 0\n' not in destination.cluster.fetch_page(0, "/metrics")


def test_blobs_that_change_after_the_listing_keep_their_own_time_to_live(store):
    store.put_blobs({b"%02d" % index: bytes(8 << 20) for index in range(8)} | {b"deleted": b"", b"gains": b"old"})
    store.client.put(store.prefix + b"loses", b"old", ttl=100_000)
    command = [BINARY_DIRECTORY / "coblob", "export", store.prefix, "-o", "-"]
    environment = store.cluster.make_environment(0)
    with subprocess.Popen([*command, "-q"], stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=environment) as export:
        archive = export.stdout.read(1)  # The full pipe now holds the export back.
        store.client.delete(store.prefix + b"deleted")
        store.client.put(store.prefix + b"gains", b"new", ttl=100_000)
        store.client.put(store.prefix + b"loses", b"new")
        archive += export.stdout.read()
        warnings = export.stderr.read()
    assert b'key "' + store.prefix + b'deleted" was deleted' in warnings
    assert b"lacks 1 keys" in warnings
    assert export.returncode == 0
    store.client.delete_prefix(store.prefix)
    store.run_cli("import", "-", input=archive)
    assert {key: value for key, value in store.read_blobs().items() if not key.isdigit()} == {
        b"gains": b"new",
        b"loses": b"new",
    }
    assert store.client.stat(store.prefix + b"gains").ttl > 90_000
    assert store.client.stat(store.prefix + b"loses").ttl is None


def test_export_finishes_while_a_key_is_rewritten(store):
    is_finished = threading.Event()

    def rewrite_key():
        while not is_finished.is_set():
            for write in [store.client.put_async(store.prefix + b"hot", b"value") for _ in range(100)]:
                write.result()

    store.put_blobs({b"hot": b"value"})
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(rewrite_key)
        result = store.run_cli("export", store.prefix, "-o", "-", check=False)
        is_finished.set()
    assert read_members(result.stdout)[2][1] == b"value"


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_interrupted_export_keeps_the_previous_file(start_cluster, tmp_path, signal_number):
    cluster = start_cluster(node_count=3)
    cluster.connect().put("key", b"value")
    archive = tmp_path / "blobs.tar"
    archive.write_text("previous")
    cluster.pause_nodes(1, 2)
    command = [BINARY_DIRECTORY / "coblob", "export", "--timeout=1h", "-o", archive]
    with subprocess.Popen(
        command, env=cluster.make_environment(0), preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)
    ) as export:
        try:
            [partial_file] = wait_until(lambda: list(tmp_path.glob("*.partial-*")), "the temporary file")
        finally:
            export.send_signal(signal_number)
    assert export.returncode == -signal_number
    assert archive.read_text() == "previous"
    assert partial_file.exists() == (signal_number == signal.SIGKILL)
    assert run_coblob("import", "--check", partial_file, check=False).returncode == 1


def test_export_with_an_unavailable_shard_fails_and_leaves_no_file(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3)
    cluster.pause_nodes(1, 2)
    result = cluster.run_cli(0, "export", "--timeout=200ms", "-o", tmp_path / "blobs.tar", check=False, text=True)
    assert "cannot list the keys" in result.stderr
    assert not list(tmp_path.iterdir())


def test_empty_export_keeps_the_previous_file(store, tmp_path):
    archive = tmp_path / "blobs.tar"
    store.run_cli("export", store.prefix, "-o", archive)
    assert b"Imported 0 blobs" in store.run_cli("import", archive).stderr
    archive.write_text("previous")
    assert store.run_cli("export", store.prefix, "-o", archive, check=False).returncode == NOT_FOUND
    assert {path: path.read_text() for path in tmp_path.iterdir()} == {archive: "previous"}


@pytest.mark.parametrize("path", ["/dev/fd/1", "/dev/stdout", "/proc/self/fd/1"])
@pytest.mark.parametrize("mode", ["ab", "wb"])
def test_output_to_an_open_descriptor_continues_its_file(store, tmp_path, path, mode):
    store.put_blobs({b"key": b"value"})
    with (tmp_path / "log").open(mode, buffering=0) as log:
        log.write(b"before")
        for command in ("get", "export"):
            arguments = [BINARY_DIRECTORY / "coblob", command, store.prefix + b"key", "-o", path]
            subprocess.run(arguments, stdout=log, env=store.cluster.make_environment(0), check=True)
        log.write(b"after")
    contents = (tmp_path / "log").read_bytes()
    assert (contents[:11], contents[-5:]) == (b"beforevalue", b"after")
    run_coblob("import", "--check", "-", input=contents[11:-5])


@require_root
@pytest.mark.parametrize(
    "launcher", [[], ["setpriv", "--bounding-set=-chown", "--inh-caps=-chown"]], ids=["root", "without_chown"]
)
def test_export_keeps_the_owner_and_mode_of_the_previous_file(store, tmp_path, launcher):
    store.put_blobs({b"key": b"value"})
    archive = tmp_path / "blobs.tar"
    archive.write_text("previous" * 10_000)
    os.chown(archive, 61001, 61002)
    archive.chmod(0o660)
    arguments = [BINARY_DIRECTORY / "coblob", "export", store.prefix, "-o", archive]
    run_command(*launcher, *arguments, env=store.cluster.make_environment(0))
    attributes = archive.stat()
    assert (attributes.st_uid, attributes.st_gid, attributes.st_mode & 0o777) == (61001, 61002, 0o660)
    assert list(tmp_path.iterdir()) == [archive]
    run_coblob("import", "--check", archive)


@pytest.mark.parametrize("has_target", [True, False])
def test_export_through_a_symbolic_link_writes_its_target(store, tmp_path, has_target):
    store.put_blobs({b"key": b"value"})
    if has_target:
        (tmp_path / "target").write_text("previous")
    (tmp_path / "link").symlink_to("target")
    store.run_cli("export", store.prefix, "-o", "link", cwd=tmp_path)
    assert (tmp_path / "link").is_symlink()
    run_coblob("import", "--check", tmp_path / "target")


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["export", "-o", "/dev/full"], "cannot write /dev/full: No space left"),
        (["export", "-o", "/nonexistent/blobs.tar"], "/nonexistent/blobs.tar: No such file"),
        (["export", "-o", "."], "Is a directory"),
        (["export", "-o", "TERMINAL"], "is a terminal"),
        (["import", "TERMINAL"], "is a terminal"),
        (["import", "."], "Is a directory"),
        (["import", "/nonexistent/blobs.tar"], "/nonexistent/blobs.tar: No such file"),
    ],
)
def test_unusable_path_is_named(store, arguments, expected_text):
    controller, terminal = pty.openpty()
    with open(controller), open(terminal):
        arguments = [os.ttyname(terminal) if word == "TERMINAL" else word for word in arguments]
        result = store.run_cli(*arguments, check=False, text=True)
    assert result.returncode == 1
    assert expected_text in result.stderr
