from support.polling import wait_until


def is_cached(client, key):
    """Read key and return whether shared memory answered."""
    miss_count = client.miss_count
    client.get(key)
    return client.miss_count == miss_count


def wait_until_cached(client, key):
    wait_until(lambda: is_cached(client, key), f"a cached read of {key}")


def get_pin_count(client):
    """Return the number of pins of all workers on the node of client."""
    return sum(worker["pin_count"] for worker in client.run_admin_command("status")["workers"])
