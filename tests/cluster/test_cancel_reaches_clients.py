"""A cancel holds for the jobs that only their client knows of."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import hopstep
from hopstep.exceptions import RefusedError, TaskCancelledError
from support import PATIENCE, environment, eventually, run_hopstep, suspend
from support.by_hand import NodesByHand
from support.delayed import delayed
from support.machines import Machines, connected
from support.relayed import RelayedNodes
from traces import lines, note, until

PURGE = """
    import os, sys, time, hopstep
    @hopstep.remote(node="n1")
    def purge(log):
        with open(log, "a") as runs:
            print(hopstep.current().job_id, file=runs)
        while not os.path.exists(f"{log}.gate"):
            time.sleep(0.01)
    hopstep.init(node="n0")
    print(type(purge.remote(sys.argv[1]).future().exception()).__name__)
"""


def test_a_job_whose_client_missed_its_cancel_is_not_retried(make_cluster, write_script, tmp_path):
    cluster, runs = make_cluster(nodes=2, workers=1, connect=False), tmp_path / "runs"
    words = [sys.executable, write_script(PURGE), runs]
    with subprocess.Popen(words, env=environment(cluster), stdout=-1, text=True) as client:
        try:
            (job,) = eventually(lambda: lines(runs))
            suspend(client)
            # So that no node has a task whose end could tell the client.
            cluster.kill("n1")
            done = run_hopstep("cancel", job, cluster=cluster, check=False)
            assert done.returncode == 1 and "its client does not answer" in done.stderr
            time.sleep(5.5)  # Any cancel bars a job's launches for 5 s.
            runs.with_suffix(".gate").touch()
            client.send_signal(signal.SIGCONT)
            assert client.communicate(timeout=PATIENCE)[0] == "TaskCancelledError\n"
        finally:
            client.kill()
    assert lines(runs) == [job]


def test_a_users_jobs_that_wait_in_their_client_are_cancelled(tmp_path):
    with NodesByHand(tmp_path, "small", "large") as nodes:
        nodes.start("small", "--workers=1")
        nodes.start("large", "--workers=2")
        with hopstep.init(nodes.file, node="small"):
            run_hopstep("drain", "large", cluster=nodes)
            waiting = hopstep.remote(num_cpus=2)(abs).remote(-1)
            assert hopstep.wait([waiting], timeout=0)[1]
            done = run_hopstep("cancel", "--user=operator", cluster=nodes)
            assert "Cancelled 1 job" in done.stdout
            with pytest.raises(TaskCancelledError):
                hopstep.get(waiting, timeout=PATIENCE)


def test_a_silent_node_is_not_taken_to_have_none_of_the_job(make_cluster):
    cluster = make_cluster(nodes=3, workers=1, node="n0")
    job = hopstep.get(hopstep.remote(lambda: hopstep.current().job_id).remote())
    cluster.freeze("n1", "n2")
    with pytest.raises(ConnectionError, match="may run on there"):
        hopstep.job(job).cancel()


@pytest.mark.parametrize("whom", ["the job", "the user"])
def test_a_cancelled_job_stays_so_when_its_client_finds_only_restarted_nodes(
    make_cluster, write_script, tmp_path, whom
):
    def restart():
        cluster.kill("n0", "n1")
        cluster.up()

    cluster, runs = make_cluster(nodes=2, workers=1, connect=False), tmp_path / "runs"
    words = [sys.executable, write_script(PURGE), runs]
    with subprocess.Popen(words, env=environment(cluster), stdout=-1, text=True) as client:
        try:
            (job,) = eventually(lambda: lines(runs), PATIENCE)
            suspend(client)
            # Or the order would wait for the client in its connection.
            restart()
            run_hopstep(
                "cancel",
                job if whom == "the job" else "--user=operator",
                cluster=cluster,
                check=False,
            )
            restart()
            runs.with_suffix(".gate").touch()
            client.send_signal(signal.SIGCONT)
            assert client.communicate(timeout=PATIENCE)[0] == "TaskCancelledError\n"
        finally:
            client.kill()
    assert lines(runs) == [job]


@pytest.mark.parametrize("connects", ["before", "after"])
def test_a_stored_cancel_spares_later_jobs_when_their_client_changes_gateway(
    make_cluster, tmp_path, connects
):
    @hopstep.remote(node="n0")
    def sit():
        note(tmp_path / "began")
        while not (tmp_path / "gate").exists():
            time.sleep(0.01)
        return 5040

    def launch_once_allowed():
        ref = sit.remote()
        eventually(
            lambda: lines(tmp_path / "began") or hopstep.wait([ref], timeout=0.1)[0], PATIENCE
        )
        return lines(tmp_path / "began") and [ref]

    cluster = make_cluster(nodes=2, workers=2, node="n1")
    run_hopstep("cancel", "--user=operator", cluster=cluster, check=False)
    if connects == "after":
        hopstep.shutdown()
        hopstep.init(cluster.file, node="n1")
    (ref,) = eventually(launch_once_allowed, PATIENCE)
    cluster.kill("n1")
    assert hopstep.get(hopstep.remote(abs).remote(-1), timeout=PATIENCE) == 1
    note(tmp_path / "gate")
    assert hopstep.get(ref, timeout=PATIENCE) == 5040


@pytest.mark.parametrize("whom", ["the job", "the user"])
def test_a_cancel_fails_if_the_tasks_node_is_evicted_before_it_answers(
    make_cluster, tmp_path, whom
):
    @hopstep.remote(node="n3", max_retries=0)
    def sit():
        note(tmp_path / "job", hopstep.current().job_id)
        time.sleep(600)

    cluster = make_cluster(nodes=4, workers=1, node="n0")
    sit.remote()
    (job,) = eventually(lambda: lines(tmp_path / "job"), PATIENCE)
    os.kill(cluster.pid("n3"), signal.SIGSTOP)
    done = run_hopstep(
        "cancel", job if whom == "the job" else "--user=operator", cluster=cluster, check=False
    )
    # A starved command may find the job over, as the eviction has failed it.
    assert done.returncode == 1, done.stdout


@pytest.mark.parametrize(
    ("whom", "number"),
    [
        ("the job", signal.SIGSTOP),
        ("the user", signal.SIGSTOP),
        ("a saved job", signal.SIGSTOP),
        ("the job", signal.SIGKILL),
    ],
)
def test_a_cancel_names_an_evicted_node_on_which_an_earlier_attempt_may_run_on(
    make_cluster, tmp_path, whom, number
):
    @hopstep.remote(node="n2")
    def sit():
        note(tmp_path / "runs", hopstep.current().job_id)
        time.sleep(600)

    cluster = make_cluster(nodes=3, workers=1, node="n2" if whom == "a saved job" else "n0")
    hopstep.submit(sit) if whom == "a saved job" else sit.remote()
    (job,) = eventually(lambda: lines(tmp_path / "runs"), PATIENCE)
    os.kill(cluster.pid("n2"), number)
    eventually(lambda: len(lines(tmp_path / "runs")) > 1, PATIENCE)
    target = "--user=operator" if whom == "the user" else job
    done = run_hopstep("cancel", target, cluster=cluster, check=False)
    is_in_doubt = number == signal.SIGSTOP
    assert done.returncode == is_in_doubt, done
    assert ("answer from n2" in done.stdout + done.stderr) == is_in_doubt
    again = run_hopstep("cancel", job, cluster=cluster, check=False)
    assert again.returncode == 1 and ("answer from n2" in again.stderr) == is_in_doubt, again
    sweep = run_hopstep("cancel", "--user=operator", cluster=cluster, check=False)
    assert ("answer from n2" in sweep.stdout + sweep.stderr) == is_in_doubt, sweep


@pytest.mark.parametrize("error", [TaskCancelledError, KeyError], ids=["running", "failed"])
def test_a_users_cancel_ends_a_saved_job_whose_tasks_are_between_nodes(tmp_path, error):
    def start():
        chains = [hop.remote(count) for count in range(20)]
        if error is KeyError:
            raise KeyError
        return chains

    @hopstep.remote(num_cpus=0)
    def hop(count):
        note(tmp_path / "hops")
        return hop.options(node=f"n{count % 3}").remote(count + 1)

    def is_at_rest():
        before = len(lines(tmp_path / "hops"))
        for name in machines.names:
            hopstep.get(hopstep.remote(node=name)(time.sleep).remote(0.3), timeout=PATIENCE)
        return len(lines(tmp_path / "hops")) == before

    with (
        contextlib.closing(Machines(tmp_path, 3)) as machines,
        delayed(machines.addresses, 0.025) as slow,
    ):
        for name in machines.names:
            machines.start(
                name, options=(f"--advertise={slow[name]}", *["--found"] * (name == "n0"))
            )
        machines.settle()
        with connected(machines.file):
            job = hopstep.submit(start).id
        eventually(lambda: len(lines(tmp_path / "hops")) > 200, PATIENCE)
        run_hopstep("cancel", "--user=operator", cluster=machines.file)
        with connected(machines.file):
            with pytest.raises(error):
                hopstep.job(job).result(PATIENCE)
            eventually(is_at_rest, PATIENCE, "the job's tasks to end")


def test_a_job_that_begins_during_a_users_cancel_is_left_whole(
    make_cluster, write_script, tmp_path
):
    @hopstep.remote(num_cpus=0)
    def book():
        until((tmp_path / "go").exists, 600)
        return "booked"

    cluster = make_cluster(node="n0")
    earlier = hopstep.submit(time.sleep, 600).id
    hopstep.shutdown()
    words = [sys.executable, write_script(PURGE), tmp_path / "runs"]
    with subprocess.Popen(words, env=environment(cluster)) as frozen, ThreadPoolExecutor() as pool:
        try:
            eventually(lambda: lines(tmp_path / "runs"), PATIENCE)
            suspend(frozen)
            cancel = pool.submit(
                run_hopstep, "cancel", "--user=operator", cluster=cluster, check=False
            )
            with connected(cluster.file), pytest.raises(TaskCancelledError):
                hopstep.job(earlier).result(PATIENCE)
            hopstep.init(cluster.file)
            job = hopstep.submit(lambda: [book.remote()])
            cancel.result()
            note(tmp_path / "go")
            assert hopstep.get(job.result(PATIENCE)) == ["booked"]
        finally:
            frozen.kill()


def test_a_cancel_names_a_frozen_node_though_the_tasks_owner_has_died(make_cluster, tmp_path):
    @hopstep.remote(node="n2")
    def sit():
        note(tmp_path / "runs", hopstep.current().job_id)
        time.sleep(600)

    cluster = make_cluster(5, 1, node="n0")
    hopstep.remote(node="n1")(lambda: hopstep.get(sit.remote())).remote()
    (job,) = eventually(lambda: lines(tmp_path / "runs"), PATIENCE)
    os.kill(cluster.pid("n2"), signal.SIGSTOP)
    eventually(lambda: len(lines(tmp_path / "runs")) > 1, PATIENCE)
    cluster.kill("n1")
    eventually(lambda: len(lines(tmp_path / "runs")) > 2, PATIENCE)
    assert "n2" in run_hopstep("cancel", job, cluster=cluster, check=False).stderr


@pytest.mark.parametrize("then", ["saving waits", "a restore"])
def test_a_stored_cancel_reaches_its_client_from_another_group(write_script, tmp_path, then):
    with contextlib.closing(Machines(tmp_path, 3)) as machines, contextlib.ExitStack() as stack:
        machines.found()
        runs, env = tmp_path / "runs", environment(machines.file)
        words = [sys.executable, write_script(PURGE), runs]
        client = stack.enter_context(subprocess.Popen(words, env=env, stdout=-1, text=True))
        stack.callback(client.kill)
        (job,) = eventually(lambda: lines(runs), PATIENCE)
        suspend(client)
        machines.kill()
        machines.start(*machines.names)
        machines.settle()
        done = run_hopstep("cancel", job, cluster=machines.file, check=False)
        assert "its client does not answer" in done.stderr
        run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
        machines.kill()
        if then == "a restore":
            machines.wipe(*machines.names)
            run_hopstep("restore", tmp_path / "backup", "--data-dir", tmp_path / "n0")
        machines.start("n0", "n1")
        machines.hear("n1", "is serving")
        runs.with_suffix(".gate").touch()
        client.send_signal(signal.SIGCONT)
        assert client.communicate(timeout=PATIENCE)[0] == "TaskCancelledError\n"


def test_what_a_client_sent_before_it_heard_of_a_cancel_does_not_run(tmp_path):
    write = hopstep.remote(note)
    with RelayedNodes(tmp_path, 1) as nodes, ThreadPoolExecutor() as pool:
        hopstep.get([write.remote(tmp_path / "before") for _ in range(50)], timeout=PATIENCE)
        nodes.cut_off("client")
        ref = write.remote(tmp_path / "ran")
        saving = pool.submit(hopstep.submit, write, tmp_path / "ran")
        run_hopstep("cancel", "--user=operator", cluster=nodes.file, check=False)
        time.sleep(5.5)  # Any cancel bars launches for 5 s.
        nodes.mend()
        assert isinstance(saving.exception(PATIENCE), RefusedError)
        assert isinstance(ref.future().exception(PATIENCE), TaskCancelledError)
        eventually(lambda: not write.remote(tmp_path / "after").future().exception(), PATIENCE)
    assert not lines(tmp_path / "ran")


def test_a_cancel_that_is_not_stored_leaves_no_client_barred(write_script, tmp_path):
    script = """
        import time, hopstep
        call = hopstep.remote(abs)
        print(hopstep.get(call.remote(-1)), flush=True)
        input()
        while call.remote(-1).future().exception():
            time.sleep(0.1)
    """
    with contextlib.closing(Machines(tmp_path, 3)) as machines, contextlib.ExitStack() as stack:
        machines.found()
        machines.kill()
        machines.start("n0", "n1")
        machines.hear("n0", "is serving")
        words, env = [sys.executable, write_script(script)], environment(machines.file)
        client = stack.enter_context(subprocess.Popen(words, env=env, stdin=-1, stdout=-1))
        stack.callback(client.kill)
        assert client.stdout.readline() == b"1\n"
        suspend(client)
        done = run_hopstep("cancel", "--user=operator", cluster=machines.file, check=False)
        assert done.returncode == 1 and "No answer from client" in done.stdout
        client.send_signal(signal.SIGCONT)
        client.communicate(b"\n", timeout=PATIENCE)
        assert client.returncode == 0
