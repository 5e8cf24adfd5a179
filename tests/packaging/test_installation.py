import json
import os
import re
import shutil
import tempfile
from pathlib import Path

import pytest

from support.commands import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_command
from support.gateway import Gateway

NOBODY_ID = 65534


@pytest.fixture(scope="module")
def public_directory():
    """Unlike tmp_path, other users can reach it."""
    with tempfile.TemporaryDirectory(prefix="coblob-package-") as directory:
        os.chmod(directory, 0o755)
        yield Path(directory)


def test_separate_project_builds_with_cmake_and_pkg_config(shared_cluster, tmp_path):
    prefix, build_directory = tmp_path / "prefix", tmp_path / "build"
    source_directory = shutil.copytree(Path(__file__).parent / "consumer", tmp_path / "source")
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", prefix)
    (library,) = prefix.rglob("libcoblob.so")

    run_command("cmake", "-G", "Ninja", "-S", source_directory, "-B", build_directory, f"-DCMAKE_PREFIX_PATH={prefix}")
    run_command("cmake", "--build", build_directory)
    run_command(build_directory / "put_blob", env=shared_cluster.make_environment(0))

    environment = shared_cluster.make_environment(1)
    environment |= {"PKG_CONFIG_PATH": library.parent / "pkgconfig", "LD_LIBRARY_PATH": library.parent}
    flags = run_command("pkg-config", "--cflags", "--libs", "coblob", env=environment).stdout.split()
    run_command("cc", "-std=c99", "-Wall", "-Werror", source_directory / "get_blob.c", *flags, cwd=tmp_path)
    assert run_command(tmp_path / "a.out", env=environment).stdout == b"written in C++"


@pytest.fixture(scope="module")
def prefix(public_directory):
    """The directory usr of the extracted Debian package."""
    run_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", public_directory)
    (package,) = public_directory.glob("coblob_*.deb")
    assert "libssl3" in run_command("dpkg-deb", "--field", package, "Depends", text=True).stdout
    run_command("dpkg-deb", "--extract", package, public_directory)
    return public_directory / "usr"


def test_packaged_gateway_runs_with_the_options_of_its_unit(shared_cluster, prefix, tmp_path):
    unit = (prefix / "lib/systemd/system/coblob-gateway.service").read_text()
    program, *options = re.search(r"^ExecStart=/usr/(.*) \$COBLOB_GATEWAY_OPTIONS$", unit, re.MULTILINE)[1].split()
    options = [option.replace("/etc/coblob-gateway", str(tmp_path)) for option in options]
    (tmp_path / "password").write_text("secret\n")
    process_options = {"program": prefix / program, "cwd": tmp_path, "env": {}}
    with Gateway(shared_cluster.get_socket(0), tmp_path / "log", *options, **process_options) as gateway:
        mapped_paths = re.findall(r"/\S*coblob\S*", Path(f"/proc/{gateway.process.pid}/maps").read_text())
        assert {path for path in mapped_paths if not path.startswith("/memfd:")} == {str(prefix / program)}
        assert "NOAUTH" in gateway.run_redis_cli("PING").stdout
        assert gateway.run_redis_cli("-a", "secret", "SET", "packaged", "value").stdout == "OK\n"
    assert shared_cluster.run_cli(1, "get", "packaged").stdout == b"value"


def test_debian_package_runs_a_workload_without_privileges(public_directory, prefix):
    unit = (prefix / "lib/systemd/system/coblobd.service").read_text()
    assert "LimitNICE=" in unit
    # Neither a stop timeout nor a private /var/tmp may discard the replicas of a stopping node.
    assert "\nTimeoutSec=infinity" in unit
    assert "\nPrivateTmp=" not in unit
    assert "vmclock0" in (prefix / "lib/udev/rules.d/60-coblob.rules").read_text()

    output_directory = public_directory / "output"
    output_directory.mkdir()
    credentials = {}
    if os.geteuid() == 0:
        os.chown(output_directory, NOBODY_ID, NOBODY_ID)
        credentials = {"user": NOBODY_ID, "group": NOBODY_ID, "extra_groups": []}
    command = [prefix / "bin/coblob", "bench", prefix / "share/coblob/workloads/demo.toml", "--report=report.json"]
    run_command(*command, cwd=output_directory, env={"PATH": os.defpath}, **credentials)
    report = json.loads((output_directory / "report.json").read_text())
    assert report["violation_count"] == report["writes"]["error_count"] == 0
    assert report["reads"]["count"] > 0
    assert report["writes"]["count"] > 0


def test_packaged_jar_runs_alone_in_a_directory(shared_cluster, prefix, tmp_path):
    shutil.copy(prefix / "share/java/coblob.jar", tmp_path)
    shutil.copy(SOURCE_DIRECTORY / "examples" / "PriceBook.java", tmp_path)
    environment = {"PATH": os.defpath, "COBLOB_SOCKET": shared_cluster.get_socket(0)}
    result = run_command("java", "-cp", "coblob.jar", "PriceBook.java", cwd=tmp_path, env=environment)
    assert result.stdout == b"spread: 200 basis points\n"
