import pytest


@pytest.fixture(params=[False, True], ids=["invalidate", "refill"])
def settings(request):
    """Daemon settings for each coherence mode."""
    return {"protocol.refill": request.param}
