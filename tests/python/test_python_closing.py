"""However a client, its event loop or its process ends, an asynchronous write completes or is reported."""

import asyncio
import re
import sys

import pytest

import coblob
from support.commands import run_command

WRITE_COUNT = 2000
OVERSIZED_BYTE_COUNT = 32 << 20
SCRIPT_PREAMBLE = f"""
import asyncio, atexit, contextlib, ctypes, multiprocessing, signal, sys, threading, time, weakref
from concurrent.futures import ThreadPoolExecutor
last_exit_handlers = []
atexit.register(lambda: [handler() for handler in last_exit_handlers])
import coblob

def start_writes(client):
    for index in range({WRITE_COUNT}):
        client.put_async(str(index), b"value", timeout=60)
    client.put_async("failing", bytes({OVERSIZED_BYTE_COUNT}), timeout=60)
    return client

def start_writes_and_leak_client():
    client = start_writes(coblob.connect())
    threading.Thread(target=lambda client: threading.Event().wait(), args=[client], daemon=True).start()

def leak_client():
    client = coblob.connect()
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(client))
    return client

def start_late_thread(has_early_write):
    client = leak_client()
    if has_early_write:
        client.put_async("0", b"value")
    threading.Thread(target=lambda: (threading.main_thread().join(), start_writes(client))).start()

def start_writes_with_idle_executor():
    global executor
    executor = ThreadPoolExecutor()
    start_writes(executor.submit(leak_client).result())

def join_other_threads():
    threading.main_thread().join()
    for thread in set(threading.enumerate()) - {{threading.current_thread()}}:
        thread.join()

def start_writes_and_joining_thread():
    signal.alarm(70)  # Ends a deadlocked child.
    start_writes(leak_client())
    threading.Thread(target=join_other_threads).start()

def finalize_client_in_daemon_thread():
    clients = [start_writes(coblob.connect())]
    reference = weakref.ref(clients[0])
    threading.Thread(target=clients.clear, daemon=True).start()
    while reference() is not None:
        time.sleep(0.001)

class SlowStream:
    def __init__(self):
        self.write_start = threading.Event()

    def write(self, text):
        self.write_start.set()
        time.sleep(0.3)
        return sys.__stderr__.write(text)

    def flush(self):
        pass

def print_failure_in_daemon_thread():
    sys.stderr = SlowStream()
    finalize_client_in_daemon_thread()
    sys.stderr.write_start.wait()

def exit_while_daemon_thread_raises(call):
    has_raised = threading.Event()

    def run_call():
        try:
            call(start_writes(coblob.connect(timeout=60)))
        finally:
            has_raised.set()
            threading.Event().wait()  # The exit ends the thread before it prints the traceback.

    threading.Thread(target=run_call, daemon=True).start()
    has_raised.wait()

def flush_in_loop(client):
    asyncio.run(coblob.asyncio.Client(client).flush())

def flush_in_daemon_thread_after_late_write():
    client = leak_client()

    def run_flushes():
        try:
            while True:
                client.flush()
                time.sleep(0.001)
        finally:
            threading.Event().wait()

    threading.Thread(target=run_flushes, daemon=True).start()
    last_exit_handlers.append(lambda: start_writes(client))

def run_child(start_method, target, *arguments):
    if __name__ == "__main__":
        child = multiprocessing.get_context(start_method).Process(target=target, args=arguments)
        child.start()
        child.join()

def start_writes_of_global_client():
    start_writes(client)

async def start_writes_in_loop():
    start_writes(coblob.asyncio.Client(leak_client()))

class WritingFinalizer:
    def __init__(self):
        self.client, self.start_writes = leak_client(), start_writes

    def __del__(self):
        self.start_writes(self.client)

async def start_asyncio_writes():
    return start_writes(await coblob.asyncio.connect())

async def raise_in_asyncio_block():
    with contextlib.suppress(ZeroDivisionError):
        async with await start_asyncio_writes():
            1 / 0
"""
RAISING_ENDINGS = {
    "close": "start_writes(coblob.connect()).close()",
    "asyncio_close_in_another_loop": "asyncio.run(asyncio.run(start_asyncio_writes()).close())",
}
PRINTING_ENDINGS = {
    "finalizer": "start_writes(coblob.connect())",
    "exception_in_block": "with contextlib.suppress(ZeroDivisionError), start_writes(coblob.connect()): 1 / 0",
    "exit": "start_writes_and_leak_client()",
    "exit_during_finalizer": "finalize_client_in_daemon_thread()",
    "exit_during_report": "print_failure_in_daemon_thread()",
    "flush_in_daemon_thread": "exit_while_daemon_thread_raises(coblob.Client.flush)",
    "close_in_daemon_thread": "exit_while_daemon_thread_raises(coblob.Client.close)",
    "asyncio_flush_in_daemon_thread": "exit_while_daemon_thread_raises(flush_in_loop)",
    "flush_in_daemon_thread_of_child": "run_child('fork', exit_while_daemon_thread_raises, coblob.Client.flush)",
    "flush_in_daemon_thread_after_late_write": "flush_in_daemon_thread_after_late_write()",
    "exit_handler": "atexit.register(start_writes_and_leak_client)",
    "child_exit": "multiprocessing.get_context('fork').Process(target=start_writes_and_leak_client).start()",
    "last_exit_handler": "last_exit_handlers.append(lambda: start_writes(leak_client()))",
    "asyncio_last_exit_handler": "last_exit_handlers.append(lambda: asyncio.run(start_writes_in_loop()))",
    "interpreter_finalization": "finalizer = WritingFinalizer()",
    "late_thread_in_child": "run_child('fork', start_late_thread, True)",
    "first_write_in_late_thread_in_child": "run_child('forkserver', start_late_thread, False)",
    "child_of_executor_thread": "asyncio.run(asyncio.to_thread(run_child, 'fork', start_writes_with_idle_executor))",
    "joining_thread_in_child": "run_child('fork', start_writes_and_joining_thread)",
    "write_during_import_in_child": (
        "client = leak_client(); client.put_async('0', b'value');run_child('forkserver', start_writes_of_global_client)"
    ),
    "asyncio_exit": "client = asyncio.run(start_asyncio_writes())",
    "asyncio_exception_in_block": "asyncio.run(raise_in_asyncio_block())",
}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=3, memory="32MiB")


@pytest.fixture
def client(cluster):
    return cluster.connect(timeout=60)


@pytest.mark.parametrize("ending", RAISING_ENDINGS | PRINTING_ENDINGS)
def test_writes_complete_and_their_failure_is_reported_once(cluster, client, ending, tmp_path):
    script = tmp_path / "script.py"
    script.write_text(SCRIPT_PREAMBLE + (RAISING_ENDINGS | PRINTING_ENDINGS)[ending])
    environment = cluster.make_environment(2)
    result = run_command(sys.executable, script, env=environment, check=False, text=True, timeout=90)
    assert len(client.list()) == WRITE_COUNT
    assert result.stderr.count("(key 'failing')") == 1
    assert result.returncode == (ending in RAISING_ENDINGS)


@pytest.mark.parametrize(
    "ending",
    ["atexit.register(start_writes)", "multiprocessing.get_context('fork').Process(target=start_thread).start()"],
)
def test_exit_handler_that_imports_the_package(cluster, client, ending):
    script = f"""
import atexit, ctypes, multiprocessing, threading

def start_thread():
    threading.Thread(target=lambda: (threading.main_thread().join(), start_writes())).start()

def start_writes():
    import coblob
    client = coblob.connect(timeout=60)
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(client))
    for index in range({WRITE_COUNT}):
        client.put_async(str(index), b"value")
    client.put_async("failing", bytes({OVERSIZED_BYTE_COUNT}))

{ending}
"""
    result = run_command(sys.executable, "-c", script, env=cluster.make_environment(2), text=True, timeout=90)
    assert result.stderr.count("(key 'failing')") == 1
    assert len(client.list()) == WRITE_COUNT


@pytest.mark.parametrize("call", ["start_write(client).result()", "asyncio.run(await_write())"])
def test_exit_prints_only_the_failure_that_a_daemon_thread_has_not_handled(cluster, call):
    script = f"""
import asyncio, os, sys, threading, coblob

client, barrier, errors = coblob.connect(timeout=60), threading.Barrier(3), []

def start_write(client):
    return client.put_async(threading.current_thread().name, bytes({OVERSIZED_BYTE_COUNT}))

async def await_write():
    await start_write(coblob.asyncio.Client(client))

def wait_forever():
    barrier.wait()
    threading.Event().wait()

def run_write(handle_error, finish):
    try:
        {call}
    except coblob.OutOfMemoryError as error:
        handle_error(error)
    finish()

def start_thread(name, *arguments):
    thread = threading.Thread(target=run_write, name=name, args=arguments, daemon=True)
    thread.start()
    return thread

start_thread("ended", errors.append, list).join()
run_write(errors.append, list)
start_thread("handled", str, wait_forever)
start_thread("unhandled", lambda error: wait_forever(), list)
barrier.wait()
if os.fork() == 0:
    sys.exit()
os.wait()
"""
    result = run_command(sys.executable, "-c", script, env=cluster.make_environment(2), text=True, timeout=90)
    assert re.findall(r"\(key '(\w+)'\)", result.stderr) == ["unhandled"]


def test_traceback_of_a_daemon_thread_does_not_lock_standard_error(cluster):
    script = f"""
import sys, threading, coblob
client = coblob.connect(timeout=60)
client.put_async("failing", bytes({OVERSIZED_BYTE_COUNT}))
sys.stderr.write = None  # The exit aborts if it ends a thread within this method.
thread = threading.Thread(target=client.flush, name="flusher", daemon=True)
thread.start()
thread.join()
"""
    result = run_command(sys.executable, "-c", script, env=cluster.make_environment(2), text=True, timeout=90)
    assert result.stderr.startswith("Exception in thread flusher:\nTraceback")
    assert result.stderr.endswith("(key 'failing')\n")


def test_close_raises_only_a_failure_that_was_not_retrieved(client):
    writes = [client.put_async(f"key{index}", bytes(OVERSIZED_BYTE_COUNT)) for index in range(3)]
    client.delete_async("absent")
    for write in writes[::2]:
        with pytest.raises(coblob.OutOfMemoryError):
            write.result()
    with pytest.raises(coblob.OutOfMemoryError, match="key1"):
        client.close()
    client.close()


def test_asyncio_close_ignores_failures_that_were_awaited(client):
    async def run_writes():
        async_client = coblob.asyncio.Client(client)
        writes = [async_client.put_async(f"key{index}", bytes(OVERSIZED_BYTE_COUNT)) for index in range(3)]
        with pytest.raises(coblob.OutOfMemoryError):
            await writes[0]
        await asyncio.wait(writes)
        with pytest.raises(coblob.OutOfMemoryError):
            await writes[1]
        with pytest.raises(coblob.OutOfMemoryError, match="key2"):
            await async_client.close()

    asyncio.run(run_writes())


def test_timeout_of_close_ends_the_writes(cluster):
    client, async_client = cluster.connect(timeout=3600), coblob.asyncio.Client(cluster.connect(timeout=3600))
    cluster.pause_nodes(0)
    client.put_async("key", b"value")
    with pytest.raises(coblob.OutcomeUnknownError, match="closed"):
        client.close(timeout=0.01)

    async def write_and_close():
        async_client.put_async("key", b"value")
        await async_client.close(timeout=0.01)

    with pytest.raises(coblob.OutcomeUnknownError, match="closed"):
        asyncio.run(write_and_close())
