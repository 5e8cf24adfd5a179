from support.known_issues import check_promise, expect_failure

YEAR_SECONDS = 365 * 86_400


@expect_failure("deadlines are limited to a quarter of the clock's range")
def test_time_to_live_of_99_years_is_kept(start_cluster):
    client = start_cluster(node_count=3).connect(timeout=60)
    client.put("key", b"value", ttl=99 * YEAR_SECONDS)
    ttl = client.stat("key").ttl
    check_promise(ttl > 98 * YEAR_SECONDS, ttl)
