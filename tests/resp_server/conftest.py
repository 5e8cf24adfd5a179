import contextlib
import itertools
import uuid

import pytest

from support.gateway import Gateway


@pytest.fixture
def start_gateway(tmp_path):
    """A function that takes a node's socket and options, and returns a Gateway that runs until the test ends."""
    log_paths = (tmp_path / f"gateway{index}.log" for index in itertools.count())
    with contextlib.ExitStack() as stack:
        yield lambda node_socket, *options: stack.enter_context(Gateway(node_socket, next(log_paths), *options))


@pytest.fixture(scope="module")
def gateway(shared_cluster, tmp_path_factory):
    with Gateway(shared_cluster.get_socket(0), tmp_path_factory.mktemp("gateway") / "gateway.log") as process:
        yield process


@pytest.fixture
def connection(gateway):
    with gateway.connect() as resp_connection:
        yield resp_connection


@pytest.fixture
def key():
    return f"resp/{uuid.uuid4().hex}"
