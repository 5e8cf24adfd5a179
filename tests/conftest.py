"""Fixtures for tests that run real processes. COBLOB_BUILD_DIR selects the binaries (default: build/)."""

import contextlib
import os
import tempfile

import pytest

from support.cluster import Cluster
from support.commands import BINARY_DIRECTORY
from support.daemon_process import DaemonProcess
from support.preload import PreloadLibrary

# The tests of these directories take longest, so they start first and the short ones fill the end of a parallel run.
SLOW_DIRECTORIES = ["promises", "faults", "bench", "upgrade", "known_issues", "operations", "clocks"]

running_clusters = []


@contextlib.contextmanager
def open_cluster_factory():
    with contextlib.ExitStack() as stack:

        def start_cluster(binary_directory=BINARY_DIRECTORY, before_start=lambda cluster: None, **options):
            if options.get("namespaces") and os.geteuid() != 0:
                pytest.skip("network namespaces require root")
            cluster = Cluster(stack.enter_context(tempfile.TemporaryDirectory(prefix="coblob-test-")), binary_directory)
            running_clusters.append(cluster)
            stack.callback(running_clusters.remove, cluster)
            stack.callback(cluster.destroy)
            before_start(cluster)
            cluster.start(**options)
            return cluster

        yield start_cluster


@pytest.fixture
def start_cluster():
    """A function that takes the options of Cluster.start and returns a cluster that runs until the test ends."""
    with open_cluster_factory() as factory:
        yield factory


@pytest.fixture
def cluster(start_cluster):
    """Five nodes for this test alone."""
    return start_cluster()


@pytest.fixture(scope="session")
def shared_cluster():
    """Five nodes for all tests of this pytest process. Use unique keys and inject no faults."""
    with open_cluster_factory() as factory:
        yield factory(memory="256MiB")


@pytest.fixture
def start_daemon():
    """A function that takes the arguments of DaemonProcess and returns a process that is killed when the test ends."""
    with contextlib.ExitStack() as stack:
        yield lambda *arguments, **options: stack.enter_context(DaemonProcess(*arguments, **options))


@pytest.fixture(scope="session")
def preload_library(tmp_path_factory):
    return PreloadLibrary(tmp_path_factory.mktemp("preload"))


def pytest_collection_modifyitems(items):
    ranks = {name: rank for rank, name in enumerate(SLOW_DIRECTORIES)}
    items.sort(key=lambda item: ranks.get(item.path.parent.name, len(ranks)))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    report = yield
    if report.failed:
        report.sections += [("cluster logs", cluster.format_log_tails()) for cluster in running_clusters]
    return report
