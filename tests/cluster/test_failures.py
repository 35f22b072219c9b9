"""`hopstep failures`: each error is kept where it began."""

import json
import os
import signal
import time

import pytest

import hopstep
from support import run_hopstep


@hopstep.remote
def leg(order, km):
    return 120 / km


@hopstep.remote
def route(order, km):
    return hopstep.get(leg.options(node="n1").remote(order, km))


@hopstep.remote
def flaky():
    assert hopstep.current().attempt > 1


def listed(cluster, *words):
    return json.loads(run_hopstep("failures", "--json", *words, cluster=cluster).stdout)["failures"]


def settle(*refs):
    return [ref.future().exception() for ref in refs]


def test_failures_outlast_their_client_and_are_listed_where_they_began(make_cluster):
    cluster = make_cluster(2, 1)
    assert "No failures" in run_hopstep("failures", cluster=cluster).stdout
    began = time.time()
    settle(*[route.options(node="n0").remote(f"order-{n}", n % 2) for n in range(6)])
    hopstep.shutdown()
    rows = listed(cluster)
    assert [row["args"] for row in sorted(rows, key=lambda row: row["args"])] == [
        f"'order-{n}', 0" for n in (0, 2, 4)
    ]
    for row in rows:
        assert (row["function"], row["node"], row["attempt"]) == ("leg", "n1", 1)
        assert row["error"] == "ZeroDivisionError: division by zero"
        assert "return 120 / km" in row["traceback"] and row["job_id"] != row["task_id"]
        assert began - 1 < row["time"] < time.time() + 1
    _, group, _ = run_hopstep("failures", cluster=cluster).stdout.splitlines()
    assert group.split()[:2] == ["3", "leg"] and rows[0]["task_id"] in group
    assert run_hopstep("failures", "--function", "leg", cluster=cluster).stdout.count("order-") == 3
    assert "return 120 / km" in run_hopstep("failures", rows[0]["task_id"], cluster=cluster).stdout
    assert listed(cluster, "--function", "route") == listed(cluster, "--since", "0s") == []
    unknown = run_hopstep("failures", "8000000000000001-1", cluster=cluster, check=False)
    assert unknown.returncode == 1 and "no failure of task" in unknown.stderr


def test_a_failure_names_the_call_that_began_its_job(make_cluster):
    cluster = make_cluster(2, 1)

    @hopstep.remote(node="n0")
    def quote(customer):
        return hopstep.get(route.remote("first leg", 0))

    settle(quote.remote("acme"))
    hopstep.shutdown()
    [row] = listed(cluster)
    text = run_hopstep("failures", row["task_id"], cluster=cluster).stdout
    assert f"job {row['job_id']}: quote('acme')" in text
    assert "oncall" not in run_hopstep("failures", cluster=cluster).stdout


def test_crashes_and_timeouts_are_listed_once_with_their_cause(make_cluster):
    cluster = make_cluster(2, 1)

    def crash():
        os.kill(os.getpid(), signal.SIGSEGV)

    def dawdle():
        time.sleep(3600)

    def parent():
        hopstep.get(hopstep.remote(crash, max_retries=1, node="n1").remote())

    cancelled = hopstep.remote(dawdle).remote()
    hopstep.cancel(cancelled)
    late = hopstep.remote(dawdle, timeout=0.1, max_retries=0).remote()
    settle(hopstep.remote(parent).remote(), late, cancelled)
    assert settle(flaky.options(retry_exceptions=True).remote()) == [None]
    errors = {row["function"]: row["error"] for row in listed(cluster)}
    assert len(listed(cluster)) == 2
    assert errors["crash"].startswith("WorkerCrashedError") and "SEGV" in errors["crash"]
    assert errors["dawdle"].startswith("TaskTimeoutError")
    retried = [row["function"] for row in listed(cluster, "--retried") if row["retried"]]
    assert sorted(retried) == ["crash", "flaky"]
    assert "SEGV" in (cluster.data_dir("n1") / "node.log").read_text()


@pytest.mark.parametrize("saved", [False, True])
def test_an_engineer_sees_only_their_own_failures(make_cluster, tmp_path, saved):
    cluster = make_cluster(2, 1, connect=False)
    for user, role in (("ada", "engineer"), ("bob", "engineer"), ("cleo", "oncall")):
        run_hopstep("credentials", "issue", user, "--role", role, cluster=cluster, cwd=tmp_path)
    ada, bob, cleo = (tmp_path / user / "cluster.json" for user in ("ada", "bob", "cleo"))
    hopstep.init(ada)
    with pytest.raises(ZeroDivisionError):
        hopstep.submit(route, "x", 0).result() if saved else hopstep.get(route.remote("x", 0))
    (row,) = listed(ada)
    assert row["user"] == "ada" and [it["task_id"] for it in listed(cleo)] == [row["task_id"]]
    assert listed(bob) == [] and "1 of other users" in run_hopstep("failures", cluster=bob).stdout
    refused = run_hopstep("failures", row["task_id"], cluster=bob, check=False)
    assert refused.returncode == 1 and "oncall" in refused.stderr and not refused.stdout


def test_a_failures_text_cannot_drive_the_terminal(make_cluster):
    cluster = make_cluster(1, 1)

    def shout(text):
        raise ValueError(text + "é" * 100_000)

    settle(hopstep.remote(shout).remote("\x1b[2J\n"))
    (row,) = listed(cluster)
    for words in ([], ["--function", "shout"], [row["task_id"]]):
        text = run_hopstep("failures", *words, cluster=cluster).stdout
        assert "\x1b" not in text and "\\x1b[2J" in text and len(text) < 20_000
