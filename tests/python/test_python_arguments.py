"""The conversion of an argument depends on neither its unit nor the state of the process."""

import asyncio
import datetime
import os
import pickle
import sys
import types

import numpy as np
import pandas as pd
import pytest

import coblob
from coblob.numpy import get_array, get_arrays, put_array, put_arrays


@pytest.mark.both_clients
@pytest.mark.parametrize("parameter", ["ttl", "timeout"])
@pytest.mark.parametrize(
    "duration", [np.timedelta64(3, "M"), np.timedelta64(60, "ns"), np.array(60, "m8[ns]"), np.datetime64(60, "ns")]
)
def test_numpy_time_is_not_taken_as_seconds(client, key, parameter, duration):
    with pytest.raises(TypeError, match=r"datetime\.timedelta"):
        client.put(key, b"value", **{parameter: duration})
    assert client.list(key) == []


@pytest.mark.parametrize("ttl", [np.int64(3600), np.float32(3600), pd.Timedelta(hours=1)])
def test_other_duration_types(client, key, ttl):
    client.put(key, b"value", ttl=ttl)
    assert 3000 < client.stat(key).ttl <= 3600


class TimedeltaWithZeroBaseFields(datetime.timedelta):
    """Like a Timedelta of pandas 2 with the unit s or ms."""

    def total_seconds(self):
        return 3600.0


@pytest.mark.parametrize("duration", [TimedeltaWithZeroBaseFields(), pd.Timedelta(hours=1).as_unit("s")])
def test_timedelta_subclass_is_not_taken_as_zero(client, key, duration):
    client.put(key, b"value", ttl=duration, timeout=duration)
    assert 3000 < client.stat(key).ttl <= 3600


def test_longest_timedelta(client, key):
    client.put(key, b"value", ttl=datetime.timedelta.max, timeout=datetime.timedelta.max)
    assert client.get(key) == b"value"


@pytest.mark.parametrize("is_relative", [False, True])
def test_pickled_client_keeps_its_socket(shared_cluster, monkeypatch, is_relative):
    directory, name = os.path.split(shared_cluster.get_socket(0))
    monkeypatch.chdir(directory)
    monkeypatch.setenv("COBLOB_SOCKET", str(shared_cluster.get_socket(0)))
    with coblob.connect(name if is_relative else None) as client:
        monkeypatch.chdir("/")
        monkeypatch.setenv("COBLOB_SOCKET", str(shared_cluster.get_socket(1)))
        expected = client.run_admin_command("status")["name"]
        assert pickle.loads(pickle.dumps(client)).run_admin_command("status")["name"] == expected
        async_copy = pickle.loads(pickle.dumps(coblob.asyncio.Client(client)))
        assert asyncio.run(async_copy.run_admin_command("status"))["name"] == expected


def test_read_while_another_thread_imports_numpy_ma(client, key, monkeypatch):
    put_arrays(client, key, {"rates": [1.5]})
    monkeypatch.setitem(sys.modules, "numpy.ma", types.ModuleType("numpy.ma"))
    assert get_arrays(client, key)["rates"].tolist() == [1.5]


def test_write_while_another_thread_imports_torch(client, key, monkeypatch):
    monkeypatch.setitem(sys.modules, "torch", types.ModuleType("torch"))
    put_array(client, key, [1.5])
    assert get_array(client, key).tolist() == [1.5]
