"""`jobs` shows users, narrows and groups jobs, and keeps one until its last task ends."""

import json

import pytest
from debuggees import gated

import hopstep
from support import eventually, run_hopstep


@hopstep.remote
def starter(gate, returns):
    ref = gated.options(node="n1").remote(gate, 7)
    return hopstep.current().job_id, ref if returns else None


def jobs(cluster, *words):
    return json.loads(run_hopstep("jobs", "--json", *words, cluster=cluster).stdout)["jobs"]


@pytest.mark.parametrize("returns", [False, True])
def test_a_job_is_listed_once_until_its_last_task_ends(make_cluster, gate, returns):
    cluster = make_cluster(2, 1)
    job_id, _ref = hopstep.get(starter.options(node="n0").remote(gate, returns))
    rows = lambda: [(job["job_id"], job["function"], job["state"]) for job in jobs(cluster)]  # noqa: E731
    eventually(lambda: rows() == [(job_id, "gated", "running")])
    gate.touch()
    eventually(lambda: rows() == [])


def test_jobs_are_narrowed_and_grouped(make_cluster, gate, tmp_path):
    cluster = make_cluster(1, 1, connect=False)
    run_hopstep("credentials", "issue", "ada", cluster=cluster, cwd=tmp_path)
    hopstep.init(tmp_path / "ada/cluster.json")
    for number in range(60):
        gated.remote(gate, number)
    starter.remote(gate, False)
    eventually(lambda: len(jobs(cluster, "--user", "ada")) == 61)
    assert jobs(cluster, "--user", "bob") == []
    assert [job["user"] for job in jobs(cluster, "--function", "starter")] == ["ada"]
    eventually(lambda: len(jobs(cluster, "--state", "running")) == 1)
    grouped = run_hopstep("jobs", cluster=cluster).stdout.splitlines()
    assert [line.split()[:3] for line in grouped[1:3]] == [
        ["60", "ada", "gated"],
        ["1", "ada", "starter"],
    ]
    assert run_hopstep("jobs", "--all", cluster=cluster).stdout.count(" ada ") == 61
