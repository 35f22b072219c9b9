"""`job.cancel()` and `hopstep cancel` end any job, for good."""

import contextlib
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from runtime_tasks import announce, echo, gated

import hopstep
from hopstep.exceptions import TaskCancelledError
from support import eventually, is_running, run_hopstep, run_script


@hopstep.remote
def hang(path):
    announce(path, f"{os.getpid()} {hopstep.current().job_id}")
    time.sleep(3600)


@hopstep.remote
def leave_behind(path, raises=True):
    hang.options(node="n2").remote(path)
    # In a saved job, a task that returned would wait for its child.
    if raises:
        raise KeyError


@hopstep.remote
def stubborn(folder):
    hopstep.wait([leave_behind.options(node="n1").remote(folder / "stray")])
    with contextlib.suppress(BaseException):
        hopstep.get(hang.options(node="n1").remote(folder / "child"))
    return "carried on"


@hopstep.remote
def relay(path):
    """Each ends as soon as it has launched the next."""
    announce(path, hopstep.current().task_id)
    time.sleep(0.01)
    relay.options(scheduling_strategy="SPREAD").remote(path)
    raise KeyError


def started(path):
    eventually(path.exists)
    pid, job_id = path.read_text().split()
    return int(pid), job_id


@pytest.mark.parametrize("saved", [False, True])
@pytest.mark.parametrize("by", ["python", "command", "task"])
def test_a_job_ends_with_all_its_tasks(cluster, tmp_path, saved, by):
    bystander = gated.remote(tmp_path / "go", 7)
    if saved:
        result = hopstep.submit(stubborn, tmp_path).result
    else:
        result = stubborn.remote(tmp_path).future().result
    (child, job_id), (stray, _) = started(tmp_path / "child"), started(tmp_path / "stray")
    job = hopstep.job(job_id)
    if by == "command":
        assert job_id in run_hopstep("cancel", job_id, cluster=cluster).stdout
    else:
        assert job.cancel() if by == "python" else hopstep.get(hopstep.remote(job.cancel).remote())
    with pytest.raises(TaskCancelledError):
        result(timeout=30)
    eventually(lambda: not is_running(child) and not is_running(stray))
    (tmp_path / "go").touch()
    assert hopstep.get(bystander) == 7


def test_a_job_that_keeps_moving_ends_after_its_root(cluster, tmp_path):
    job = hopstep.submit(relay, tmp_path / "latest")
    with pytest.raises(KeyError):
        job.result(timeout=30)
    job.cancel()
    eventually(lambda: not job.cancel())
    latest = (tmp_path / "latest").read_text()
    time.sleep(1)
    assert (tmp_path / "latest").read_text() == latest
    with pytest.raises(KeyError):
        job.result()


def test_a_job_that_has_ended_keeps_its_result(cluster):
    job = hopstep.submit(echo, 5)
    assert (job.result(), job.cancel(), job.result()) == (5, False, 5)
    for job_id in (job.id, "4000000000000001-1", "8000000000000001-1"):
        done = run_hopstep("cancel", job_id, cluster=cluster, check=False)
        assert done.returncode == 1 and "is not running" in done.stderr


def test_a_cancelled_saved_job_stays_so_after_a_power_cut(make_cluster, tmp_path):
    cluster = make_cluster(3, 1)
    job = hopstep.submit(hang, tmp_path / "run", key="hung")
    started(tmp_path / "run")
    assert job.cancel()
    cluster.kill(*cluster.names)
    (tmp_path / "run").unlink()
    hopstep.shutdown()
    cluster.up()
    hopstep.init(cluster.file)
    with pytest.raises(TaskCancelledError, match="cancelled by"):
        hopstep.submit(hang, tmp_path / "run", key="hung").result(timeout=30)
    assert not (tmp_path / "run").exists()


def test_a_saved_job_is_cancelled_though_its_owner_has_just_fallen_silent(make_cluster, tmp_path):
    cluster = make_cluster(3, 1, node="n1")
    job = hopstep.submit(hang.options(node="n2"), tmp_path / "run")
    pid, _ = started(tmp_path / "run")
    hopstep.shutdown()
    hopstep.init(cluster.file, node="n0")
    cluster.freeze("n1")
    assert job.cancel()
    with pytest.raises(TaskCancelledError):
        job.result(timeout=30)
    eventually(lambda: not is_running(pid))


def test_only_the_oncall_role_cancels_another_users_job(cluster, tmp_path):
    for user, role in (("dan", "engineer"), ("eve", "oncall")):
        run_hopstep("credentials", "issue", user, "--role", role, cluster=cluster, cwd=tmp_path)
    saved, plain = hopstep.submit(hang, tmp_path / "saved"), hang.remote(tmp_path / "plain")
    hopstep.get(leave_behind.remote(tmp_path / "stray", raises=False))
    for name in ("saved", "plain", "stray"):
        pid, job_id = started(tmp_path / name)
        done = run_hopstep("cancel", job_id, cluster=tmp_path / "dan/cluster.json", check=False)
        assert done.returncode == 1 and "oncall" in done.stderr and is_running(pid)
        run_hopstep("cancel", job_id, cluster=tmp_path / "eve/cluster.json")
        eventually(lambda pid=pid: not is_running(pid))
    for read in (saved.result, plain.future().result):
        with pytest.raises(TaskCancelledError, match="by eve"):
            read(timeout=30)


FLOOD = """
    import collections, pathlib, sys, time
    import hopstep

    @hopstep.remote
    def backfill():
        time.sleep(3600)

    @hopstep.remote
    def fan_out():
        hopstep.get([backfill.remote() for _ in range(5)])

    jobs = [hopstep.submit(fan_out) for _ in range(3)]
    refs = [fan_out.remote()] + [backfill.remote() for _ in range(3000)]
    pathlib.Path(sys.argv[1]).touch()
    errors = collections.Counter()
    for read in [job.result for job in jobs] + [ref.future().result for ref in refs]:
        try:
            read()
        except Exception as error:
            errors[type(error).__name__] += 1
    print(dict(errors))
"""


@pytest.mark.parametrize("by", ["user", "client"])
def test_one_command_ends_a_flood_and_nobody_elses_work(make_cluster, write_script, tmp_path, by):
    cluster = make_cluster(3, 2)
    for user in ("dan", "fay"):
        run_hopstep("credentials", "issue", user, cluster=cluster, cwd=tmp_path)
    bystander = gated.remote(tmp_path / "go", 7)

    def load():
        rows = json.loads(run_hopstep("top", "--json", cluster=cluster).stdout)["clients"]
        return [
            it
            for it in rows
            if it["user"] == "dan" and it["running"] + it["blocked"] + it["queued"]
        ]

    with ThreadPoolExecutor() as pool:
        script, dan = write_script(FLOOD), tmp_path / "dan/cluster.json"
        flood = pool.submit(run_script, script, tmp_path / "launched", cluster=dan)
        eventually((tmp_path / "launched").exists)
        [row] = load()
        words = ("cancel", f"--{by}", row[by])
        refused = run_hopstep(*words, cluster=tmp_path / "fay/cluster.json", check=False)
        assert refused.returncode == 1 and "oncall" in refused.stderr and load()
        assert "Cancelled 3004 jobs" in run_hopstep(*words, cluster=cluster).stdout
        assert flood.result().stdout.strip() == "{'TaskCancelledError': 3004}"
    eventually(lambda: not load())
    (tmp_path / "go").touch()
    assert hopstep.get(bystander) == 7
    assert (
        "no running job"
        in run_hopstep("cancel", "--user", "dan", cluster=cluster, check=False).stderr
    )


def test_a_client_launches_again_some_seconds_after_all_its_jobs_were_cancelled(
    make_cluster, tmp_path
):
    cluster = make_cluster(2, 1)
    hung = hang.remote(tmp_path / "run")
    started(tmp_path / "run")
    run_hopstep("cancel", "--user", "operator", cluster=cluster)
    assert isinstance(hung.future().exception(), TaskCancelledError)
    eventually(lambda: echo.remote(1).future().exception() is None)


def test_several_jobs_are_cancelled_though_one_has_ended(cluster, tmp_path):
    refs = [hang.remote(tmp_path / name) for name in "ab"]
    first, second = (started(tmp_path / name)[1] for name in "ab")
    done = run_hopstep("cancel", first, "8000000000000001-1", second, cluster=cluster, check=False)
    assert done.returncode == 1 and "8000000000000001-1 is not running" in done.stderr
    assert all(isinstance(ref.future().exception(), TaskCancelledError) for ref in refs)
