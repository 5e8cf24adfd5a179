import contextlib

import numpy as np
import pytest

from coblob.numpy import put_array

pytest.importorskip("torch", reason="requires the extra `torch`, which scripts/test installs")

from coblob.torch import get_tensor


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PyTorch sets the shape before it resizes the storage")
def test_shape_fits_the_storage_after_a_failed_resize(shared_cluster):
    client = shared_cluster.connect()
    put_array(client, "known-issues/tensor", np.zeros(4))
    tensor = get_tensor(client, "known-issues/tensor")
    with contextlib.suppress(RuntimeError):
        tensor.resize_(8)
    size, storage_size = tensor.nbytes, tensor.untyped_storage().nbytes()
    assert size <= storage_size
