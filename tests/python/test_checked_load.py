"""The checks of support.load detect planted faults."""

import pytest

import coblob
from support.load import CheckedLoad, KeyHistory


class FakeView(bytes):
    version = 0


class FakeClient:
    """Stores one key and returns the version at read_index."""

    def __init__(self):
        self.views = []
        self.read_index = -1
        self.put_error = None

    def put(self, _key, value):
        self.views.append(FakeView(value))
        self.views[-1].version = len(self.views)
        if self.put_error:
            raise self.put_error
        return len(self.views)

    def get(self, key, **_options):
        if not self.views:
            raise coblob.NotFoundError("not_found", key)
        return self.views[self.read_index]


@pytest.fixture
def fake_client():
    return FakeClient()


@pytest.fixture
def history(fake_client):
    history = KeyHistory("key", 24)
    history.write(fake_client)
    history.write(fake_client)
    assert history.read(fake_client) == 2
    return history


def test_detects_stale_value(history, fake_client):
    fake_client.read_index = 0
    with pytest.raises(AssertionError, match="stale"):
        history.read(fake_client)


def test_detects_regression(history, fake_client):
    with pytest.raises(AssertionError, match="regressed"):
        history.read(fake_client, previous_version=3)


def test_detects_lost_value(history, fake_client):
    fake_client.views.clear()
    with pytest.raises(AssertionError, match="lost"):
        history.read(fake_client)


def test_detects_torn_value(history, fake_client):
    fake_client.put("key", fake_client.views[0][:12] + fake_client.views[1][12:])
    with pytest.raises(AssertionError, match="corrupt"):
        history.read(fake_client)


def test_detects_refused_write_that_took_effect(history, fake_client):
    fake_client.put_error = coblob.UnavailableError("planted")
    with pytest.raises(coblob.UnavailableError):
        history.write(fake_client)
    with pytest.raises(AssertionError, match="refused"):
        history.read(fake_client)


def test_load_reports_violation_of_its_threads(start_cluster):
    cluster = start_cluster(node_count=3)
    clients = [cluster.connect(index) for index in range(3)]
    with CheckedLoad(clients) as load:
        load.wait_for_writes()
    with pytest.raises(AssertionError, match="lost"), CheckedLoad(clients) as load:
        for _ in range(100):
            clients[0].delete_prefix("load/")
            load.wait_for_writes(1)
