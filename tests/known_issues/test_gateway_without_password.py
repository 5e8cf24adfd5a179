import os

from support.commands import require_root
from support.gateway import Gateway
from support.known_issues import check_promise, expect_failure

NOBODY_ID = 65534


@require_root
@expect_failure("the gateway does not know the user of a TCP connection")
def test_user_without_access_to_the_socket_cannot_write(shared_cluster, tmp_path):
    socket_path = shared_cluster.get_socket(0)
    assert os.stat(socket_path).st_mode & 0o007 == 0
    with Gateway(socket_path, tmp_path / "gateway.log", "--timeout=60s") as gateway:
        result = gateway.run_redis_cli(
            "SET", "without-password", "1", user=NOBODY_ID, group=NOBODY_ID, extra_groups=[], check=False
        )
    check_promise(result.stdout.strip() != "OK", f"user {NOBODY_ID} has written through the gateway")
