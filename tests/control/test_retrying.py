"""Listing saved jobs, and running a failed one again."""

import contextlib
import fcntl
import json
import signal
import subprocess
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_backup import issue, refusal, restored

import hopstep
from hopstep.exceptions import ObjectLostError, RefusedError, TaskCancelledError
from support import HOPSTEP, PATIENCE, environment, eventually, run_hopstep, run_script
from support.machines import connected
from traces import lines, note, until


def book(folder, order, rates=()):
    """Notes each run. It fails until the folder has `fixed`, and waits while that has `held`."""
    with (folder / "runs").open("a") as runs:
        print(order, file=runs)
    while (folder / "held").exists():
        time.sleep(0.02)
    if not (folder / "fixed").exists():
        raise KeyError("NOK")
    return order, hopstep.get(list(rates)), hopstep.current().labels


def runs(folder):
    return (folder / "runs").read_text().split() if (folder / "runs").exists() else []


def failed(folder, order, *args, call=book, **options):
    job = hopstep.submit(call, folder, order, *args, **options)
    with pytest.raises(KeyError, match="NOK"):
        job.result(PATIENCE)
    return job


def rows(cluster, *words):
    return json.loads(run_hopstep("jobs", "--saved", "--json", *words, cluster=cluster).stdout)[
        "jobs"
    ]


def ids(cluster, *words):
    return [row["job_id"] for row in rows(cluster, *words)]


@pytest.fixture
def tag():
    """Tells a test's jobs from the others on the shared cluster."""
    return uuid.uuid4().hex


def labelled(tag):
    return hopstep.remote(book).options(labels={"test": tag})


def test_saved_jobs_are_listed_newest_first_and_found_by_key(cluster, tmp_path, tag):
    call, mine = labelled(tag), f"--label=test={tag}"
    bad = failed(tmp_path, "A", call=call, key=f"\x1b[2J{tag}")
    (tmp_path / "fixed").touch()
    good = hopstep.submit(call, tmp_path, "B", key=tag.encode() * 100)
    good.result(PATIENCE)
    (tmp_path / "held").touch()
    running, cancelled = hopstep.submit(call, tmp_path, "C"), hopstep.submit(call, tmp_path, "D")
    cancelled.cancel()

    listed = rows(cluster, mine)
    assert [(it["job_id"], it["state"]) for it in listed] == [
        (cancelled.id, "cancelled"),
        (running.id, "running"),
        (good.id, "succeeded"),
        (bad.id, "failed"),
    ]
    assert [it["key"] for it in listed] == [None, None, (tag * 100)[:1021] + "...", f"\x1b[2J{tag}"]
    assert [it["error"] for it in listed[1:]] == [None, None, "KeyError: 'NOK'"]
    assert all((it["function"], it["labels"]) == ("book", {"test": tag}) for it in listed)
    assert ids(cluster, mine, "--state=failed") == [bad.id]
    assert ids(cluster, mine, "--function=other") == []
    text = run_hopstep("jobs", "--saved", mine, cluster=cluster).stdout
    assert len(text.splitlines()) == 5
    assert "KeyError: 'NOK'" in text and "\x1b" not in text
    assert "failed or cancelled" in refusal("jobs", "--saved", "--state=lost", cluster=cluster)

    assert hopstep.job(key=tag * 100) == good
    in_a_task = hopstep.remote(lambda: hopstep.job(key=tag * 100)).remote()
    assert hopstep.get(in_a_task, timeout=PATIENCE) == good
    with pytest.raises(ObjectLostError, match="no saved job of this user has the key"):
        hopstep.job(key=tag)
    for job, why in (running, "is still running"), (good, "has succeeded"):
        with pytest.raises(RefusedError, match=why):
            job.retry()
    (tmp_path / "held").unlink()
    assert cancelled.retry().result(PATIENCE)[0] == "D"
    with pytest.raises(TaskCancelledError):
        cancelled.result(PATIENCE)


def test_a_listing_of_many_pages_has_each_job_once(make_cluster):
    cluster = make_cluster(1)
    with ThreadPoolExecutor(8) as pool:
        jobs = list(pool.map(lambda n: hopstep.submit(abs, n, key=f"{n:01000}").id, range(400)))
    assert sorted(ids(cluster)) == sorted(jobs)


def test_retries_of_one_job_give_one_new_job_which_its_key_names(cluster, tmp_path, tag):
    first = failed(tmp_path, "A", [hopstep.put(7)], call=labelled(tag), key=tag)
    second = first.retry()
    with pytest.raises(KeyError):
        second.result(PATIENCE)
    (tmp_path / "fixed").touch()
    assert first.retry() == second

    with ThreadPoolExecutor(3) as pool:
        by_command = pool.submit(run_hopstep, "retry", second.id, cluster=cluster)
        by_task = hopstep.remote(lambda: second.retry()).remote()
        by_client = pool.submit(second.retry)
    third = by_client.result()
    assert by_command.result().stdout == f"{third.id}\n"
    assert hopstep.get(by_task, timeout=PATIENCE) == third
    assert third.result(PATIENCE) == ("A", [7], {"test": tag})

    assert hopstep.job(key=tag) == hopstep.submit(book, tmp_path, "B", key=tag) == third
    crashed = hopstep.remote(max_retries=0)(lambda: signal.raise_signal(signal.SIGKILL)).remote()
    assert hopstep.submit(book, tmp_path, crashed, key=tag) == third
    with pytest.raises(KeyError):
        first.result(PATIENCE)
    assert runs(tmp_path) == ["A"] * 3
    assert [
        (it["job_id"], it["key"], it["retry_of"], it["retried_as"])
        for it in rows(cluster, f"--label=test={tag}")
    ] == [
        (third.id, tag, second.id, None),
        (second.id, tag, first.id, third.id),
        (first.id, tag, None, second.id),
    ]
    assert "no saved job has the id" in refusal("retry", "4000000000000000-1", cluster=cluster)
    assert "not a saved job" in refusal("retry", hopstep.job(by_task).id, cluster=cluster)


def test_a_submit_may_retry_a_failed_job_with_its_own_call(cluster, tmp_path, tag):
    again = {"key": tag, "if_failed": "retry"}
    first = failed(tmp_path, "A", **again)
    assert hopstep.submit(book, tmp_path, "B", key=tag) == first
    (tmp_path / "held").touch()
    second = hopstep.submit(book, tmp_path, "C", **again)
    assert hopstep.submit(book, tmp_path, "D", **again) == first.retry() == second != first
    eventually(lambda: "C" in runs(tmp_path))
    second.cancel()
    assert hopstep.submit(book, tmp_path, "E", **again) == second
    assert runs(tmp_path) == ["A", "C"]
    for options in {"if_failed": "retry"}, {"key": tag, "if_failed": "again"}:
        with pytest.raises(ValueError, match="if_failed"):
            hopstep.submit(book, tmp_path, "F", **options)


SCRIPT = """
import hopstep, rates

def price(km):
    return rates.rate("NOK") * km + {toll}

if __name__ == "__main__":
    print(hopstep.submit(price, 10).id)
"""


@pytest.mark.debugger
def test_a_retry_runs_the_code_in_a_folder(cluster, tmp_path):
    for name, table, toll in ("old", {}, 1), ("new", {"NOK": 3}, 2):
        (tmp_path / name).mkdir()
        (tmp_path / name / "rates.py").write_text(f"def rate(name):\n    return {table}[name]\n")
        (tmp_path / name / "main.py").write_text(SCRIPT.format(toll=toll))
    old = run_script(tmp_path / "old/main.py", cluster=cluster).stdout.strip()
    with pytest.raises(KeyError):
        hopstep.job(old).result(PATIENCE)
    assert "has none of" in refusal("retry", old, "--code", tmp_path, cluster=cluster)
    words = "retry", old, "--code", tmp_path / "new"
    new = run_hopstep(*words, cluster=cluster).stdout.strip()
    assert hopstep.job(new).result(PATIENCE) == 32
    assert "this code is not used" in run_hopstep(*words, cluster=cluster).stderr


@pytest.mark.debugger
def test_a_record_gives_a_task_the_retry_that_its_submit_got(cluster, tmp_path, tag):
    from hopstep.debug import Session

    @hopstep.remote(record=True)
    def front():
        new = hopstep.submit(book, tmp_path, "B", key=tag, if_failed="retry")
        return new.id, hopstep.submit(book, tmp_path, "C", key=tag).id

    first = failed(tmp_path, "A", key=tag)
    (tmp_path / "fixed").touch()
    ref = front.remote()
    assert hopstep.get(ref, timeout=PATIENCE) == (first.retry().id,) * 2
    with Session() as session:
        assert session.open(hopstep.job(ref).id, PATIENCE).differs is None


def test_an_engineer_lists_and_retries_only_their_own_jobs(make_cluster, tmp_path):
    cluster = make_cluster(1, connect=False)
    roles = {"ada": "engineer", "bob": "engineer", "cy": "oncall"}
    ada, bob, cy = (issue(cluster, user, role, tmp_path / user) for user, role in roles.items())
    with connected(ada):
        job = failed(tmp_path, "A", key="order")
    assert (ids(ada), ids(bob), ids(cy), ids(cy, "--user=bob")) == ([job.id], [], [job.id], [])
    assert "oncall role" in refusal("jobs", "--saved", "--user=ada", cluster=bob)
    with connected(bob):
        with pytest.raises(PermissionError, match="ada's: retrying it needs the oncall role"):
            job.retry()
        with pytest.raises(PermissionError):
            hopstep.get(hopstep.remote(lambda: job.retry()).remote(), timeout=PATIENCE)
        with pytest.raises(ObjectLostError):
            hopstep.job(key="order")
    (tmp_path / "fixed").touch()
    new = run_hopstep("retry", job.id, cluster=cy).stdout.strip()
    with connected(ada):
        assert hopstep.job(key="order").id == new
        assert hopstep.job(new).result(PATIENCE)[0] == "A"
    audit = cluster.data_dir("n0") / "audit.log"
    eventually(lambda: f'"cy" retries job {job.id} as job {new}' in audit.read_text())
    assert f'"bob" lacks the role to retry job {job.id}' in audit.read_text()


def charge(folder):
    """Holds a lock that no other attempt may find held."""
    with (folder / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        (folder / "charging").touch()
        while not (folder / "fixed").exists():
            with contextlib.suppress(BaseException):
                time.sleep(0.02)
        (folder / "charged").touch()


def leave_a_child(folder, node):
    child = hopstep.remote(charge).options(node=node, max_retries=0).remote(folder)
    if (folder / "fixed").exists():
        return hopstep.get(child)
    while not (folder / "may fail").exists():
        time.sleep(0.02)
    raise KeyError("NOK")


def test_a_retry_waits_for_the_old_jobs_tasks(cluster, tmp_path):
    job = hopstep.submit(leave_a_child, tmp_path, "n1")
    eventually((tmp_path / "charging").exists, PATIENCE)
    (tmp_path / "may fail").touch()
    with pytest.raises(KeyError):
        job.result(PATIENCE)
    words, pipe = [*HOPSTEP, "retry", job.id], subprocess.PIPE
    with subprocess.Popen(
        words, env=environment(cluster), stdout=pipe, stderr=pipe, text=True
    ) as command:
        try:
            assert f"waiting for the tasks of job {job.id} to end on" in command.stderr.readline()
            assert ids(cluster, "--function=leave_a_child", "--state=running") == []
        finally:
            (tmp_path / "fixed").touch()
        assert hopstep.job(command.stdout.read().strip()).result(PATIENCE) is None


def charge_slowly(folder):
    note(folder / "charging")
    until((folder / "answered").exists)
    note(folder / "charges")


def book_once(folder, through):
    """Its first run gives up on a charge, which goes on."""
    if lines(folder / "charges"):
        return "already charged"
    if through == "thread":
        ThreadPoolExecutor().submit(charge_slowly, folder)
    elif through == "subprocess":
        script = "echo > charging; until [ -e answered ]; do sleep 0.1; done; echo 1 > charges"
        subprocess.Popen(["sh", "-c", script], cwd=folder)
    else:
        ref = hopstep.get_actor(through).run.remote(charge_slowly, folder)
    until((folder / "charging").exists)
    if through.endswith("cancelled"):
        hopstep.cancel(ref)
        hopstep.wait([ref])
    raise KeyError("NOK")


@hopstep.remote
class Till:
    def run(self, function, *args):
        function(*args)


def test_a_retry_waits_for_what_the_old_job_has_left(cluster, tmp_path, tag):
    till, other = (Till.options(name=name).remote() for name in (tag, tag + "cancelled"))

    def check(through):
        (folder := tmp_path / through).mkdir()
        job = failed(folder, through, call=book_once, key=tag + through)
        with pytest.raises(RefusedError, match="an actor's call or a thread that has yet to end"):
            job.retry()
        (folder / "answered").touch()
        new = hopstep.submit(book_once, folder, through, key=tag + through, if_failed="retry")
        assert (new.result(PATIENCE), len(lines(folder / "charges"))) == ("already charged", 1)

    with ThreadPoolExecutor() as pool:
        list(pool.map(check, ["thread", "subprocess", tag, tag + "cancelled"]))
    job = failed(tmp_path, tag, call=book_once)
    assert job.retry(force=True) != job
    hopstep.kill(till)
    hopstep.kill(other)


@hopstep.remote
class Drawer:
    def charge(self):
        time.sleep(3600)


def finish_a_task():
    return hopstep.get(hopstep.remote(lambda: 1).options(node="n1").remote())


def start_a_thread():
    start = hopstep.remote(lambda: threading.Thread(target=time.sleep, args=[3600]).start())
    return hopstep.get(start.options(node="n1").remote())


def call_an_actor():
    hopstep.get_actor("drawer").charge.remote()


def book_after(folder, order, leave):
    hopstep.get(hopstep.remote(leave).options(node="n0").remote())
    book(folder, order)


def test_a_retry_names_a_silent_node_on_which_the_old_job_may_run(make_cluster, tmp_path):
    cluster = make_cluster(2, node="n0")
    _drawer = Drawer.options(name="drawer", node="n1").remote()
    top = hopstep.remote(book_after).options(node="n0")
    other = failed(tmp_path, "B", finish_a_task, call=top)
    with_thread = failed(tmp_path, "C", start_a_thread, call=top)
    with_call = failed(tmp_path, "D", call_an_actor, call=top)
    job = hopstep.submit(hopstep.remote(leave_a_child).options(node="n0"), tmp_path, "n1")
    eventually((tmp_path / "charging").exists, PATIENCE)
    cluster.freeze("n1")
    (tmp_path / "may fail").touch()
    with pytest.raises(KeyError):
        job.result(PATIENCE)
    with pytest.raises(RefusedError, match="no answer from n1"):
        job.retry()
    assert other.retry() != other
    with pytest.raises(RefusedError, match="no answer from n1"):
        with_thread.retry()
    with pytest.raises(RefusedError, match="no answer from n1"):
        with_call.retry()
    assert with_call.retry(force=True) != with_call
    cluster.kill("n1")
    (tmp_path / "fixed").touch()
    cluster.up()
    assert job.retry().result(PATIENCE) is None


def test_the_old_jobs_expiry_does_not_free_the_key(make_machines, tmp_path):
    machines = make_machines(1)
    machines.found(options=("--retention=5s",))
    (tmp_path / "held").touch()
    with connected(machines.file):
        first = hopstep.submit(book, tmp_path, "A", key="order")
        first.cancel()
        second = first.retry()
        eventually(lambda: ids(machines.file) == [second.id], PATIENCE)
        assert hopstep.submit(book, tmp_path, "B", key="order") == second
        assert hopstep.job(key="order") == second
        second.cancel()
        eventually(lambda: not ids(machines.file), PATIENCE)
        assert hopstep.submit(book, tmp_path, "C", key="order") != second
    assert "B" not in runs(tmp_path)


def test_retries_outlast_leaders_snapshots_restarts_and_a_restore(make_machines, tmp_path):
    (tmp_path / "witness").mkdir()
    machines = make_machines(3, witness=tmp_path / "witness")
    machines.found()
    leader = machines.leader()
    with connected(machines.file):
        jobs = [failed(tmp_path, f"O-{n}", key=f"O-{n}") for n in range(12)]
        (tmp_path / "fixed").touch()
        with ThreadPoolExecutor(4) as pool:
            retries = [pool.submit(job.retry) for job in jobs[:10] for _ in range(2)]
            retries[0].result()
            machines.kill(leader)
        # The leader's death may have been taken for silence.
        machines.wipe(leader)
        machines.start(leader)
        machines.settle()
        new = [job.retry() for job in jobs[:10]]
        for index, retry in enumerate(retries):
            if not isinstance(retry.exception(), RefusedError):
                assert retry.result() == new[index // 2]
        assert [job.result(PATIENCE)[0] for job in new] == [f"O-{n}" for n in range(10)]
    listed = ids(machines.file)
    assert sorted(listed) == sorted(job.id for job in jobs + new)

    def check(file, unretried):
        assert ids(file)[-len(listed) :] == listed
        for n, job in enumerate(new):
            assert hopstep.submit(book, tmp_path, "again", key=f"O-{n}") == jobs[n].retry() == job
        assert jobs[unretried].retry().result(PATIENCE)[0] == f"O-{unretried}"

    machines.reboot()
    machines.start(*machines.names)
    machines.settle()
    with connected(machines.file):
        check(machines.file, 10)
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    # A restored store's rows reach the other voters only as a snapshot.
    with restored(tmp_path / "backup", 3) as cluster:
        cluster.kill("n0")
        check(cluster, 11)
    assert "again" not in runs(tmp_path)


@hopstep.remote(max_concurrency=2)
class TwoTills:
    def run(self, function, *args):
        function(*args)


def test_a_call_that_was_cancelled_before_it_began_holds_no_retry_back(cluster, tmp_path, tag):
    tills = TwoTills.options(name=tag).remote()
    busy = [tills.run.remote(charge_slowly, tmp_path) for _ in range(2)]
    until(lambda: len(lines(tmp_path / "charging")) == 2)

    def give_up(folder, name):
        ref = hopstep.get_actor(name).run.remote(note, folder / "ran")
        hopstep.wait([ref], timeout=0.5)
        hopstep.cancel(ref)
        raise KeyError("NOK")

    job = failed(tmp_path, tag, call=give_up)
    assert job.retry() != job
    (tmp_path / "answered").touch()
    hopstep.get(busy, timeout=PATIENCE)
    hopstep.kill(tills)
