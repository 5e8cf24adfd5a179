import datetime
import io
import re
import tarfile

import pytest
import xxhash

from support.commands import SOURCE_DIRECTORY


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.2.0 did not record when it listed each blob")
def test_blob_that_was_listed_late_is_imported(start_cluster):
    # The golden archive has a blob with under one day to live at its listing. If the export took an hour to list it,
    # it is still alive one day after the time in the header.
    start_time = datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=1)
    output, checksum = io.BytesIO(), 0
    with (
        tarfile.open(SOURCE_DIRECTORY / "tests/cli/format_1.tar") as source,
        tarfile.open(fileobj=output, mode="w") as tar,
    ):
        for member in source:
            contents = source.extractfile(member).read()
            if member.name.endswith(".tsv"):
                contents = contents.rpartition(b"checksum\t")[0]
                contents = re.sub(rb"\ntime\t.*", f"\ntime\t{start_time:%FT%TZ}".encode(), contents)
                checksum = xxhash.xxh3_64_intdigest(contents, checksum)
                contents += b"checksum\t%016x\n" % checksum
            tar.addfile(member, io.BytesIO(contents))
    result = start_cluster(node_count=3).run_cli(0, "import", "-", input=output.getvalue(), check=False)
    result.check_returncode()
    assert b"expired" not in result.stderr
