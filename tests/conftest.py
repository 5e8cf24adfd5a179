"""Fixtures for tests that run real processes. COBLOB_BUILD_DIR selects the binaries (default: build/)."""

import contextlib
import os
import tempfile

import pytest

from support.cluster import Cluster

running_clusters = []


@contextlib.contextmanager
def open_cluster_factory():
    with contextlib.ExitStack() as stack:

        def start_cluster(**options):
            if options.get("namespaces") and os.geteuid() != 0:
                pytest.skip("network namespaces require root")
            cluster = Cluster(stack.enter_context(tempfile.TemporaryDirectory(prefix="coblob-test-")))
            running_clusters.append(cluster)
            stack.callback(running_clusters.remove, cluster)
            stack.callback(cluster.destroy)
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


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    report = yield
    if report.failed:
        report.sections += [("cluster logs", cluster.format_log_tails()) for cluster in running_clusters]
    return report
