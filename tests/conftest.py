"""Fixtures for the end-to-end tests.

Test files have no package, so each needs a name that no other folder uses.
"""

import contextlib
import importlib
import os
import signal
import textwrap
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

import hopstep
from support import Cluster

try:
    importlib.import_module("hopstep.debug")
    HAS_DEBUGGER = True
except ImportError:
    HAS_DEBUGGER = False

collect_ignore = [] if HAS_DEBUGGER else ["tracer", "debugger", "front"]


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption(
        "--shard", default="1/1", metavar="I/N", help="run every Nth test, from the Ith"
    )


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    first, step = map(int, config.getoption("shard").split("/"))
    items[:] = items[first - 1 :: step]


def pytest_report_header() -> str:
    return f"hopstep: {'with' if HAS_DEBUGGER else 'WITHOUT'} the debugger, from {hopstep.__file__}"


def pytest_runtest_setup(item: pytest.Item) -> None:
    if item.get_closest_marker("debugger") and not HAS_DEBUGGER:
        pytest.skip("this build has no debugger")
    if item.get_closest_marker("no_debugger") and HAS_DEBUGGER:
        pytest.skip("this build has the debugger")


def pytest_configure(config: pytest.Config) -> None:
    # A shell's background job ignores it, and so would every process that a test interrupts.
    signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item: pytest.Item, call: pytest.CallInfo):
    """A failure shows the end of each log that a node has written meanwhile."""
    report = yield
    if report.failed:
        for folder, _, files in os.walk(item.config._tmp_path_factory.getbasetemp()):
            log = Path(folder, "node.log")
            with contextlib.suppress(OSError):
                if log.name in files and log.stat().st_mtime >= call.start:
                    report.sections.append((str(log), log.read_text(errors="replace")[-2000:]))
    return report


@pytest.fixture(autouse=True)
def _no_outside_cluster(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("HOPSTEP_CLUSTER", raising=False)


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Four nodes of two slots, one cluster for each test process. Never harm it."""
    with contextlib.closing(Cluster(tmp_path_factory.mktemp("shared"), 4, 2)) as cluster:
        cluster.up()
        yield cluster


@pytest.fixture
def cluster(shared_cluster: Cluster) -> Iterator[Cluster]:
    """The shared cluster, with this process connected to it."""
    hopstep.init(shared_cluster.file)
    yield shared_cluster
    hopstep.shutdown()


@pytest.fixture(scope="session")
def _evictions_seen() -> list[str]:
    return []


@pytest.fixture(autouse=True)
def _no_eviction(request: pytest.FixtureRequest, _evictions_seen: list[str]) -> Iterator[None]:
    """An eviction would otherwise show only in a later test, as a task on the wrong node."""
    if "shared_cluster" not in request.fixturenames:
        yield
        return
    cluster = request.getfixturevalue("shared_cluster")
    yield
    logs = {name: (cluster.data_dir(name) / "node.log").read_text() for name in cluster.names}
    lines = [line for log in logs.values() for line in log.splitlines() if "evicted" in line]
    if new := [line for line in lines if line not in _evictions_seen]:
        _evictions_seen += new
        ends = "\n".join(f"{name}:\n{log[-2000:]}" for name, log in logs.items())
        pytest.fail(f"a node of the shared cluster was evicted: {new[0]}\n{ends}", pytrace=False)


@pytest.fixture
def make_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Callable[..., Cluster]]:
    """Starts clusters that the test may harm, and connects to them unless `connect=False`."""
    with contextlib.ExitStack() as cleanup:

        def make(
            nodes: int = 3,
            workers: int = 2,
            *,
            connect: bool = True,
            node: str | None = None,
            memory: str | None = None,
            zones: int | None = None,
        ) -> Cluster:
            cluster = Cluster(tmp_path_factory.mktemp("private"), nodes, workers, memory, zones)
            cleanup.callback(cluster.close)
            cleanup.callback(hopstep.shutdown)
            cluster.up()
            if connect:
                hopstep.init(cluster.file, node=node)
            return cluster

        yield make


@pytest.fixture
def write_script(tmp_path: Path) -> Callable[..., Path]:
    """Writes dedented source to a file in the test's own folder."""

    def write(source: str, name: str = "script.py") -> Path:
        path = tmp_path / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(textwrap.dedent(source).lstrip("\n"), encoding="utf-8")
        return path

    return write
