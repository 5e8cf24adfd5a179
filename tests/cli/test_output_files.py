"""Commands write unusual destinations correctly, and a failure leaves existing files unchanged."""

import fcntl
import io
import os
import signal
import subprocess
import tarfile
import uuid

import pytest

from support.commands import BINARY_DIRECTORY, require_root, run_coblob, run_command
from support.polling import wait_until

VALUE = bytes(200_000) + b"middle" + bytes(400_000)


@pytest.fixture
def key(shared_cluster):
    key = f"output/{uuid.uuid4()}"
    shared_cluster.run_cli(0, "put", key, "-", input=VALUE)
    yield key
    shared_cluster.run_cli(0, "delete", "--prefix", key)


@pytest.fixture
def run_with_mounts(shared_cluster, tmp_path):
    """A function that runs a shell script in tmp_path, in its own mount namespace."""
    environment = shared_cluster.make_environment(0) | {"PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}"}
    return lambda script: run_command("unshare", "--mount", "sh", "-ec", script, env=environment, cwd=tmp_path)


def test_version_precedes_the_value_in_a_pipe(shared_cluster, key):
    for arguments in [("get", key, "--print-version", "-o"), ("snapshot", "--get", key)]:
        output = shared_cluster.run_cli(0, *arguments, "/dev/stdout").stdout
        assert output[:1].isdigit()
        assert output.partition(b"\n")[2] == VALUE


@pytest.mark.parametrize("last_name", ["absent/file", "."])
def test_snapshot_with_an_unwritable_file_changes_no_file(shared_cluster, key, tmp_path, last_name):
    previous_contents = b"previous" * 100_000
    (tmp_path / "old").write_bytes(previous_contents)
    arguments = ["snapshot", "--get", key, "old", "--get", key, "new"]
    assert shared_cluster.run_cli(0, *arguments, "--get", key, last_name, cwd=tmp_path, check=False).returncode == 1
    assert os.listdir(tmp_path) == ["old"]
    assert (tmp_path / "old").read_bytes() == previous_contents
    shared_cluster.run_cli(0, *arguments, cwd=tmp_path)
    assert (tmp_path / "old").read_bytes() == (tmp_path / "new").read_bytes() == VALUE


@require_root
@pytest.mark.parametrize(("command", "disk_size"), [("get", "256k"), ("export", "1m")])
def test_full_disk_leaves_the_file_of_another_user_unchanged(run_with_mounts, key, command, disk_size):
    result = run_with_mounts(f"""
        mkdir disk; mount -t tmpfs -o size={disk_size} none disk; cd disk
        echo previous > file; chown 61001 file
        setpriv --bounding-set=-chown --inh-caps=-chown coblob {command} {key} -o file || ls
        head -c 100 file""")
    assert b"No space left" in result.stderr
    assert result.stdout == b"file\nprevious\n"


@require_root
def test_get_does_not_truncate_a_file_whose_space_another_writer_could_take(run_with_mounts, key):
    result = run_with_mounts(f"""
        mkdir disk; mount -t tmpfs -o size=640k none disk; cd disk; head -c {len(VALUE)} /dev/zero > file
        coblob get {key} -o file || cat file
        rm file; coblob get {key} -o file""")
    assert b"No space left" in result.stderr
    assert result.stdout == bytes(len(VALUE))


@require_root
def test_refused_snapshot_releases_its_disk_space(run_with_mounts, key):
    result = run_with_mounts(f"""
        mkdir disk; mount -t tmpfs -o size=1500k none disk; cd disk; echo previous | tee first > second
        touch -d @1000 first second
        coblob snapshot --get {key} first --get {key} second || stat -c '%s %b %Y' first second""")
    assert result.stdout == b"9 8 1000\n" * 2


@require_root
def test_export_to_a_bind_mounted_file(run_with_mounts, key, tmp_path):
    run_with_mounts(f"touch host container; mount --bind host container; coblob export {key} -o container")
    run_coblob("import", "--check", tmp_path / "host")
    assert sorted(os.listdir(tmp_path)) == ["container", "host"]


@require_root
def test_export_into_an_unreadable_directory(run_with_mounts, key, tmp_path):
    launcher = "setpriv --bounding-set=-dac_override,-dac_read_search --inh-caps=-dac_override,-dac_read_search"
    run_with_mounts(f"mkdir -m 300 drop; cp $(command -v coblob) .; {launcher} ./coblob export {key} -o drop/file")
    run_coblob("import", "--check", tmp_path / "drop/file")


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_interrupted_get_never_mixes_two_values(start_cluster, tmp_path, signal_number):
    cluster = start_cluster(node_count=3, memory="512MiB")
    size, path = 32 << 20, tmp_path / "file"
    cluster.run_cli(0, "put", "--timeout=60", "key", "-", input=b"N" * size)
    for _ in range(5):
        path.write_bytes(b"O" * size)
        command = [BINARY_DIRECTORY / "coblob", "get", "--timeout=60", "key", "-o", path]
        with path.open("rb") as file, subprocess.Popen(command, env=cluster.make_environment(0)) as process:
            while os.pread(file.fileno(), 1, 0) != b"N" and process.poll() is None:
                pass
            process.send_signal(signal_number)
        contents = path.read_bytes()
        old_count, new_count = contents.count(b"O"), contents.count(b"N")
        assert old_count == 0
        assert new_count == size or signal_number == signal.SIGKILL


@pytest.mark.parametrize("command", ["get {0} --print-version -o old", "snapshot --get {0} old --get {0} new"])
@pytest.mark.parametrize("redirection", [">/dev/full", ">&-", "1</dev/null"])
def test_unwritable_standard_output_changes_no_file(shared_cluster, key, tmp_path, command, redirection):
    (tmp_path / "old").write_bytes(b"previous")
    script = f"{BINARY_DIRECTORY}/coblob {command.format(key)} {redirection}"
    result = run_command("sh", "-c", script, env=shared_cluster.make_environment(0), cwd=tmp_path, check=False)
    assert result.returncode == 1
    assert b"cannot write standard output" in result.stderr
    assert os.listdir(tmp_path) == ["old"]
    assert (tmp_path / "old").read_bytes() == b"previous"


@require_root
def test_standard_output_on_a_full_disk_changes_no_file(run_with_mounts, key):
    result = run_with_mounts(f"""
        mkdir disk; mount -t tmpfs -o size=4k none disk; head -c 4096 /dev/zero > disk/log; echo previous > file
        coblob snapshot --get {key} file >> disk/log || head -c 100 file""")
    assert b"No space left" in result.stderr
    assert result.stdout == b"previous\n"


@require_root
@pytest.mark.parametrize("command", ["get {} --print-version -o", "snapshot --get {}"])
def test_disk_without_room_for_both_file_and_standard_output_changes_no_file(run_with_mounts, key, command):
    result = run_with_mounts(f"""
        mkdir disk; mount -t tmpfs -o size={len(VALUE)} none disk; cd disk; touch file
        coblob {command.format(key)} file > log || stat -c '%s %b' file log
        coblob get {key} -o file""")
    assert b"cannot write standard output: No space left" in result.stderr
    assert result.stdout == b"0 0\n" * 2


@pytest.mark.parametrize("command", ["get {} --print-version -o", "snapshot --get {}"])
@pytest.mark.parametrize("fault", ["closed_pipe", "read_end", "full_nonblocking_pipe", "file_size_limit"])
def test_failing_standard_output_changes_no_file(shared_cluster, key, tmp_path, command, fault):
    (tmp_path / "file").write_bytes(b"previous")
    arguments = [BINARY_DIRECTORY / "coblob", *command.format(key).split(), tmp_path / "file"]
    reader, writer = map(open, os.pipe(), ["rb", "wb"])
    with reader, writer, (tmp_path / "log").open("ab") as log:
        if fault == "closed_pipe":
            reader.close()
        elif fault == "full_nonblocking_pipe":
            os.set_blocking(writer.fileno(), False)
            os.write(writer.fileno(), bytes(4 << 20))
        elif fault == "file_size_limit":
            log.truncate(8 << 30)
            arguments = ["prlimit", f"--fsize={8 << 30}", *arguments]
        output = {"read_end": reader, "file_size_limit": log}.get(fault, writer)
        result = subprocess.run(
            arguments, env=shared_cluster.make_environment(0), stdout=output, stderr=subprocess.PIPE, check=False
        )
    assert (tmp_path / "file").read_bytes() == b"previous"
    assert result.returncode == 1
    assert b"cannot write standard output" in result.stderr


@pytest.mark.parametrize("command", ["get {} --print-version -o", "snapshot --get {}"])
def test_reader_that_leaves_after_the_file_has_changed_is_no_failure(shared_cluster, key, tmp_path, command):
    path = tmp_path / "file"
    path.write_bytes(b"previous")
    arguments = [BINARY_DIRECTORY / "coblob", *command.format(key).split(), path]
    read_end, write_end = os.pipe()
    os.write(write_end, bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))  # Blocks the write of the version.
    with subprocess.Popen(arguments, env=shared_cluster.make_environment(0), stdout=write_end) as process:
        os.close(write_end)
        with open(read_end, "rb"):
            wait_until(lambda: path.read_bytes() == VALUE, "the new value in the file")
    assert process.returncode == 0


def test_failure_of_a_later_output_leaves_a_whole_snapshot(shared_cluster, key, tmp_path):
    (tmp_path / "old").write_bytes(b"previous")
    arguments = ["snapshot", "--get", key, "old", "--get", key, "/dev/full", "--get", key, "new"]
    result = shared_cluster.run_cli(0, *arguments, cwd=tmp_path, check=False)
    assert result.returncode == 1
    assert b"the regular files have their new values" in result.stderr
    assert (tmp_path / "old").read_bytes() == (tmp_path / "new").read_bytes() == VALUE


@pytest.mark.parametrize("command", ["export {} -o", "get {} -o", "snapshot --get {}", "put {}"])
@pytest.mark.parametrize("directory", ["/dev/fd", "/proc/thread-self/fd"])
def test_descriptor_that_was_not_inherited_is_refused(shared_cluster, key, command, directory):
    for descriptor in range(3, 12):
        result = shared_cluster.run_cli(0, *command.format(key).split(), f"{directory}/{descriptor}", check=False)
        assert result.returncode == 1, descriptor
        assert f"{directory}/{descriptor}".encode() in result.stderr
    assert shared_cluster.run_cli(0, "get", key).stdout == VALUE


@pytest.mark.parametrize("command", ["get {} --print-version -o", "snapshot --get {}"])
def test_file_that_also_receives_the_version_is_refused(shared_cluster, key, tmp_path, command):
    (tmp_path / "file").write_bytes(b"previous")
    script = f"{BINARY_DIRECTORY}/coblob {command.format(key)} file 1<>file"
    result = run_command("sh", "-c", script, env=shared_cluster.make_environment(0), cwd=tmp_path, check=False)
    assert result.returncode == 1
    assert b"file is also standard output" in result.stderr
    assert (tmp_path / "file").read_bytes() == b"previous"


def test_export_keeps_the_setgid_bit(shared_cluster, key, tmp_path):
    path = tmp_path / "file"
    path.touch()
    path.chmod(0o2640)
    shared_cluster.run_cli(0, "export", key, "-o", path)
    assert path.stat().st_mode & 0o7777 == 0o2640


@pytest.mark.parametrize("tar_format", ["gnu", "posix"])
def test_import_of_sparse_members(shared_cluster, key, tmp_path, tar_format):
    values = {key: VALUE, f"{key}/zeros": bytes(1 << 20), f"{key}/suffix": bytes(100_000) + b"end"}
    for name, value in values.items():
        shared_cluster.run_cli(0, "put", name, "-", input=value)
    archive = shared_cluster.run_cli(0, "export", key, "-o", "-").stdout
    shared_cluster.run_cli(0, "delete", "--prefix", key)
    names = run_command("tar", "-xv", input=archive, cwd=tmp_path).stdout.split()
    (tmp_path / "sparse").mkdir()
    run_command("cp", "-r", "--sparse=always", "coblob", "sparse", cwd=tmp_path)
    options = ["--sparse", "--hole-detection=raw", f"--format={tar_format}"]
    archive = run_command("tar", "-c", *options, *names, cwd=tmp_path / "sparse").stdout
    with tarfile.open(fileobj=io.BytesIO(archive)) as tar:
        assert sum(member.issparse() for member in tar) == len(values)
    shared_cluster.run_cli(0, "import", "-", input=archive)
    assert {name: shared_cluster.run_cli(0, "get", name).stdout for name in values} == values


def test_two_plus_signs_are_an_ordinary_argument(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3)
    cluster.run_cli(0, "put", "other", "-", input=b"")
    assert cluster.run_cli(0, "list", "++").stdout == b""
    cluster.run_cli(0, "put", "++", "-", input=b"value")
    assert cluster.run_cli(0, "list", "++", "--null").stdout == b"++\0"
    cluster.run_cli(0, "get", "++", "-o", "++", cwd=tmp_path)
    assert (tmp_path / "++").read_bytes() == b"value"
