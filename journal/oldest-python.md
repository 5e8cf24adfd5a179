# CI did not run the oldest Python and PyTorch

**Found by** a review of `scripts/test` against `pyproject.toml`, which allows Python 3.10 and PyTorch 2.1. Debian 12 has only Python 3.11.

**Fix.** The `process` stage repeats `tests/python` in an environment with all minimum versions. Its Python is conda-forge's.

**What it showed.** `python/benchmarks/time_asyncio.py` had a nested asynchronous comprehension, which is a syntax error in 3.10. Five
tests expected the built-in `TimeoutError` from `asyncio.wait_for`, which raises another class there. The package itself had no defect.
PyTorch 2.1 lacks six of the tested dtypes, whose cases are skipped.
