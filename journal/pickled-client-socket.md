# A pickled client connected to another cluster

A model tester changed `COBLOB_SOCKET`, or the working directory, and then passed a client to a pool. The pickle had the
argument of `connect`, which the copy resolved again. It now has the absolute path of the original's connection. The asyncio
client, which could not be pickled, pickles its blocking client.

Test: `test_pickled_client_keeps_its_socket` in `tests/python/test_python_arguments.py`.
