"""A fault, a restore or an old cancel does not have a saved job store a wrong result."""

import contextlib
import functools
import signal
import time

import pytest
from test_backup import issue

import hopstep
from hopstep.exceptions import DeadlineExceededError, GetTimeoutError, RefusedError
from support import PATIENCE, eventually, run_hopstep, run_script
from support.machines import connected
from support.restores import restore
from traces import lines, note, until

# Time for a task to start in a warm worker on a busy machine.
DEADLINE = 6


def await_line(path):
    return eventually(lambda: lines(path), PATIENCE, f"a line in {path.name}")[0]


def await_join(cluster):
    eventually(lambda: "joining" in run_hopstep("jobs", cluster=cluster).stdout, PATIENCE, "a join")


def archive(folder):
    note(folder / "archiving")
    until((folder / "go").exists, 600)


def book(folder, node=None):
    note(folder / "runs", hopstep.current().node)
    hopstep.remote(archive).options(node=node, num_cpus=0).remote(folder)
    return "booked"


def test_a_deadline_ends_the_wait_for_an_endless_child(make_cluster, tmp_path):
    make_cluster(1)
    note(tmp_path / "go")
    hopstep.submit(book, tmp_path).result(PATIENCE)
    (tmp_path / "go").unlink()
    job = hopstep.submit(hopstep.remote(deadline=DEADLINE)(book), tmp_path)
    assert job.result(PATIENCE) == "booked"
    assert len(lines(tmp_path / "archiving")) == 2


@pytest.mark.parametrize("way", ["retry", "submit"])
def test_a_task_frees_its_slot_as_it_waits_to_retry_a_job(make_cluster, tmp_path, way):
    def fail_once():
        if not lines(tmp_path / "failed"):
            note(tmp_path / "failed")
            # Some are still queued when the order has the only slot back.
            legs = [hopstep.remote(time.sleep).remote(0.2) for _ in range(8)]
            hopstep.get(legs[0])
            raise KeyError
        return "booked"

    @hopstep.remote
    def order():
        job = hopstep.submit(fail_once, key="order")
        with pytest.raises(KeyError):
            job.result()
        if way == "retry":
            return job.retry().result()
        return hopstep.submit(fail_once, key="order", if_failed="retry").result()

    make_cluster(1, 1)
    assert hopstep.get(order.remote(), timeout=PATIENCE) == "booked"


def test_a_retry_knows_of_a_silent_node_after_the_others_restart(make_machines, tmp_path):
    machines = make_machines(2, listed=1)
    machines.found(1, options=("--drain-for=1s",))
    machines.start("n1", options=("--no-vote",))
    machines.hear("n1", "is serving")
    with connected(machines.file):
        job = hopstep.submit(hopstep.remote(node="n1")(archive), tmp_path).id
    await_line(tmp_path / "archiving")
    machines.signal(signal.SIGSTOP, "n1")
    eventually(lambda: "lost" in [it["state"] for it in machines.status()["nodes"]], PATIENCE)
    machines.kill("n0")
    machines.start("n0")
    machines.hear("n0", "is serving")
    assert (
        "no answer from n1" in run_hopstep("cancel", job, cluster=machines.file, check=False).stderr
    )
    with connected(machines.file), pytest.raises(RefusedError, match="no answer from n1"):
        hopstep.job(job).retry()


def test_a_restored_jobs_task_waits_for_the_node_that_had_the_gpu(make_machines, tmp_path):
    def order():
        until((tmp_path / "go").exists, 600)
        ref = hopstep.remote(num_gpus=1)(lambda: "priced").remote()
        hopstep.wait([ref], timeout=5)
        note(tmp_path / "launched")
        return hopstep.get(ref)

    machines = make_machines(2, listed=1)
    machines.found(1)
    machines.start("n1", options=("--no-vote", "--gpus=1"))
    machines.hear("n1", "is serving")
    with connected(machines.file):
        job = hopstep.submit(order).id
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    machines.kill()
    machines.wipe("n1")
    note(tmp_path / "go")
    restore(machines, "backup", "n0")
    await_line(tmp_path / "launched")
    machines.start("n1", options=("--no-vote", "--gpus=1"))
    with connected(machines.file):
        assert hopstep.job(job).result(PATIENCE) == "priced"


def have_booked(folder, node):
    # So that this task has ended before the other joins.
    later = hopstep.remote(lambda: time.sleep(0.5) or node).remote()
    return hopstep.remote(book).options(node=hopstep.current().node).remote(folder, later)


def joining_job(cluster, folder, node, top=book):
    """It has returned in a warm worker on `node`, and its child on n2 holds it up."""
    top = hopstep.remote(top).options(node=node)
    (warm := folder / "warm").mkdir()
    note(warm / "go")
    for name in "n0", "n1", "n2":
        hopstep.submit(top.options(node=name), warm, "n2").result(PATIENCE)
    job = hopstep.submit(top.options(deadline=DEADLINE), folder, "n2")
    await_line(folder / "archiving")
    await_join(cluster)
    return job


@pytest.mark.parametrize("top", [book, have_booked])
def test_a_lost_owner_does_not_charge_a_join_to_the_deadline(make_cluster, tmp_path, top):
    cluster = make_cluster(node="n0")
    job = joining_job(cluster, tmp_path, "n0", top)
    with pytest.raises(GetTimeoutError):
        job.result(DEADLINE + 1.5)
    cluster.kill("n0")
    note(tmp_path / "go")
    result = job.result(PATIENCE)
    assert (result if top is book else hopstep.get(result)) == "booked"
    assert len(lines(tmp_path / "runs")) == 2


def test_a_stall_does_not_charge_a_join_to_the_deadline(make_cluster, tmp_path):
    def book_elsewhere():
        if hopstep.current().node == "n1":
            return book(tmp_path, "n2")
        # A backup is still at work when the original's node is back.
        time.sleep(600 if lines(tmp_path / "runs") else 0)
        return "too near"

    cluster = make_cluster(node="n0")
    top = hopstep.remote(scheduling_strategy="SPREAD", deadline=DEADLINE)(book_elsewhere)
    for name in "n0", "n1", "n2":
        hopstep.get(hopstep.remote(node=name)(abs).remote(0), timeout=PATIENCE)

    def has_begun(job):
        return lines(tmp_path / "runs") or outcome(job, 0) is not GetTimeoutError

    while not lines(tmp_path / "runs"):
        job = hopstep.submit(top)
        eventually(functools.partial(has_begun, job), PATIENCE, "the job to begin")
    await_line(tmp_path / "archiving")
    await_join(cluster)
    cluster.freeze("n1")
    time.sleep(1.3)
    cluster.thaw("n1")
    got = outcome(job, DEADLINE)
    note(tmp_path / "go")
    if any("evicted n1" in it.read_text() for it in cluster.dir.glob("n*/node.log")):
        pytest.skip("the machine is so busy that the stall has cost an eviction")
    assert (got, job.result(PATIENCE)) == (GetTimeoutError, "booked")


def outcome(job, timeout):
    try:
        return job.result(timeout)
    except (GetTimeoutError, DeadlineExceededError) as error:
        return type(error)


def test_an_old_cancel_spares_the_tasks_of_a_retry(make_cluster, write_script, tmp_path):
    cluster = make_cluster(2, node="n0")
    script = write_script("""
        import hopstep, os, sys, time

        def book(go):
            while not os.path.exists(go):
                time.sleep(0.05)
            quotes = [hopstep.remote(node=it)(abs).remote(100) for it in ("n0", "n1", "n2")]
            return sum(hopstep.get(quotes)) + hopstep.submit(abs, 20).result()

        print(hopstep.submit(book, sys.argv[1]).id)
    """)
    ada = issue(cluster, "ada", "engineer", tmp_path / "ada")
    job = run_script(script, tmp_path / "go", cluster=ada).stdout.strip()
    run_hopstep("cancel", "--user=ada", cluster=cluster)
    note(tmp_path / "go")
    # This node has not heard of the cancel.
    run_hopstep("up", "--nodes", 3, "--dir", cluster.dir)
    hopstep.shutdown()
    hopstep.init(str(cluster.file), node="n2")

    def retry():
        # A cancel covers its next 5 s.
        with contextlib.suppress(RefusedError):
            return hopstep.job(job).retry()

    time.sleep(5)
    assert eventually(retry, PATIENCE, "the retry").result(PATIENCE) == 320
