import socket

from support.gateway import Gateway, encode_request
from support.known_issues import check_promise, expect_failure

REDIS_PY_SOCKET_TIMEOUT = 5


@expect_failure("the gateway executes all buffered requests before it receives again")
def test_gateway_receives_a_pipeline_while_its_commands_wait(start_cluster, tmp_path):
    """redis-py sends the whole pipeline again if a send times out."""
    cluster = start_cluster(node_count=3)
    requests = encode_request("INCR", "key") * 40_000
    with Gateway(cluster.get_socket(0), tmp_path / "gateway.log") as gateway:
        cluster.pause_nodes(0)
        with socket.create_connection(("127.0.0.1", gateway.port), REDIS_PY_SOCKET_TIMEOUT) as connection:
            try:
                for _ in range(64):
                    connection.sendall(requests)
            except TimeoutError:
                check_promise(False, "a send timed out")
            finally:
                cluster.kill_nodes(0)
