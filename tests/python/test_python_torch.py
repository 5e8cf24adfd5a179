import asyncio
import io
import json
import sys
import warnings

import numpy as np
import pytest

import coblob
from client_state import wait_until_cached
from coblob.numpy import get_arrays, put_array, put_arrays
from support.commands import SOURCE_DIRECTORY, run_command

torch = pytest.importorskip("torch", reason="requires the extra `torch`, which scripts/test installs")

from coblob.torch import get_tensor, get_tensors  # noqa: E402

DTYPE_NAMES = [
    *["bool", "int8", "int16", "int32", "int64", "uint8", "uint16", "uint32", "uint64", "complex64"],
    *["float16", "float32", "float64", "bfloat16"],
    *["float8_e4m3fn", "float8_e4m3fnuz", "float8_e5m2", "float8_e5m2fnuz", "float8_e8m0fnu"],
]


def describe_tensor(tensor):
    return tensor.dtype, tensor.shape, tensor.to(torch.complex128).tolist()


def make_file(header, data):
    text = json.dumps(header).encode()
    text += b" " * (len(text) % 2 == 0)  # Misaligns the data.
    return len(text).to_bytes(8, "little") + text + data


@pytest.mark.parametrize("dtype_name", DTYPE_NAMES)
def test_tensors_keep_their_dtype_shape_and_elements(client, key, dtype_name):
    if not hasattr(torch, dtype_name):
        pytest.skip(f"PyTorch {torch.__version__} has no dtype {dtype_name}")
    matrix = (2 ** torch.arange(6)).reshape(2, 3).to(getattr(torch, dtype_name))
    expected = {
        "matrix": matrix,
        "transposed": matrix.T,
        "strided": matrix[:, ::2],
        "scalar": matrix[1, 1],
        "empty": matrix[:0],
    }
    put_arrays(client, key, expected)
    tensors = get_tensors(client, key)
    assert list(tensors) == list(expected)
    for name, tensor in expected.items():
        put_array(client, key, tensor)
        assert describe_tensor(tensors[name]) == describe_tensor(get_tensor(client, key)) == describe_tensor(tensor)


@pytest.mark.parametrize("should_assign", [False, True])
def test_model_loads_and_trains(client, key, should_assign):
    source, model = (torch.nn.Sequential(torch.nn.Linear(3, 5), torch.nn.BatchNorm1d(5)).bfloat16() for _ in range(2))
    put_arrays(client, key, source.state_dict(keep_vars=True))
    model.load_state_dict(asyncio.run(get_tensors(coblob.asyncio.Client(client), key)), assign=should_assign)
    inputs = torch.rand(4, 3).bfloat16()
    assert torch.equal(model(inputs), source(inputs))
    model(inputs).sum().backward()
    assert all(parameter.grad is not None for parameter in model.parameters())


@pytest.mark.parametrize("length", [3, 2_000_000])
def test_write_to_a_tensor_changes_only_that_tensor(client, key, length):
    put_arrays(client, key + "set", {"a": torch.ones(length), "b": torch.ones(length)})
    put_array(client, key + "single", torch.ones(length))
    for name in ("set", "single"):
        wait_until_cached(client, key + name)
    tensors = get_tensors(client, key + "set")
    assert tensors["a"].mul_(2).sum() == get_tensor(client, key + "single").mul_(2).sum() == 2 * length
    for tensor in (tensors["b"], get_tensors(client, key + "set")["a"], get_tensor(client, key + "single")):
        assert tensor.sum() == length


def test_resize_grows_only_its_own_tensor(client, key):
    put_arrays(client, key + "set", {"a": torch.ones(4), "b": torch.ones(4)})
    put_array(client, key + "single", torch.ones(4))
    tensors = get_tensors(client, key + "set")
    for tensor in (tensors["a"], get_tensor(client, key + "single")):
        tensor.resize_(8)[4:] = 2
        assert tensor.tolist() == [1] * 4 + [2] * 4
    assert tensors["b"].tolist() == [1] * 4


@pytest.mark.parametrize("array", [np.arange(6.0).reshape(2, 3).T, np.arange(6, dtype=">i4")])
def test_array_in_another_element_or_byte_order_is_converted(client, key, array):
    file = io.BytesIO()
    np.save(file, array)
    client.put(key, file.getvalue())
    assert get_tensor(client, key).tolist() == array.tolist()


def test_misaligned_array_of_another_writer_is_aligned(client, key):
    client.put(key, make_file({"a": {"dtype": "F64", "shape": [1], "data_offsets": [0, 8]}}, np.float64(1.5).tobytes()))
    tensor = get_tensors(client, key)["a"]
    assert (tensor.tolist(), tensor.data_ptr() % 8) == ([1.5], 0)


def test_each_refusal_names_its_entry(client, key):
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")  # PyTorch deprecates its quantized dtypes.
        quantized = torch.quantize_per_tensor(torch.ones(2), 0.1, 0, torch.qint8)
    values = [
        quantized,
        (quantized, None),
        torch.qint8,
        torch.ones(2).to_sparse(),
        torch.ones(2, device="meta"),
        [[1], []],
    ]
    for value in values:
        with pytest.raises((TypeError, ValueError), match="'refused'"):
            put_arrays(client, key, {"valid": torch.ones(1), "refused": value})

    client.put(key, make_file({"packed": {"dtype": "F4", "shape": [2], "data_offsets": [0, 1]}}, b"x"))
    for get_set in (get_tensors, get_arrays):
        with pytest.raises(TypeError, match=r"'packed'.*F4"):
            get_set(client, key)["packed"]


def test_benchmark_runs(shared_cluster):
    arguments = [SOURCE_DIRECTORY / "python/benchmarks/time_tensors.py", "--rounds=1", "--models=2x4"]
    output = run_command(sys.executable, *arguments, env=shared_cluster.make_environment(0), text=True).stdout
    assert "load_state_dict" in output
