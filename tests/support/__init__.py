"""Code that the process-level tests share. The fixtures are in tests/conftest.py."""
