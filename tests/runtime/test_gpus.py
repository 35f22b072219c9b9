"""GPUs and custom resources."""

import os
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import ANY

import pytest
from actor_classes import Ledger, await_file

import hopstep
from hopstep import get
from hopstep.exceptions import RefusedError
from support import PATIENCE, eventually, run_hopstep, run_script


@pytest.fixture
def equipped(make_cluster):
    """Only n1 and n2 have any."""
    cluster = make_cluster(1)
    run_hopstep(
        "up", "--nodes", 3, "--dir", cluster.dir, "--gpus", 2, "--resources", '{"crane": 1}'
    )
    total = {"CPU": 6, "GPU": 4, "crane": 2, "memory": ANY}
    eventually(lambda: hopstep.cluster_resources() == total)
    yield
    hopstep.shutdown()
    cluster.down()


@hopstep.remote(resources={"crane": 1}, num_cpus=0)
def lift(folder):
    node = hopstep.current().node
    (folder / node).mkdir()
    get(hopstep.remote(abs).remote(1))
    (folder / node).rmdir()
    return node


def test_a_resource_is_never_overcommitted_and_tasks_go_where_it_is_free(equipped, tmp_path):
    assert set(get([lift.remote(tmp_path) for _ in range(30)])) <= {"n1", "n2"}
    holder = Ledger.options(resources={"crane": 1}, node="n1").remote()
    get(holder.read.remote())
    assert set(get([lift.remote(tmp_path) for _ in range(10)])) == {"n2"}
    assert hopstep.available_resources()["crane"] == 1
    waiting = lift.options(node="n1").remote(tmp_path)
    with pytest.raises(RefusedError, match='2 of "crane"'):
        get(lift.options(resources={"crane": 2}).remote(tmp_path))
    assert hopstep.wait([waiting], timeout=0)[0] == []
    hopstep.kill(holder)
    assert get(waiting) == "n1"


def test_gpus_are_given_out_whole_or_in_parts_and_children_inherit_none(equipped):
    def devices():
        child = hopstep.remote(lambda: os.environ.get("CUDA_VISIBLE_DEVICES"))
        return hopstep.get_gpu_ids(), get(child.remote())

    actors, given = [], []
    for share in (0.5, 1, 0.5):
        actors.append(Ledger.options(num_gpus=share, node="n1").remote())
        given.append(get(actors[-1].apply.remote(devices)))
    assert given == [([0], None), ([1], None), ([0], None)]


def test_tasks_and_actors_know_what_they_were_given(equipped):
    def assigned():
        return hopstep.get_runtime_context().get_assigned_resources()

    asked = {"num_cpus": 0.5, "num_gpus": 0.25, "memory": 10**8, "resources": {"crane": 1}}
    given = {"CPU": 0.5, "GPU": 0.25, "memory": 1e8, "crane": 1}
    assert get(hopstep.remote(assigned).remote()) == {"CPU": 1}
    assert get(hopstep.remote(assigned).options(**asked).remote()) == given
    assert get(Ledger.remote().apply.remote(assigned)) == {}
    assert get(Ledger.options(**asked).remote().apply.remote(assigned)) == given
    with pytest.raises(RuntimeError, match="inside a task"):
        assigned()


def test_memory_is_a_resource(make_cluster):
    make_cluster(2, memory=str(10**10))
    holder = Ledger.options(memory=10**9).remote()
    get(holder.read.remote())
    assert hopstep.cluster_resources()["memory"] == 2e10
    assert hopstep.available_resources()["memory"] == 1.9e10
    hopstep.kill(holder)
    eventually(lambda: hopstep.available_resources()["memory"] == 2e10)


def test_a_draining_node_runs_the_child_that_needs_its_resource(make_cluster, tmp_path):
    cluster = make_cluster(3)
    run_hopstep("up", "--nodes", 4, "--dir", cluster.dir, "--resources", '{"crane": 1}')
    eventually(lambda: "crane" in hopstep.cluster_resources())

    @hopstep.remote(node="n3", max_retries=0)
    def load():
        (tmp_path / "began").touch()
        await_file(tmp_path / "go")
        return get(lift.remote(tmp_path))

    ref = load.remote()
    eventually((tmp_path / "began").exists, PATIENCE)
    with ThreadPoolExecutor() as pool:
        drain = pool.submit(run_hopstep, "drain", "n3", cluster=cluster)
        eventually(lambda: not hopstep.available_resources().get("crane"), PATIENCE)
        (tmp_path / "go").touch()
        assert get(ref, timeout=PATIENCE) == "n3"
        drain.result()


def test_a_node_gives_out_no_more_gpus_than_it_can_see(write_script):
    script = write_script("import hopstep\nhopstep.init('local', num_gpus=3)")
    done = run_script(script, env={"CUDA_VISIBLE_DEVICES": "2,3"}, check=False)
    assert 'cannot give out 3 GPUs, as CUDA_VISIBLE_DEVICES is "2,3"' in done.stderr
