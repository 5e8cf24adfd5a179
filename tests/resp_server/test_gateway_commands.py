"""The replies of the gateway, mostly compared with those of redis-server."""

import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import coblob
from support.gateway import ErrorReply, RespConnection, encode_request
from support.polling import wait_until


@pytest.fixture
def redis_connection(tmp_path):
    command = ["redis-server", "--port", "0", "--unixsocket", "redis.sock", "--save", ""]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE) as process:
        try:
            assert any(b"ready to accept connections" in line.lower() for line in process.stdout)
            with RespConnection(str(tmp_path / "redis.sock")) as connection:
                yield connection
        finally:
            process.kill()


def generate_command(generator, keys):
    """The command writes only keys[0]. Each time to live is a multiple of 1,000 s, and each kind has its own."""
    choose = generator.choice
    key = keys[0]
    value = choose([b"", b"0", b"-7", b"007", b"+1", b" 1", b"-0", b"a\r\n\0", b"x" * 5000, 2**63 - 1, -(2**63)])
    index = choose([0, 1, 3, -1, -2, -9000, 4500, 9000, "x"])
    amount = choose([1, -1, 5, 2**63 - 1, "1.5"])
    expiry = choose([("EX", 1000), ("px", 2_000_000), ("EXAT", int(time.time()) + 3000), ("PXAT", 1), ("EX", 0)])
    set_options = [choose([(), ("NX",), ("xx",)]), choose([(), ("GET",)]), choose([(), (), expiry, ("KEEPTTL",)])]
    generator.shuffle(set_options)
    return choose(
        [
            *[("SET", key, value, *sum(set_options, ()))] * 5,
            ("SET", key, value, *choose([("NX", "XX"), ("EX",), ("EX", 1000, "KEEPTTL"), ("other",)])),
            (choose(["SETNX", "GETSET", "APPEND"]), key, value),
            choose([("SETEX", key, 1000, value), ("PSETEX", key, 2_000_000, value), ("SETEX", key, -1, value)]),
            (choose(["GET", "get", "STRLEN", "TYPE", "TTL", "TTL", "INCR", "DECR"]), key),
            (choose(["DEL", "UNLINK", "GETDEL", "PERSIST"]), key),
            (choose(["INCRBY", "DECRBY"]), key, amount),
            (choose(["MGET", "EXISTS"]), *generator.choices(keys, k=3)),
            ("GETRANGE", key, index, choose([0, 2, -1, -3, -8000, 4999, 9000])),
            ("GETEX", key, *choose([(), ("PERSIST",), ("EX", 4000), ("PXAT", 1)])),
            ("EXPIRE", key, choose([5000, 0, -1]), *choose([(), ("NX",), ("XX",)])),
            choose([("PEXPIRE", key, 500_000, "GT"), ("EXPIRE", key, 9000, "LT", "XX"), ("EXPIREAT", key, 1, "LT")]),
            choose([("PING",), ("PING", value), ("ECHO", value), ("GET",), ("INCR", key, 1)]),
        ]
    )


def normalize_reply(reply, is_ttl=False):
    if isinstance(reply, ErrorReply):
        return "-" + reply.split()[0]
    return round(reply, -3) if is_ttl and isinstance(reply, int) and reply > 0 else reply


def run_normalized_pipeline(connection, commands, is_transaction):
    if not is_transaction:
        replies = connection.run_pipeline(*commands)
    elif not isinstance(replies := connection.run_pipeline(["MULTI"], *commands, ["EXEC"])[-1], list):
        return normalize_reply(replies)
    return [normalize_reply(reply, command[0] == "TTL") for command, reply in zip(commands, replies, strict=True)]


@pytest.mark.parametrize("protocol", [2, 3])
def test_random_commands_give_the_replies_of_redis(connection, redis_connection, key, protocol):
    generator = random.Random(protocol)
    keys = [f"{key}/{index}" for index in range(3)]
    for client in (connection, redis_connection):
        client.run_request("HELLO", protocol)
    for _ in range(700):
        generator.shuffle(keys)
        is_transaction = generator.random() < 0.4
        commands = [generate_command(generator, keys[:1] if is_transaction else keys) for _ in range(3)]
        # Within a transaction, Redis 7.0 keeps a key that SET gave an expiry in the past.
        is_transaction = is_transaction and not any("PXAT" in command for command in commands)
        commands += generator.choice([[], [("GET", keys[0]), ("TTL", keys[0])]])
        expected_replies = run_normalized_pipeline(redis_connection, commands, is_transaction)
        assert run_normalized_pipeline(connection, commands, is_transaction) == expected_replies, commands


def test_null_replies_follow_the_protocol_version(connection, key):
    for protocol, expected_lines in [(2, [b"$-1\r\n", b"*-1\r\n"]), (3, [b"_\r\n", b"_\r\n"])]:
        connection.run_request("HELLO", protocol)
        connection.socket.sendall(encode_request("GET", key) + encode_request("COBLOB.GET", key))
        assert [connection.file.readline() for _ in range(2)] == expected_lines


def test_versions_are_those_of_the_native_client(shared_cluster, connection, key):
    client = shared_cluster.connect(1)
    version = connection.run_request("COBLOB.SET", key, "first", "NX")
    assert client.get(key).version == int(version)
    assert connection.run_request("COBLOB.SET", key, "other", "NX") is None
    next_version = client.put(key, b"second")
    assert connection.run_request("COBLOB.GET", key) == [b"second", b"%d" % next_version]
    assert connection.run_request("COBLOB.SET", key, "other", "IFVERSION", version) is None
    assert connection.run_request("COBLOB.DEL", key, "IFVERSION", version) is None
    assert "unsigned" in connection.run_request("COBLOB.SET", key, "other", "IFVERSION", -1)
    assert "persistence" in connection.run_request("COBLOB.SET", key, "other", "DURABLE")
    version = connection.run_request("COBLOB.SET", key, "third", "IFVERSION", next_version, "EX", 100)
    assert bytes(client.get(key)) == b"third"
    assert 90_000 < connection.run_request("PTTL", key) <= 100_000
    assert int(connection.run_request("COBLOB.DEL", key, "IFVERSION", version)) > int(version)
    assert client.get_many([key]) == [None]


def test_conditions_on_values(connection, key):
    replies = connection.run_pipeline(
        ["SET", key, "a", "IFEQ", ""],
        ["DELIFEQ", key, ""],
        ["SET", key, "a"],
        ["SET", key, "b", "IFEQ", "other"],
        ["SET", key, "b", "IFEQ", "a"],
        ["DELIFEQ", key, "a"],
        ["DELEX", key, "IFEQ", "b"],
        ["GET", key],
    )
    assert replies == [None, 0, "OK", None, "OK", 0, 1, None]


def test_key_expires_although_increments_continue(connection, key):
    start = time.monotonic()
    assert connection.run_pipeline(["SET", key, 1], ["PEXPIRE", key, 300]) == ["OK", 1]
    wait_until(lambda: connection.run_request("INCR", key) == 1, "the counter to expire", interval=0)
    assert time.monotonic() - start >= 0.3
    assert connection.run_request("PTTL", key) == -1


def test_increments_through_two_gateways_are_atomic(shared_cluster, gateway, start_gateway, key):
    gateways = [gateway, start_gateway(shared_cluster.get_socket(1))]

    def run_increments(index):
        with gateways[index % 2].connect() as connection:
            return [connection.run_request("INCR", key) for _ in range(40)]

    with ThreadPoolExecutor(8) as executor:
        results = [number for numbers in executor.map(run_increments, range(8)) for number in numbers]
    assert sorted(results) == list(range(1, 321))


def test_mget_and_read_transactions_are_snapshots(gateway, shared_cluster, connection, key):
    keys = [f"{key}/{index}" for index in range(2)]
    client = shared_cluster.connect(1)
    filler_keys = [f"{key}/filler"] * 500  # They lengthen the time between the two reads.

    def write_in_order():
        for number in range(150):
            for name in keys:
                client.put(name, b"%d" % number)
            time.sleep(0.002)

    with ThreadPoolExecutor(1) as executor:
        writes = executor.submit(write_in_order)
        while not writes.done():
            first, *_, second = connection.run_request("MGET", keys[0], *filler_keys, keys[1])
            assert int(first or -1) - int(second or -1) in (0, 1)
            first, second = connection.run_pipeline(["MULTI"], *(["GET", name] for name in keys), ["EXEC"])[-1]
            assert int(first or -1) - int(second or -1) in (0, 1)
        writes.result()


def test_watch_detects_a_write_of_another_client(shared_cluster, connection, key):
    client = shared_cluster.connect(1)
    transaction = [["MULTI"], ["SET", key, "mine"], ["EXEC"]]
    for _ in ("absent", "rewritten with the same value"):
        assert connection.run_request("WATCH", key) == "OK"
        client.put(key, b"other")
        assert connection.run_pipeline(*transaction, ["GET", key])[-2:] == [None, b"other"]
    assert connection.run_pipeline(["WATCH", key], *transaction, ["GET", key])[-2:] == [["OK"], b"mine"]


@pytest.mark.parametrize(
    "requests",
    [
        ["MULTI", "SET {0} 1", "SET {1} 1"],
        ["MULTI", "SET {0} 1", "GET {1}"],
        ["WATCH {1}", "MULTI", "SET {0} 1"],
        ["WATCH " + "k" * 2000, "MULTI", "SET {0} 1"],
        ["MULTI", "SET {0} 1", "LPUSH {0} 1"],
        ["MULTI", "COBLOB.SET {0} 1"],
    ],
    ids=range(6),
)
def test_refused_transaction_has_no_effect(connection, key, requests):
    keys = [f"{key}/0", f"{key}/1"]
    replies = connection.run_pipeline(*(request.format(*keys).split() for request in requests), ["EXEC"])
    assert any(reply.startswith("ERR") for reply in replies)
    assert replies[-1].startswith("EXECABORT")
    assert connection.run_request("MGET", *keys) == [None, None]


@pytest.mark.parametrize(
    ("request_text", "expected_reason"),
    [
        ("MSET {0} 2 b 2", "only one key atomically"),
        ("DEL {0} b", "only one key atomically"),
        ("CLIENT TRACKING ON", "could be stale"),
        ("KEYS *", "use SCAN"),
        ("flushall", "use SCAN and DEL"),
        ("EVAL script 0", "no scripts"),
        ("HSET {0} a b", "only strings"),
        ("SUBSCRIBE a", "no message channels"),
        ("CLUSTER SLOTS", "standalone"),
        ("HELLO 4", "NOPROTO"),
        ("AUTH secret", "no --password-file"),
        ("EXPIRE {0} 9223372036854775807", "within 100 years"),
        ("SCAN 12345", "invalid cursor"),
        ("NO\0SUCH", "unknown command 'NO\\x00SUCH'"),
    ],
)
def test_refusal_says_why(connection, key, request_text, expected_reason):
    _, reply, value = connection.run_pipeline(["SET", key, 1], request_text.format(key).split(), ["GET", key])
    assert isinstance(reply, ErrorReply)
    assert expected_reason in reply
    assert value == b"1"


def test_commands_after_a_refused_select_do_not_run(gateway, connection, key):
    with gateway.connect() as other_connection:
        other_connection.socket.sendall(encode_request("SELECT", 1) + encode_request("SET", key, 1))
        assert "only database 0" in other_connection.read_reply()
        assert other_connection.is_closed_by_server()
    assert connection.run_request("GET", key) is None


def test_scan_continues_on_another_connection(gateway, connection, key):
    keys = [f"{key}/*{index:02}".encode() for index in range(25)]
    connection.run_pipeline(*(["SET", name, ""] for name in [*keys, f"{key}/other"]))
    for pattern, expected_keys in [("\\**", keys), ("[*]?[0-1]", keys[0:2] + keys[10:12] + keys[20:22])]:
        cursor, pages = None, []
        while cursor != b"0":
            with gateway.connect() as page_connection:
                cursor, page = page_connection.run_request("SCAN", cursor or 0, "MATCH", f"{key}/{pattern}", "COUNT", 7)
            pages.append(page)
        assert len(pages) >= 4
        assert [name for page in pages for name in page] == expected_keys


def test_read_only_gateway_refuses_writes(shared_cluster, start_gateway, connection, key):
    connection.run_request("SET", key, 1)
    with start_gateway(shared_cluster.get_socket(1), "--read-only").connect() as reader:
        for request in ["SET {} 2", "DEL {}", "INCR {}", "GETDEL {}", "GETEX {} EX 1", "EXPIRE {} 0", "COBLOB.DEL {}"]:
            assert reader.run_request(*request.format(key).split()).startswith("READONLY")
        assert reader.run_pipeline(["MULTI"], ["SET", key, 2], ["EXEC"])[-1].startswith("EXECABORT")
        assert reader.run_request("GET", key) == b"1"


def test_repeated_reads_do_not_reach_the_daemon(connection, key):
    def get_miss_count():
        return int(connection.run_request("INFO").split(b"coblob_cache_misses:")[1].split()[0])

    requests = [["GET", key], ["GET", f"{key}/absent"], ["MGET", key, f"{key}/absent"], ["STRLEN", key]]
    connection.run_request("SET", key, "value")

    def has_only_hits():
        miss_count = get_miss_count()
        connection.run_pipeline(*requests * 20)
        return get_miss_count() == miss_count

    wait_until(has_only_hits, "80 reads without a miss")


def test_watch_detects_a_key_that_is_created_and_deleted(shared_cluster, connection, key):
    transaction = [["MULTI"], ["SET", key, "mine"], ["EXEC"]]
    with coblob.connect(shared_cluster.get_socket(1)) as client:
        assert connection.run_request("WATCH", key) == "OK"
        client.put(key, b"other")
        client.delete(key)
        assert connection.run_pipeline(*transaction, ["GET", key])[-2:] == [None, None]

        assert connection.run_request("WATCH", key) == "OK"
        for index in range(3000):
            client.put_async(f"{key}/{index}", b"")
        client.flush()
        client.delete_prefix(f"{key}/")
        assert connection.run_pipeline(*transaction)[-1] == ["OK"]


@pytest.mark.parametrize(
    ("request_bytes", "is_aborted"),
    [
        (encode_request("WATCH", *["key"] * 100_000), True),
        (b'watch "key"\r\n', True),
        (b'GET "key"\r\n', False),
        (encode_request("MGET", *["key"] * 100_000), False),
    ],
    ids=["long", "quoted", "other command", "other long command"],
)
def test_refused_watch_aborts_the_next_transaction(connection, key, request_bytes, is_aborted):
    connection.socket.sendall(request_bytes)
    assert connection.read_reply().startswith("ERR")
    assert connection.run_pipeline(["MULTI"], ["SET", key, 1], ["EXEC"], ["EXISTS", key])[-1] == (not is_aborted)


@pytest.mark.parametrize("options", [["NX", "LT"], ["NX", "XX"], ["GT", "NX"], ["GT", "LT"]])
def test_expire_refuses_conflicting_options(connection, key, options):
    _, reply, ttl = connection.run_pipeline(["SET", key, 1], ["EXPIRE", key, 0, *options], ["TTL", key])
    assert "not compatible" in reply and ttl == -1
