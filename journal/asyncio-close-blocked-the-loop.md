# The asyncio `close` blocked its event loop

A model tester found that `wait_for(client.close(), 1)` took 8 s, during which no task ran. `close` awaited the earlier
writes and then called the blocking `close`, which waited for a write that another task had started meanwhile.

Like the blocking one, it now refuses new asynchronous writes while it waits. A cancellation lifts that. Repeating the wait
until no write is left would never end beside a steady producer.

Test: `test_asyncio_close_refuses_writes_until_it_is_cancelled` in `tests/python/test_python_write_reports.py`.
