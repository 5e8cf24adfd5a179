from support.known_issues import check_promise, expect_failure


@expect_failure("a new subscription prefetches only the values of the current generation")
def test_values_uploaded_before_the_subscription_are_hits(cluster):
    keys = [f"curve{index}" for index in range(20)]
    client = cluster.connect(1, timeout=60)
    publisher = cluster.connect(0, timeout=60).open_dataset("late-subscription")
    publisher.begin_transaction().commit()
    with publisher.begin_transaction() as transaction:
        for key in keys:
            transaction.put(key, b"0.04")
        transaction.upload_values()
        subscriber = client.open_dataset("late-subscription", subscribe=True)
        subscriber.get_snapshot()
    snapshot = subscriber.get_snapshot()
    start_count = client.miss_count
    assert snapshot.get_many(keys) == [b"0.04"] * len(keys)
    miss_count = client.miss_count - start_count
    check_promise(miss_count == 0, f"{miss_count} of {len(keys)} reads were misses")
