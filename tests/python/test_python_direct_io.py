import ctypes
import mmap
import os

import pytest

from support.commands import BINARY_DIRECTORY


@pytest.mark.parametrize("size", [4096, 1 << 16, 16 << 20])
def test_file_is_read_into_a_buffer_with_direct_io(client, remote_client, key, size):
    client.put(key, bytes(100_001))  # The buffer does not start the staging file.
    other_buffer, buffer = client.create_buffer(100), client.create_buffer(size)
    for created in [other_buffer, buffer]:
        assert ctypes.addressof(ctypes.c_char.from_buffer(created)) % mmap.PAGESIZE == 0
    value = os.urandom(size)
    # The directory for temporary files can be a tmpfs, which lacks O_DIRECT before Linux 6.6.
    descriptor = os.open(BINARY_DIRECTORY, os.O_RDWR | os.O_TMPFILE)
    try:
        os.write(descriptor, value)
        with open(os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY | os.O_DIRECT), "rb", buffering=0) as file:
            assert file.readinto(buffer) == size
    finally:
        os.close(descriptor)
    client.publish(key, buffer)
    assert remote_client.get(key) == value
