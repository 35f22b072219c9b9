"""A saved job waits for a size of node that the cluster had as it began, and for no other."""

import pytest

import hopstep
from hopstep.exceptions import GetTimeoutError, RefusedError
from support import PATIENCE, eventually, run_hopstep
from support.machines import connected
from traces import note, until

# A task that fits no node is refused after two seconds.
PAST_A_REFUSAL = 4
SMALL, LARGE = ("--workers=1", "--memory=1GiB"), ("--workers=2", "--memory=4GiB")
NEEDS = {"slots": {"num_cpus": 2}, "memory": {"memory": 2 << 30}}


def add_up(folder, needs):
    note(folder / "began")
    until((folder / "go").exists, 600)
    refs = [hopstep.remote(**options)(abs).remote(-7) for options in needs]
    note(folder / "launched")
    return sum(hopstep.get(refs))


def test_children_wait_for_the_size_that_their_node_had_before_a_restore(make_machines, tmp_path):
    machines = make_machines(1)
    machines.found(options=LARGE)
    needs = [{**options, **pin} for options in NEEDS.values() for pin in ({}, {"node": "n0"})]
    with connected(machines.file):
        job = hopstep.submit(add_up, tmp_path, needs).id
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    machines.kill()
    machines.wipe("n0")
    run_hopstep("restore", tmp_path / "backup", "--data-dir", tmp_path / "n0")
    note(tmp_path / "go")
    machines.start("n0", options=SMALL)
    eventually((tmp_path / "launched").exists, PATIENCE)
    with connected(machines.file):
        for new_job in [hopstep.submit(add_up, tmp_path, [options]) for options in needs]:
            with pytest.raises(RefusedError):
                new_job.result(PATIENCE)
        with pytest.raises(GetTimeoutError):
            hopstep.job(job).result(1)
    machines.kill()
    machines.start("n0", options=LARGE)
    machines.settle()
    with connected(machines.file):
        assert hopstep.job(job).result(PATIENCE) == 28


def test_a_running_jobs_children_wait_for_a_node_that_came_back_smaller(make_machines, tmp_path):
    machines = make_machines(2, listed=1)
    machines.found(1, options=SMALL)
    machines.start("n1", options=LARGE)
    machines.settle()
    with connected(machines.file):
        job = hopstep.submit(hopstep.remote(node="n0")(add_up), tmp_path, list(NEEDS.values()))
        eventually((tmp_path / "began").exists, PATIENCE)
        machines.kill("n1")
        machines.start("n1", options=SMALL)
        machines.settle()
        note(tmp_path / "go")
        with pytest.raises(GetTimeoutError):
            job.result(PAST_A_REFUSAL)
        machines.kill("n1")
        machines.start("n1", options=LARGE)
        assert job.result(PATIENCE) == 14


def test_a_job_that_waits_for_a_lost_node_holds_up_no_drain(make_machines):
    machines = make_machines(4, listed=3)
    machines.found(3)
    machines.start("n3", options=LARGE)
    machines.settle()
    machines.kill("n3")
    machines.settle()
    with connected(machines.through("n1")):
        job = hopstep.submit(hopstep.remote(num_cpus=2)(abs), -7).id
    run_hopstep("drain", "n1", cluster=machines.file)
    machines.start("n3", options=LARGE)
    with connected(machines.through("n0")):
        assert hopstep.job(job).result(PATIENCE) == 7


@pytest.mark.parametrize("then", ["a restart", "a restore"])
def test_a_job_never_waits_for_a_size_that_had_gone_before_it(make_machines, tmp_path, then):
    machines = make_machines(1)
    machines.found(options=LARGE)
    machines.kill()
    machines.start("n0", options=SMALL)
    machines.settle()
    with connected(machines.file):
        job = hopstep.submit(add_up, tmp_path, [NEEDS["memory"]]).id
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    machines.kill()
    if then == "a restore":
        machines.wipe("n0")
        run_hopstep("restore", tmp_path / "backup", "--data-dir", tmp_path / "n0")
    note(tmp_path / "go")
    machines.start("n0", options=SMALL)
    machines.settle()
    with connected(machines.file), pytest.raises(RefusedError):
        hopstep.job(job).result(PATIENCE)
