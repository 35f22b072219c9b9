"""A task on a silent machine gets a backup. One of two nodes is no majority, so none is evicted."""

import time

import pytest

import hopstep
from support import PATIENCE, eventually


@hopstep.remote
def gated(folder):
    node = hopstep.current().node
    (folder / node).touch()
    while not (folder / f"gate-{node}").exists():
        time.sleep(0.01)
    return node


def launch(folder, **options):
    """The ref, the node that runs it and the other one."""
    ref = gated.options(**options).remote(folder)
    [first] = eventually(lambda: [it.name for it in folder.glob("n?")])
    return ref, first, {"n0": "n1", "n1": "n0"}[first]


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(nodes=2)
    yield cluster
    cluster.thaw("n0", "n1")


def test_the_backup_answers_and_the_ref_keeps_its_value(cluster, tmp_path):
    ref, first, other = launch(tmp_path)
    cluster.freeze(first)
    for node in (first, other):
        (tmp_path / f"gate-{node}").touch()
    assert hopstep.get(ref, timeout=PATIENCE) == other
    cluster.thaw(first)
    hopstep.get(gated.options(node=first).remote(tmp_path))
    assert hopstep.get(ref) == other


def test_the_original_goes_on_when_its_machine_speaks_first(cluster, tmp_path):
    ref, first, other = launch(tmp_path)
    cluster.freeze(first)
    eventually((tmp_path / other).exists)
    cluster.thaw(first)
    (tmp_path / f"gate-{first}").touch()
    assert hopstep.get(ref, timeout=PATIENCE) == first


@pytest.mark.parametrize(
    "options", [{"max_retries": 0}, {"node": "n1"}], ids=["no retries", "pinned"]
)
def test_some_tasks_get_no_backup(cluster, tmp_path, options):
    ref, first, other = launch(tmp_path, **options)
    cluster.freeze(first)
    time.sleep(2)
    cluster.thaw(first)
    (tmp_path / f"gate-{first}").touch()
    assert hopstep.get(ref, timeout=PATIENCE) == first
    assert not (tmp_path / other).exists()
