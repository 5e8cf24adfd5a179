import subprocess
import time
from pathlib import Path

from support.commands import BUILD_DIRECTORY, run_command
from support.known_issues import check_promise, expect_failure

JAR_PATH = BUILD_DIRECTORY / "lib" / "coblob.jar"


@expect_failure("each class loader loads its own copy of the native library, which uses static TLS")
def test_each_class_loader_loads_the_jar(shared_cluster):
    command = ["java", Path(__file__).with_name("ClassLoaderJobs.java"), JAR_PATH]
    error_text = run_command(*command, env=shared_cluster.make_environment(0), text=True).stdout
    check_promise(not error_text, error_text)


@expect_failure("a handle that is closed during a call is destroyed only once it is unreachable")
def test_close_during_a_call_ends_the_subscription(start_cluster):
    cluster = start_cluster(node_count=3)
    command = ["java", "-cp", JAR_PATH, Path(__file__).with_name("CloseDuringCall.java")]
    with subprocess.Popen(
        command, env=cluster.make_environment(0), stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as process:
        assert process.stdout.readline() == b"closed\n"
        deadline = time.monotonic() + 3
        while (subscriptions := cluster.get_status()["subscriptions"]) and time.monotonic() < deadline:
            time.sleep(0.1)
    assert process.returncode == 0
    check_promise(not subscriptions, f"the node still has the subscriptions {subscriptions}")
