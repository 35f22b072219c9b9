"""Which job a key names, and who gets its result."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from started_nodes import started

import hopstep
from hopstep.exceptions import GetTimeoutError, ObjectLostError, RefusedError, TaskCancelledError
from support import HOPSTEP, PATIENCE, environment, eventually, is_running, run_hopstep, run_script


@contextlib.contextmanager
def connected_as(cluster, folder, user, role="engineer"):
    if not (folder / user).exists():
        words = ["credentials", "issue", user, "--role", role, "--out", folder / user]
        run_hopstep(*words, cluster=cluster)
    hopstep.shutdown()
    hopstep.init(folder / user / "cluster.json")
    try:
        yield
    finally:
        hopstep.shutdown()


@hopstep.remote
def gated(gate, value):
    gate.with_suffix(".began").touch()
    while not gate.exists():
        time.sleep(0.01)
    return value


@hopstep.remote
def submit_inside(key):
    return hopstep.submit(format, "inside", key=key).result()


@hopstep.remote
def spread():
    return hopstep.get(
        [hopstep.remote(format).options(node=it).remote(it) for it in hopstep.nodes()]
    )


def is_gone(job_id):
    try:
        hopstep.job(job_id).result(PATIENCE)
    except TaskCancelledError:
        return False
    except ObjectLostError:
        return True
    return False


def test_two_users_with_one_key_have_a_job_each(shared_cluster, tmp_path):
    key = str(tmp_path)
    for arguments in ("first", "again"):
        for user in ("ada", "bob"):
            with connected_as(shared_cluster, tmp_path, user):
                job = hopstep.submit(format, f"{user}'s {arguments}", key=key)
                assert job.result(PATIENCE) == f"{user}'s first"
                assert hopstep.get(submit_inside.remote(key)) == f"{user}'s first"


@hopstep.remote
def read(job):
    return job.result()


def test_anothers_result_needs_the_oncall_role(shared_cluster, tmp_path):
    with connected_as(shared_cluster, tmp_path, "ada"):
        job = hopstep.submit(gated, tmp_path / "gate", "private")
    with connected_as(shared_cluster, tmp_path, "bob"), pytest.raises(PermissionError, match="ada"):
        job.result(PATIENCE)
    (tmp_path / "gate").touch()
    for user, role in [("ada", "engineer"), ("grace", "oncall")]:
        with connected_as(shared_cluster, tmp_path, user, role):
            assert job.result(PATIENCE) == hopstep.get(read.remote(job)) == "private"
    with connected_as(shared_cluster, tmp_path, "bob"):
        in_task, in_job = read.remote(job), hopstep.submit(read, job)
        for attempt in (job.result, lambda: hopstep.get(in_task), in_job.result):
            with pytest.raises(PermissionError, match="ada"):
                attempt()


SUBMIT = """
    import hopstep, sys
    job = hopstep.submit(format, sys.argv[1], key="nightly")
    print(job.result(30))
"""


def test_a_poll_keeps_no_answer_past_its_time(tmp_path, write_script):
    script, gate = write_script(SUBMIT), tmp_path / "gate"
    with started(tmp_path, 1, "--retention=2s") as nodes:
        job = hopstep.submit(gated, gate, "Monday", key="nightly")
        with pytest.raises(GetTimeoutError):
            job.result(timeout=0)
        gate.touch()
        eventually(
            lambda: run_script(script, "Tuesday", cluster=nodes, check=False).stdout == "Tuesday\n"
        )
        with contextlib.suppress(ObjectLostError):
            assert hopstep.job(job.id).result(PATIENCE) == "Tuesday"


def test_a_poll_that_found_no_job_does_not_hide_a_later_one(make_cluster, write_script):
    make_cluster(nodes=1)
    job = hopstep.submit(format, 0, key="nightly")
    hopstep.shutdown()
    cluster = make_cluster(nodes=1)
    cluster.freeze("n0")
    with pytest.raises(GetTimeoutError):
        job.result(timeout=0)
    cluster.thaw("n0")
    run_script(write_script(SUBMIT), "Tuesday", cluster=cluster)
    assert hopstep.job(job.id).result(PATIENCE) == "Tuesday"


def test_a_cancelled_jobs_key_can_be_used_as_soon_as_it_is_free(tmp_path):
    with started(tmp_path, 2, "--retention=1s"):
        job = hopstep.submit(gated, tmp_path / "gate", 0, key="nightly")
        assert job.cancel()
        eventually(lambda: is_gone(job.id))
        assert hopstep.submit(spread, key="nightly").result(PATIENCE) == ["n0", "n1"]


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL], ids=["left", "killed"])
def test_cancel_user_reaches_the_jobs_of_a_node_that_has_just_gone(make_cluster, tmp_path, number):
    cluster = make_cluster(nodes=4, workers=1, connect=False)
    rows = json.loads(run_hopstep("status", "--json", cluster=cluster).stdout)["nodes"]
    owner = next(row["name"] for row in rows if not row["voter"])
    with hopstep.init(cluster.file, node=owner):
        jobs = [hopstep.submit(gated, tmp_path / "gate", index).id for index in range(10)]
    pid = cluster.pid(owner)
    os.kill(pid, number)
    eventually(lambda: not is_running(pid))
    said = run_hopstep("cancel", "--user", "operator", cluster=cluster, check=False).stdout
    assert said.endswith("Cancelled 10 jobs of operator.\n")
    (tmp_path / "gate").touch()
    with hopstep.init(cluster.file):
        for job in jobs:
            with pytest.raises(TaskCancelledError):
                hopstep.job(job).result(PATIENCE)


def test_cancel_user_counts_the_jobs_of_a_node_that_is_evicted_late(make_cluster, tmp_path):
    cluster = make_cluster(nodes=4, workers=2, connect=False)
    rows = json.loads(run_hopstep("status", "--json", cluster=cluster).stdout)["nodes"]
    owner = next(row["name"] for row in rows if not row["voter"])
    gateway, *others = (row["name"] for row in rows if row["voter"])
    with hopstep.init(cluster.file, node=owner):
        for index in range(10):
            hopstep.submit(gated.options(node=gateway), tmp_path / "gate", index)
        eventually((tmp_path / "gate.began").exists, PATIENCE)
    with ThreadPoolExecutor() as pool:
        for name in [*others, owner]:
            cluster.freeze(name)
        command = pool.submit(
            run_hopstep, "cancel", "--user", "operator", cluster=cluster, check=False
        )
        # Its first round gives up on the voters after five seconds.
        time.sleep(8)
        for name in others:
            cluster.thaw(name)
        done = command.result()
    # Only the frozen owner knew that it ran none of these jobs' tasks.
    assert done.stdout.endswith(f" {owner}.\nCancelled 10 jobs of operator.\n")
    assert done.returncode == 1 and "tasks may run on" in done.stderr


def test_cancel_user_bars_the_running_client_and_not_the_next(make_cluster, tmp_path):
    cluster = make_cluster(nodes=2)
    hopstep.submit(gated, tmp_path / "gate", 0)
    eventually((tmp_path / "gate.began").exists)
    run_hopstep("cancel", "--user", "operator", cluster=cluster)
    with pytest.raises(RefusedError, match="cancelled"):
        hopstep.submit(spread, key="rerun")
    hopstep.shutdown()
    hopstep.init(cluster.file)
    assert hopstep.submit(spread, key="rerun").result(PATIENCE) == ["n0", "n1"]
    assert hopstep.get(spread.remote()) == ["n0", "n1"]


@hopstep.remote(max_retries=0)
def checkout(gate, key):
    return hopstep.submit(format, gated.remote(gate, 120), key=key).result()


def test_a_task_that_is_cancelled_in_submit_leaves_the_key_free(cluster, tmp_path):
    gate = tmp_path / "gate"
    first = checkout.remote(gate, str(gate))
    eventually((tmp_path / "gate.began").exists)
    hopstep.cancel(first)
    hopstep.wait([first])
    time.sleep(0.5)  # For its child's cancellation to come back.
    gate.touch()
    assert hopstep.get(checkout.remote(gate, str(gate))) == "120"


def test_cancel_reports_what_was_stored(tmp_path):
    """The owner agrees while there is no majority, and is then lost."""
    with started(tmp_path, 4) as nodes:
        (owner,) = (it["name"] for it in nodes.status()["nodes"] if not it["voter"])
        voters = set(nodes.names) - {owner}
        hopstep.shutdown()
        hopstep.init(nodes.file, node=owner)
        job = hopstep.submit(gated.options(node=owner), tmp_path / "gate", "paid")
        eventually((tmp_path / "gate.began").exists)
        nodes.kill(*voters)
        words = [*HOPSTEP, "cancel", job.id]
        with subprocess.Popen(words, env=environment(nodes), stderr=sys.stderr) as command:
            eventually(lambda: "cancels job" in nodes.said(owner))
            command.send_signal(signal.SIGSTOP)
            try:
                nodes.kill(owner)
                (tmp_path / "gate").touch()
                for name in nodes.names:
                    nodes.start(name)
                assert job.result(PATIENCE) == "paid"
            finally:
                command.send_signal(signal.SIGCONT)
            assert command.wait(PATIENCE) == 1


def test_a_jobs_code_counts_towards_its_limit(cluster):
    table = bytes(100 << 20)
    with pytest.raises(RefusedError, match=r"arguments and code come to 90\d MiB"):
        hopstep.submit(lambda rows: len(table), bytes(800 << 20))


def test_cancel_user_reaches_a_client_that_is_between_two_calls(make_cluster, tmp_path):
    cluster = make_cluster(nodes=2)
    assert hopstep.get(spread.remote()) == ["n0", "n1"]
    run_hopstep("cancel", "--user", "operator", cluster=cluster, check=False)
    with pytest.raises(TaskCancelledError):
        hopstep.get(hopstep.remote(format).remote(1))


@hopstep.remote
def launch_and_end(gate):
    gated.remote(gate, 0)
    # In a saved job, a task that returned would wait for its child.
    raise KeyError


@hopstep.remote
def cancel_own_job(gate):
    hopstep.wait([launch_and_end.remote(gate)])
    eventually(gate.with_suffix(".began").exists)
    hopstep.job(hopstep.current().job_id).cancel()
    time.sleep(PATIENCE)


@pytest.mark.parametrize("saved", [False, True])
def test_a_task_that_cancels_its_own_job_ends_all_of_it(make_cluster, tmp_path, saved):
    cluster, gate = make_cluster(nodes=2), tmp_path / "gate"
    with pytest.raises(TaskCancelledError):
        if saved:
            hopstep.submit(cancel_own_job, gate).result(PATIENCE)
        else:
            hopstep.get(cancel_own_job.remote(gate), timeout=PATIENCE)

    def is_idle():
        nodes = json.loads(run_hopstep("top", "--json", cluster=cluster).stdout)["nodes"]
        return not any(node["running"] for node in nodes)

    eventually(is_idle, 10)


def test_a_submit_that_was_interrupted_leaves_its_key_free(cluster, tmp_path):
    def interrupt(*_):
        raise InterruptedError

    quote, key = gated.remote(tmp_path / "gate", 120), str(tmp_path)
    earlier = signal.signal(signal.SIGUSR1, interrupt)
    try:
        hopstep.submit(format, 0).result(PATIENCE)
        threading.Timer(0.5, os.kill, (os.getpid(), signal.SIGUSR1)).start()
        with pytest.raises(InterruptedError):
            hopstep.submit(format, quote, key=key)
    finally:
        signal.signal(signal.SIGUSR1, earlier)
    hopstep.cancel(quote)
    hopstep.wait([quote])
    assert hopstep.submit(format, 120, key=key).result(PATIENCE) == "120"


def test_a_submit_that_a_shutdown_cuts_short_saves_no_job(write_script, tmp_path):
    source = """
        import pathlib, sys, threading, time, hopstep

        folder, is_sent = pathlib.Path(sys.argv[1]), threading.Event()

        def until(path):
            while not path.exists():
                time.sleep(0.01)

        def book():
            try:
                is_sent.set()
                hopstep.submit(lambda _: (folder / "booked").touch(), quote)
            except hopstep.exceptions.RefusedError as error:
                print(error)
            finally:
                (folder / "answered").touch()

        hopstep.init(num_cpus=2)
        # The embedded cluster stays for this one.
        hopstep.submit(until, folder / "answered")
        quote = hopstep.remote(time.sleep).remote(600)
        threading.Thread(target=book).start()
        is_sent.wait()
        time.sleep(2)
        hopstep.shutdown()
    """
    said = run_script(write_script(source), tmp_path).stdout
    assert said == "the client shut down before the job had its arguments\n"
    assert not (tmp_path / "booked").exists()


def test_keys_that_are_users_names_are_each_users_own(cluster, tmp_path):
    for user, key in [("ada", "ada"), ("cy", "cy"), ("ada", "cy"), ("cy", "ada")]:
        with connected_as(cluster, tmp_path, user, "oncall"):
            job = hopstep.submit(format, f"{user}'s {key}", key=key)
            assert job.result(PATIENCE) == f"{user}'s {key}"
