import time


def wait_until(get_result, description, timeout=30.0, interval=0.05):
    """Call get_result until it returns a true value, and return that value."""
    deadline = time.monotonic() + timeout
    while not (result := get_result()):
        assert time.monotonic() < deadline, f"timeout of {timeout} s expired while waiting for: {description}"
        time.sleep(interval)
    return result
