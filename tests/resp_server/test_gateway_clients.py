"""redis-cli, redis-benchmark and redis-py with their default settings, with and without TLS and a password."""

import asyncio
import os
import signal
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
import redis.asyncio
from redis.backoff import NoBackoff
from redis.retry import Retry

from support.commands import BINARY_DIRECTORY, run_coblob, run_command
from support.gateway import Gateway
from support.polling import wait_until

PASSWORD = "correct hörse"
NO_RETRY = {"retry": Retry(NoBackoff(), 0)}


def create_certificate(directory, name):
    """Return the paths of a self-signed certificate and its key."""
    paths = directory / f"{name}.crt", directory / f"{name}.key"
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
    command += ["-subj", f"/CN={name}", "-addext", "subjectAltName=IP:127.0.0.1"]
    run_command(*command, "-out", paths[0], "-keyout", paths[1])
    return paths


class Secrets:
    def __init__(self, directory):
        self.certificate_path, key_path = create_certificate(directory, "gateway")
        self.password_path = directory / "password"
        self.password_path.write_text(PASSWORD + "\n", encoding="utf-8")
        self.tls_options = [f"--tls-certificate-file={self.certificate_path}", f"--tls-key-file={key_path}"]
        self.password_option = f"--password-file={self.password_path}"
        self.gateway_options = [*self.tls_options, self.password_option]
        self.client_options = {"ssl": True, "ssl_ca_certs": str(self.certificate_path), "password": PASSWORD}
        self.cli_options = ["--tls", "--cacert", self.certificate_path, "-a", PASSWORD]


@pytest.fixture
def secrets(tmp_path):
    return Secrets(tmp_path)


@pytest.fixture(scope="module", params=["plain", "tls"])
def endpoint(request, shared_cluster, tmp_path_factory):
    """A gateway, and the options that redis-py and redis-cli need for it."""
    directory = tmp_path_factory.mktemp("endpoint")
    secrets = Secrets(directory) if request.param == "tls" else None
    with Gateway(
        shared_cluster.get_socket(0), directory / "log", *(secrets.gateway_options if secrets else [])
    ) as gateway:
        options = {"host": "127.0.0.1", "port": gateway.port} | (secrets.client_options if secrets else {})
        yield gateway, options, secrets.cli_options if secrets else []


def check_redis_py(client, key):
    assert client.ping()
    assert client.client_getname() in ("pricer", b"pricer")
    assert client.info()["server_name"] == "coblob"
    assert client.get(key) is None
    value = os.urandom(3_000_000)
    assert client.set(key, value, ex=100)
    assert not client.set(key, b"other", nx=True)
    assert client.get(key) == value
    assert client.getrange(key, 1_000_000, 1_099_999) == value[1_000_000:1_100_000]
    assert client.mget(key, f"{key}/absent", key) == [value, None, value]
    assert 90 < client.ttl(key) <= 100
    assert client.delete(key) == 1

    keys = [f"{key}/{index:03}" for index in range(200)]
    pipeline = client.pipeline(transaction=False)
    for name in keys:
        pipeline.set(name, "old").set(name, name).get(name)
    assert pipeline.execute() == [reply for name in keys for reply in (True, True, name.encode())]
    assert list(client.scan_iter(f"{key}/*", count=60)) == [name.encode() for name in keys]

    # The default pipeline is a transaction.
    assert client.pipeline().get(keys[0]).get(keys[1]).execute() == [name.encode() for name in keys[:2]]
    assert client.pipeline().incr(key).expire(key, 60).execute() == [1, True]
    with pytest.raises(redis.ResponseError, match=r"pipeline\(transaction=False\)"):
        client.pipeline().set(keys[0], "new").set(keys[1], "new").execute()
    assert client.get(keys[0]) == keys[0].encode()

    def increment_counter(transaction):
        number = int(transaction.get(key))
        transaction.multi()
        transaction.set(key, number + 1)

    with ThreadPoolExecutor(4) as executor:  # The threads share the client's pool.
        list(executor.map(lambda _: client.transaction(increment_counter, key), range(40)))
    assert client.get(key) == b"41"


@pytest.mark.parametrize("protocol", [2, 3])
def test_redis_py(endpoint, key, protocol):
    with redis.Redis(**endpoint[1], protocol=protocol, client_name="pricer") as client:
        check_redis_py(client, key)


def test_redis_py_on_a_cache_only_node(start_cluster, start_gateway, key):
    cluster = start_cluster(node_count=3, cache_node_count=1)
    gateway = start_gateway(cluster.get_socket(3))
    with redis.from_url(f"redis://127.0.0.1:{gateway.port}/0?client_name=pricer") as client:
        check_redis_py(client, key)
    assert gateway.run_redis_cli("GET", key).stdout == "41\n"
    assert cluster.run_cli(0, "get", key).stdout == b"41"


def test_redis_py_with_asyncio(endpoint, key):
    async def increment_concurrently():
        async with redis.asyncio.Redis(**endpoint[1]) as client:
            return await asyncio.gather(*(client.incr(key) for _ in range(20)))

    assert sorted(asyncio.run(increment_concurrently())) == list(range(1, 21))


def test_pipeline_that_exceeds_the_socket_buffers_in_both_directions(endpoint, key):
    """redis-py reads no reply until it has sent all requests."""
    key, value = key.ljust(1000, "k"), os.urandom(1000)
    with redis.Redis(**endpoint[1], **NO_RETRY, socket_timeout=60) as client:
        client.set(key, value)
        pipeline = client.pipeline(transaction=False)
        for _ in range(40_000):
            pipeline.get(key)
        assert pipeline.execute() == [value] * 40_000


@pytest.mark.parametrize("protocol_options", [[], ["-3"]])
def test_redis_cli(endpoint, key, protocol_options):
    gateway, _, options = endpoint

    def run_redis_cli(*arguments, **process_options):
        return gateway.run_redis_cli(*options, *protocol_options, *arguments, **process_options).stdout

    assert run_redis_cli("SET", key, "two words", "PX", 100_000) == "OK\n"
    assert run_redis_cli("--no-raw", "MGET", key, f"{key}/absent") == '1) "two words"\n2) (nil)\n'
    assert run_redis_cli(input=f"STRLEN {key}\nDEL {key}\nEXISTS {key}\n") == "9\n1\n0\n"
    assert "errors: 0, replies: 2" in run_redis_cli("--pipe", input=f"SET {key}/a 1\r\nSET {key}/b 2\r\n")
    assert run_redis_cli("--scan", "--pattern", f"{key}*").split() == [f"{key}/a", f"{key}/b"]


def test_redis_benchmark(endpoint):
    gateway, _, options = endpoint
    arguments = [
        "-h",
        "127.0.0.1",
        "-p",
        gateway.port,
        "-t",
        "ping,set,get,incr",
        "-n",
        200,
        "-c",
        10,
        "-P",
        4,
        "--csv",
    ]
    result = run_command("redis-benchmark", *options, *arguments, text=True)
    assert len(result.stdout.splitlines()) == 6
    assert "WARNING" not in result.stderr


def test_nothing_runs_before_authentication(shared_cluster, start_gateway, secrets, key):
    shared_cluster.run_cli(0, "put", key, "-", input=b"secret")
    gateway = start_gateway(shared_cluster.get_socket(0), secrets.password_option)
    requests = [["GET", key], ["DEL", key], ["SCAN", 0], ["MULTI"], ["INFO"], ["HELLO", 3], ["SET", key, "x" * 100_000]]
    with gateway.connect() as connection:
        for _ in ("before AUTH", "after RESET"):
            assert {reply.split()[0] for reply in connection.run_pipeline(*requests)} == {"NOAUTH"}
            assert connection.run_pipeline(["AUTH", PASSWORD], ["GET", key], ["RESET"]) == ["OK", b"secret", "RESET"]
        guesses = [[""], [PASSWORD[:-1]], [PASSWORD + "\n"], ["root", PASSWORD], ["default", "guess"]]
        for guess in guesses:
            assert connection.run_request("AUTH", *guess).startswith("WRONGPASS")
        assert connection.is_closed_by_server()
    with pytest.raises(redis.AuthenticationError):
        redis.Redis("127.0.0.1", gateway.port, password="guess", **NO_RETRY).ping()


@pytest.mark.parametrize("content_format", ["{}", "{}\r\n", "\ufeff{}", "\ufeff{} \r\n\r\n"])
def test_password_file_variants(shared_cluster, start_gateway, secrets, content_format):
    secrets.password_path.write_bytes(content_format.format(PASSWORD).encode())
    with start_gateway(shared_cluster.get_socket(0), secrets.password_option).connect() as connection:
        assert connection.run_request("AUTH", PASSWORD) == "OK"


def get_startup_error(tmp_path, *options):
    """No daemon listens on the socket, so the gateway exits before it binds any address."""
    command = [BINARY_DIRECTORY / "coblob-gateway", f"--socket={tmp_path}/absent.sock", *options]
    result = run_command(*command, check=False, text=True, timeout=30)
    assert result.returncode > 0
    return result.stderr


@pytest.mark.parametrize(
    ("content", "expected_error"),
    [(b"\xef\xbb\xbf\r\n", "no password"), (b"a\nb\n", "several lines"), ("a".encode("utf-16"), "save it as UTF-8")],
)
def test_unusable_password_file(tmp_path, secrets, content, expected_error):
    secrets.password_path.write_bytes(content)
    assert expected_error in get_startup_error(tmp_path, secrets.password_option)


def test_invalid_options(tmp_path, secrets):
    for options, expected_error in [
        (["--password-file", ""], "the path is empty"),
        ([f"--password-file={tmp_path}"], "Is a directory"),
        ([f"--password-file={tmp_path}/absent"], "No such file"),
        ([f"--tls-ca-file={secrets.certificate_path}"], "requires --tls-certificate-file"),
        ([secrets.tls_options[0], f"--tls-key-file={create_certificate(tmp_path, 'other')[1]}"], "--tls-key-file"),
        (["--listen=6379"], "not HOST:PORT"),
    ]:
        assert expected_error in get_startup_error(tmp_path, *options)


@pytest.mark.parametrize("host", ["0.0.0.0", "[::]", "0", "192.0.2.1"])
def test_address_outside_loopback_needs_tls_and_a_password(tmp_path, secrets, host):
    addresses = ["--listen=127.0.0.1:0", f"--listen={host}:0"]
    for options in ([], [secrets.password_option], secrets.tls_options):
        assert "outside loopback needs" in get_startup_error(tmp_path, *addresses, *options)
    assert "cannot connect to a daemon" in get_startup_error(tmp_path, *addresses, *secrets.gateway_options)


def test_tls_mismatch_is_explained(shared_cluster, gateway, start_gateway, secrets):
    with start_gateway(shared_cluster.get_socket(0), *secrets.gateway_options).connect() as connection:
        assert connection.run_request("PING") == "ERR this gateway requires TLS"
    assert gateway.run_redis_cli(*secrets.cli_options, "PING", check=False).returncode != 0
    assert "the client uses TLS" in gateway.read_log()


def test_tls_ca_file_requires_a_client_certificate(shared_cluster, start_gateway, secrets, tmp_path):
    trusted, other = create_certificate(tmp_path, "trusted"), create_certificate(tmp_path, "other")
    gateway = start_gateway(shared_cluster.get_socket(0), *secrets.gateway_options, f"--tls-ca-file={trusted[0]}")

    def send_ping(certificate_path, key_path):
        options = secrets.client_options | NO_RETRY | {"ssl_certfile": certificate_path, "ssl_keyfile": key_path}
        with redis.Redis("127.0.0.1", gateway.port, **options) as client:
            return client.ping()

    assert send_ping(*trusted)
    for paths in (other, (None, None)):
        with pytest.raises(redis.ConnectionError):
            send_ping(*paths)


def test_sighup_reloads_the_password_and_the_certificate(shared_cluster, start_gateway, secrets, tmp_path):
    gateway = start_gateway(shared_cluster.get_socket(0), *secrets.gateway_options)
    with redis.Redis("127.0.0.1", gateway.port, **secrets.client_options, **NO_RETRY) as earlier_client:
        assert earlier_client.ping()
        secrets.password_path.write_text("")
        gateway.process.send_signal(signal.SIGHUP)
        wait_until(lambda: "keeping the previous" in gateway.read_log(), "the failed reload")
        assert gateway.run_redis_cli(*secrets.cli_options, "PING").stdout == "PONG\n"

        secrets.password_path.write_text("next")
        create_certificate(tmp_path, "gateway")
        gateway.process.send_signal(signal.SIGHUP)
        wait_until(lambda: "reloaded" in gateway.read_log(), "the reload")
        assert "NOAUTH" in gateway.run_redis_cli(*secrets.cli_options, "PING").stdout
        assert gateway.run_redis_cli(*secrets.cli_options[:-1], "next", "PING").stdout == "PONG\n"
        assert earlier_client.ping()


def test_connection_limit_is_reported_over_tls(shared_cluster, start_gateway, secrets):
    gateway = start_gateway(shared_cluster.get_socket(0), *secrets.gateway_options, "--max-connections=1")
    with gateway.connect(), pytest.raises(redis.ConnectionError, match="max number of clients"):
        redis.Redis("127.0.0.1", gateway.port, **secrets.client_options, **NO_RETRY).ping()


def test_forwarded_socket_names_the_gateway(shared_cluster, tmp_path):
    def forward_one_exchange(listener):
        with listener.accept()[0] as worker, socket.socket(socket.AF_UNIX) as daemon:
            daemon.connect(shared_cluster.get_socket(0))
            daemon.sendall(worker.recv(65536))
            worker.sendall(daemon.recv(65536))

    with socket.create_server(str(tmp_path / "forwarded.sock"), family=socket.AF_UNIX) as listener:
        thread = threading.Thread(target=forward_one_exchange, args=[listener], daemon=True)
        thread.start()
        result = run_coblob("get", "key", f"--socket={tmp_path}/forwarded.sock", check=False, text=True)
        thread.join(10)
    assert "forwards the socket" in result.stderr
    assert "coblob-gateway" in result.stderr


def test_interactive_redis_cli(gateway, key):
    """On a terminal, it first asks the server for the documentation of its commands."""
    environment = os.environ | {"TERM": "dumb", "REDISCLI_HISTFILE": "/dev/null"}
    terminal, child_terminal = os.openpty()
    os.write(terminal, f"INCR {key}\nquit\n".encode())
    try:
        result = gateway.run_redis_cli("--no-raw", stdin=child_terminal, env=environment, timeout=30)
    finally:
        os.close(terminal)
        os.close(child_terminal)
    assert "(integer) 1" in result.stdout
