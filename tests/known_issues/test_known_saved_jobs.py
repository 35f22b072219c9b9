"""Open bugs: a saved job's work or records are lost, or its retry runs beside them."""

import contextlib
import subprocess
import threading

import pytest
from open_bugs import expect, first_line, known, outcome, result

import hopstep
from hopstep.exceptions import GetTimeoutError, RefusedError
from support import PATIENCE
from support.machines import Machines, connected
from traces import lines, note, until


def charge(folder):
    note(folder / "charging")
    until((folder / "answered").exists)


@hopstep.remote
class Till:
    def charge_later(self, folder):
        threading.Thread(target=charge, args=[folder]).start()

    def spawn_charge(self, folder):
        script = "echo > charging; until [ -e answered ]; do sleep 0.1; done"
        subprocess.Popen(["sh", "-c", script], cwd=folder)


def start_clerk(folder):
    """Leaves a process that charges once it has an order."""
    script = "until [ -e order ]; do sleep 0.1; done; echo > charging"
    script += "; until [ -e answered ]; do sleep 0.1; done"
    subprocess.Popen(["sh", "-c", script], cwd=folder)


def give_up_on_a_charge(folder, name, method):
    if method:
        result(getattr(hopstep.get_actor(name), method).remote(folder))
    else:
        note(folder / "order")
    until((folder / "charging").exists)
    raise KeyError


@known("a job is blamed only for its own tasks' new threads and processes, and for its calls")
@pytest.mark.parametrize("method", [None, "charge_later", "spawn_charge"])
def test_a_retry_waits_for_work_that_the_old_job_handed_on(make_cluster, tmp_path, method):
    make_cluster(1, 1)
    _till = Till.options(name="till").remote()
    try:
        if not method:
            hopstep.submit(start_clerk, tmp_path).result(PATIENCE)
        job = hopstep.submit(give_up_on_a_charge, tmp_path, "till", method)
        with pytest.raises(KeyError):
            job.result(PATIENCE)
        assert lines(tmp_path / "charging")
        expect(outcome(job.retry, RefusedError), "RefusedError")
    finally:
        note(tmp_path / "order")
        note(tmp_path / "answered")


def test_a_second_cancel_does_not_deny_an_attempt_on_a_frozen_node(make_cluster, tmp_path):
    cluster = make_cluster(4, 1, node="n0")
    job = hopstep.submit(hopstep.remote(node="n3")(charge), tmp_path)
    first_line(tmp_path / "charging")
    cluster.freeze("n3")
    try:
        assert job.cancel()
        expect(outcome(job.cancel, ConnectionError), True, "ConnectionError")
    finally:
        note(tmp_path / "answered")


def test_a_saved_jobs_child_waits_for_a_resource_whichever_node_launches_it(tmp_path):
    @hopstep.remote(node="n1", resources={"crane": 1})
    def lift():
        return "lifted"

    @hopstep.remote(node="n0", num_cpus=0)
    def order(node):
        until((tmp_path / "go").exists)
        return hopstep.get(hopstep.remote(node=node)(lambda: hopstep.get(lift.remote())).remote())

    def start(name, *options):
        machines.start(name, options=("--no-vote", *options))
        machines.hear(name, "is serving")

    with contextlib.closing(Machines(tmp_path, 3, listed=1)) as machines:
        machines.found(1)
        start("n1", crane := '--resources={"crane": 1}')
        with connected(machines.file):
            witnessed, job = (hopstep.submit(order, node) for node in ("n0", "n2"))
            machines.kill("n1")
            start("n1")
            start("n2")
            note(tmp_path / "go")
            outcome(lambda: job.result(3), GetTimeoutError, RefusedError)
            machines.kill("n1")
            start("n1", crane)
            assert witnessed.result(PATIENCE) == "lifted"
            expect(outcome(lambda: job.result(PATIENCE), RefusedError), "lifted")
