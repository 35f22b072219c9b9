"""What a node has imported outlasts clients and evictions, and is had ahead of a step."""

import os
import time

import pytest

import hopstep
from support import PATIENCE, eventually, is_running, run_script

LIBRARY = """
import os, time
time.sleep(float(os.environ.get("ATLAS_SLEEP", 0.02)))
began = time.thread_time()
while time.thread_time() < began + float(os.environ.get("ATLAS_CPU", 0)):
    pass
with open({log!r}, "a") as log:
    log.write(f"{{os.getpid()}}\\n")
"""

SERVICE = """
import os, hopstep, prices

@hopstep.remote(node="n2")
def quote():
    import atlas
    os.write(1, f"wrote version {prices.VERSION}\\n".encode())
    return prices.VERSION, os.getpid(), os.getppid()

print(*hopstep.get(quote.remote()))
"""


@pytest.fixture
def importers(tmp_path, monkeypatch):
    """Installs `atlas`, and gives the pids of the processes that have imported it."""
    (folder := tmp_path / "site-packages").mkdir()
    (log := tmp_path / "imports").touch()
    (folder / "atlas.py").write_text(LIBRARY.format(log=str(log)))
    monkeypatch.setenv("PYTHONPATH", str(folder))
    return lambda: [int(pid) for pid in log.read_text().split()]


def test_a_library_is_not_imported_again_after_a_deploy_or_an_eviction(
    importers, make_cluster, write_script, tmp_path
):
    def deploy(version):
        own = (
            f"import os\nVERSION = {version}\nopen({str(tmp_path)!r} + f'/own{{os.getpid()}}', 'a')"
        )
        write_script(own, f"v{version}/prices.py")
        script = write_script(SERVICE, f"v{version}/service.py")
        said, worker, server = map(int, run_script(script, cluster=cluster).stdout.split())
        assert said == version
        assert (tmp_path / f"own{worker}").exists() and not (tmp_path / f"own{server}").exists()
        return server

    @hopstep.remote(node="n2", max_retries=0)
    def linger():
        (tmp_path / "pid").write_text(str(os.getpid()))
        time.sleep(600)

    cluster, versions = make_cluster(3, 1, node="n0"), iter(range(1000))
    server = eventually(lambda: (it := deploy(next(versions))) in importers() and it, 60)
    before = importers()
    assert deploy(next(versions)) == server

    lost = linger.remote()
    worker = int(eventually(lambda: (it := tmp_path / "pid").exists() and it.read_text()))
    cluster.freeze("n2")
    hopstep.wait([lost], timeout=PATIENCE)
    cluster.wait_for_state("n2", "lost")
    cluster.thaw("n2")
    cluster.wait_for_state("n2", "up")
    assert not is_running(worker)
    assert deploy(1000) == server
    assert importers() == before
    eventually(lambda: "wrote version 1000" in (cluster.data_dir("n2") / "node.log").read_text())


def test_the_first_worker_has_a_library_of_a_few_milliseconds_preloaded(
    importers, make_cluster, write_script, monkeypatch
):
    monkeypatch.setenv("ATLAS_SLEEP", "0")
    monkeypatch.setenv("ATLAS_CPU", "0.002")
    write_script("VERSION = 1", "prices.py")
    said = run_script(write_script(SERVICE), cluster=make_cluster(3, 1, connect=False)).stdout
    eventually(lambda: set(importers()) - {int(said.split()[1])}, what="a fork server's import")


STEPS = """
import sys, time, hopstep
from hopstep.debug import Session

@hopstep.remote
def child():
    is_warm = "atlas" in sys.modules
    import atlas
    return is_warm

@hopstep.remote(node="n0")
def parent():
    import atlas
    breakpoint()
    return hopstep.get([child.options(node=node).remote() for node in ("n1", "n2")])

def imports():
    with open(sys.argv[1]) as log:
        return len(log.readlines())

hopstep.init()
with Session() as session:
    with session.marking():
        ref = parent.remote()
    stop = session.wait(60)
    # The parent's own, and a fork server's on each node that imports it ahead.
    deadline = time.monotonic() + 30
    while imports() < int(sys.argv[2]) and time.monotonic() < deadline:
        time.sleep(0.01)
    stop.resume()
    print(hopstep.get(ref), imports())
"""


@pytest.mark.debugger
def test_the_nodes_that_a_step_may_reach_import_a_stopped_tasks_libraries(
    importers, make_cluster, write_script, tmp_path, monkeypatch
):
    monkeypatch.setenv("ATLAS_CPU", "0.06")
    cluster = make_cluster(3, 1, connect=False)
    said = run_script(write_script(STEPS), tmp_path / "imports", 4, cluster=cluster).stdout
    assert said == "[True, True] 4\n"


@pytest.mark.debugger
def test_a_session_starts_no_fork_server_for_a_quick_import(
    importers, make_cluster, write_script, tmp_path
):
    cluster = make_cluster(3, 1, connect=False)
    said = run_script(write_script(STEPS), tmp_path / "imports", 1, cluster=cluster).stdout
    # One import in each task's worker, and none in a fork server.
    assert said == "[False, False] 3\n"
