"""Runs the JUnit tests, the example and the benchmark of the Java client against a cluster."""

import re
from pathlib import Path

from support.commands import BINARY_DIRECTORY, BUILD_DIRECTORY, SOURCE_DIRECTORY, run_command

JAR_PATH = BUILD_DIRECTORY / "lib" / "coblob.jar"
JUNIT_NAMES = ["junit-jupiter-api", "junit-platform-console-standalone"]
CLASS_PATH = ":".join([str(JAR_PATH), *(f"/usr/share/java/{name}.jar" for name in JUNIT_NAMES)])


def test_junit_tests_pass(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3, memory="512MiB")
    sources = sorted(Path(__file__).parent.glob("*.java"))
    run_command("javac", "-cp", CLASS_PATH, "-d", tmp_path, *sources)
    environment = cluster.make_environment(0) | {
        "COBLOB_REMOTE_SOCKET": str(cluster.get_socket(1)),
        "COBLOB_PROGRAM": str(BINARY_DIRECTORY / "coblob"),
    }
    options = ["-Xcheck:jni", "-Xmx1g", f"-Djava.io.tmpdir={tmp_path}", "-cp", f"{CLASS_PATH}:{tmp_path}"]
    launcher = ["org.junit.platform.console.ConsoleLauncher", f"--scan-class-path={tmp_path}", "--disable-ansi-colors"]
    output = run_command("java", *options, *launcher, env=environment, cwd=tmp_path, text=True).stdout
    test_count = sum(path.read_text().count("@Test") for path in sources)
    assert re.search(rf"\b{test_count} tests successful", output), output
    assert "WARNING" not in output
    assert not list(tmp_path.glob("*.so"))


def test_example_shares_its_dataset_with_other_languages(shared_cluster):
    command = ["java", "-cp", JAR_PATH, SOURCE_DIRECTORY / "examples" / "PriceBook.java"]
    assert run_command(*command, env=shared_cluster.make_environment(0)).stdout == b"spread: 200 basis points\n"
    with shared_cluster.connect(1) as client:
        assert memoryview(client.open_dataset("examples/java/market").get_snapshot().get("usd")).cast("d")[0] == 0.05


def test_sample_of_the_manual_runs(shared_cluster, tmp_path):
    (source,) = re.findall(r"```java\n(.*?)```", (SOURCE_DIRECTORY / "docs" / "java.md").read_text(), re.DOTALL)
    (tmp_path / "Worker.java").write_text(source)
    command = ["java", "-cp", JAR_PATH, tmp_path / "Worker.java"]
    assert run_command(*command, env=shared_cluster.make_environment(0)).stdout == b"0.035\n"


def test_benchmark_runs(shared_cluster):
    command = ["java", "-cp", JAR_PATH, SOURCE_DIRECTORY / "java" / "benchmarks" / "TimeCalls.java", "1"]
    assert "16 MiB: getInto" in run_command(*command, env=shared_cluster.make_environment(0), text=True).stdout
