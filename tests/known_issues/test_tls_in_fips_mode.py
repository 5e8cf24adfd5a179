from support.known_issues import check_promise, expect_failure
from support.polling import wait_until

FAILURE_TEXT = "AES-GCM failed"


@expect_failure("in FIPS mode, libgcrypt refuses to encrypt with a nonce of the caller")
def test_node_in_fips_mode_joins_with_tls(start_cluster, start_daemon):
    cluster = start_cluster(node_count=3, tls=True)
    cluster.kill_nodes(2)
    environment = {"LIBGCRYPT_FORCE_FIPS_MODE": "1"}
    daemon = start_daemon(cluster.get_node(2)["config"], environment)
    wait_until(
        lambda: FAILURE_TEXT in daemon.read_log() or (daemon.get_status() or {}).get("is_ready"),
        "the daemon to be ready or to log a TLS failure",
        timeout=60,
    )
    check_promise(FAILURE_TEXT not in daemon.read_log(), daemon.read_log())
