from support.known_issues import check_promise, expect_failure


@expect_failure("the export cannot tell a lost head from a deletion in progress")
def test_export_beside_other_blobs_keeps_the_backup_of_a_dataset_without_its_head(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3)
    client = cluster.connect(timeout=60)
    client.put("note", b"text")
    with client.open_dataset("market").begin_transaction() as transaction:
        transaction.put("curve", b"0.01")
    path = tmp_path / "backup.tar"
    cluster.run_cli(0, "export", "-o", path)
    contents = path.read_bytes()
    client.delete("market/.dataset/head")
    result = cluster.run_cli(0, "export", "-o", path, check=False)
    assert b"no head" in result.stderr
    check_promise(path.read_bytes() == contents, "the export replaced the only whole copy")
