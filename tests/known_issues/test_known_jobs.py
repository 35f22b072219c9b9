"""Open bugs of cancels and limits."""

import subprocess
import sys
import time

from open_bugs import expect, first_line, known, outcome, result

import hopstep
from hopstep.exceptions import RefusedError, TaskCancelledError
from support import environment, run_hopstep, suspend
from traces import lines, note, until


@known("a task that holds an unfinished future counts as waiting")
def test_tasks_that_work_beside_a_future_keep_to_the_slots(make_cluster, tmp_path):
    @hopstep.remote
    def search(box):
        stop = box[0].future()
        note(tmp_path / "began")
        while not stop.done():
            time.sleep(0.01)

    make_cluster(1, 1)
    stop = hopstep.remote(num_cpus=0)(lambda: until((tmp_path / "stop").exists)).remote()
    refs = [search.remote([stop]) for _ in range(6)]
    first_line(tmp_path / "began")
    is_over_limit = until(lambda: len(lines(tmp_path / "began")) > 4, 10)
    note(tmp_path / "stop")
    result(refs)
    expect(is_over_limit, False)


@known("a task names only its outermost 16 and nearest 48 ancestors, and no other knew the way")
def test_a_deep_tasks_cancel_is_not_lost_with_its_node(make_cluster, tmp_path):
    @hopstep.remote(node="n2")
    def leaf():
        try:
            note(tmp_path / "began")
            time.sleep(60)
        finally:
            note(tmp_path / "ended")

    @hopstep.remote(node="n3", shares_process=True)
    def pass_on(depth):
        launch = hopstep.remote(node="n1")(lambda: leaf.remote() and None)
        hopstep.get(pass_on.remote(depth - 1) if depth else launch.remote())

    @hopstep.remote(node="n3")
    def order():
        hopstep.get(pass_on.remote(48))
        note(tmp_path / "returned")
        time.sleep(60)

    @hopstep.remote(node="n0")
    def customer(depth):
        if depth:
            return hopstep.get(customer.remote(depth - 1))
        ref = order.remote()
        until((tmp_path / "frozen").exists)
        hopstep.cancel(ref)
        return outcome(lambda: result(ref), TaskCancelledError)

    cluster = make_cluster(4, 2, node="n0")
    ref = customer.remote(16)
    first_line(tmp_path / "began")
    first_line(tmp_path / "returned")
    cluster.freeze("n3")
    note(tmp_path / "frozen")
    assert result(ref) == "TaskCancelledError"
    expect(until((tmp_path / "ended").exists, 3), True)


@known("a worker's output is a pipe, and only its own Python passes over the error")
def test_a_tasks_subprocess_can_sync_its_output(make_cluster):
    @hopstep.remote
    def run():
        command = [sys.executable, "-c", "import os; os.fsync(1)"]
        return subprocess.run(command, check=False).returncode

    make_cluster(1, 1)
    expect(result(run.remote()), 0)


def test_a_job_can_be_retried_after_a_cancel_of_its_frozen_client(make_cluster, write_script):
    cluster = make_cluster(1)
    source = """
        import time, hopstep
        saved, plain = hopstep.submit(time.sleep, 99), hopstep.job(hopstep.remote(abs).remote(1))
        print(saved.id, plain.id, flush=True)
        input()
    """
    command, pipe = [sys.executable, write_script(source)], subprocess.PIPE
    with subprocess.Popen(command, env=environment(cluster), stdin=pipe, stdout=pipe) as client:
        try:
            saved, plain = client.stdout.readline().decode().split()
            suspend(client)
            run_hopstep("cancel", "--client", plain.split("-")[0], cluster=cluster)
            retry = hopstep.job(saved).retry
            # A cancel of a client covers its next 5 s.
            is_retried = until(lambda: outcome(retry, RefusedError) != "RefusedError", 7)
        finally:
            client.kill()
    expect(is_retried, True)
