import uuid

import pytest

import coblob


@pytest.fixture
def client(shared_cluster):
    with coblob.connect(shared_cluster.get_socket(0)) as client:
        yield client


@pytest.fixture
def remote_client(shared_cluster):
    """A client of another node than that of the client fixture."""
    with coblob.connect(shared_cluster.get_socket(1)) as client:
        yield client


@pytest.fixture
def key(remote_client):
    """A unique key. All keys that have it as a prefix are deleted after the test."""
    prefix = f"test/{uuid.uuid4().hex}/"
    yield prefix
    remote_client.delete_prefix(prefix)
