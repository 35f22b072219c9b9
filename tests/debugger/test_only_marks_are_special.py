"""Debugged work moves to free slots as any does, and after a detach it meets faults as any does."""

import time

import pytest
from debugging import result

import hopstep
from hopstep.debug import Session
from support import PATIENCE, eventually
from support.sessions import launch


@hopstep.remote
def meet(folder, index, count):
    (folder / str(index)).touch()
    eventually(lambda: len(list(folder.iterdir())) == count, 10)
    return hopstep.current().node


@hopstep.remote
def fan_out(folder, count):
    return hopstep.get([meet.remote(folder, index, count) for index in range(count)])


def test_marked_children_fill_the_free_slots_of_other_nodes(s, tmp_path):
    for turn in "abc":
        (tmp_path / turn).mkdir()
        assert len(set(result(launch(s, fan_out, tmp_path / turn, 8)))) == 4


@hopstep.remote(memory=700 << 20, node="n1")
class Model: ...


@hopstep.remote(memory=500 << 20)
def solve():
    return hopstep.current().node


@hopstep.remote(node="n1")
def plan():
    return hopstep.get(solve.remote(), timeout=10)


def test_a_marked_task_moves_to_free_memory(make_cluster):
    make_cluster(memory="1G")
    model = Model.remote()
    result(model.__ray_ready__.remote())
    with Session() as s:
        assert result(launch(s, plan)) != "n1"


@hopstep.remote(max_retries=0, scheduling_strategy="SPREAD")
def charge(index):
    return index


@hopstep.remote(node="n0")
def batch(gate):
    while not gate.exists():
        time.sleep(0.005)
    return hopstep.get([charge.remote(index) for index in range(24)])


@pytest.mark.parametrize("detaches", [False, True])
def test_children_with_no_retries_pass_over_a_dead_node(make_cluster, gate, detaches):
    cluster = make_cluster(node="n0")
    result([charge.options(node=f"n{index}").remote(0) for index in range(3)])
    with Session(node="n0") as s:
        s.catch("batch")
        ref = batch.remote(gate)
        stop = s.wait(PATIENCE)
        time.sleep(0.3)
        s.detach() if detaches else stop.resume()
        cluster.freeze("n2")
        gate.touch()
        assert result(ref) == list(range(24))


@hopstep.remote(node="n2", max_retries=0)
def pay(log, gate):
    with log.open("a") as file:
        print("paid", file=file)
    while not gate.exists():
        time.sleep(0.01)
    return log.read_text().split()


def test_a_saved_job_outlives_its_owner_after_a_detach(make_cluster, log, gate):
    cluster = make_cluster(node="n1")
    job = hopstep.submit(pay, log, gate).id
    hopstep.shutdown()
    hopstep.init(cluster.file, node="n0")
    eventually(log.exists, PATIENCE)
    with Session(node="n0") as s:
        s.attach(job)
    # The store hears of the detach a moment later, and before it saves this.
    hopstep.submit(charge.options(node="n1"), 0).result(PATIENCE)
    cluster.kill("n1")
    cluster.wait_for_state("n1", "lost")
    time.sleep(1)
    gate.touch()
    assert hopstep.job(job).result(PATIENCE) == ["paid"]
