import pytest

import coblob
from support.views import replace_large_blob_beside_views


@pytest.mark.xfail(raises=coblob.ResourceExhaustedError, reason="an overlay needs a whole huge page of one value")
def test_earlier_small_views_leave_room_to_overwrite_a_large_blob(start_cluster):
    replace_large_blob_beside_views(start_cluster, 1 << 20, timeout=3)
