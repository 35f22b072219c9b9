"""Which jobs are recorded, what is listed of them, and who may see it."""

import json
import os
import re
import time
import warnings

import pytest
from debugging import result
from recorded import call, divide, rate, route

import hopstep
from hopstep.debug import Forbidden, MachineLost, Session, TaskFinished
from hopstep.exceptions import WorkerCrashedError
from support import PATIENCE, eventually, run_hopstep


def listed(cluster, *command):
    return json.loads(run_hopstep(*command, "--json", cluster=cluster).stdout)[command[0]]


def ended(function, *args, **options):
    ref = function.options(**{"record": True} | options).remote(*args)
    assert hopstep.wait([ref], timeout=PATIENCE)[0]
    return hopstep.job(ref).id


def issue(cluster, folder, user):
    run_hopstep("credentials", "issue", user, cluster=cluster, cwd=folder)
    return folder / user / "cluster.json"


def test_the_tree_of_a_job_outlives_its_client(cluster):
    before = time.time()
    job = ended(route, 7, node="n0")
    hopstep.shutdown()
    rows = listed(cluster, "tasks", job, "--all")
    assert [(it["function"], it["node"], it["depth"], it["result"]) for it in rows] == [
        ("route", "n0", 0, "110"),
        ("rate", "n1", 1, "70"),
        ("rate", "n2", 1, "10"),
        ("rate", "n2", 1, "20"),
        ("add", "n1", 1, "110"),
    ]
    top = rows[0]
    assert (top["task_id"], top["args"], top["state"], top["error"]) == (job, "7", "finished", None)
    for row in rows[1:]:
        assert before <= top["started"] <= row["started"] <= row["ended"] <= top["ended"]
        assert row["parent"] == job and row["pid"] not in (None, top["pid"])
    assert listed(cluster, "jobs", "--finished")[0]["job_id"] == job
    assert "  rate(7)" in run_hopstep("tasks", job, "--all", cluster=cluster).stdout
    assert "route(7)" in run_hopstep("jobs", "--finished", cluster=cluster).stdout


def test_a_running_job_lists_its_live_and_its_ended_tasks(s, gate):
    def parent():
        hopstep.get(call.remote(lambda: hopstep.get(rate.remote(1))))
        while not gate.exists():
            time.sleep(0.01)

    job = hopstep.job(call.options(record=True).remote(lambda: hopstep.get(call.remote(parent)))).id
    shape = [(0, None), (1, None), (2, "10"), (3, "10")]
    eventually(lambda: [(it.depth, it.result) for it in s.tasks(job, all=True)] == shape)
    assert job not in [it.job_id for it in s.jobs(finished=True)]
    with pytest.raises(TaskFinished, match="has not ended"):
        s.open(job)


def test_errors_and_crashes_have_rows(s):
    [row] = s.tasks(ended(divide, 1, 0), all=True)
    assert (row.state, row.result) == ("failed", None)
    assert row.error == "ZeroDivisionError: division by zero"
    ref = call.options(record=True, max_retries=0).remote(os._exit, 3)
    with pytest.raises(WorkerCrashedError):
        result(ref)
    assert s.tasks(hopstep.job(ref).id, all=True)[0].error.startswith("WorkerCrashedError")
    assert "did not end by itself" in s.open(hopstep.job(ref).id).differs


@pytest.mark.parametrize(
    ("share", "least", "most"), [(False, 0, 0), (0.1, 17, 23), (True, 200, 200)]
)
def test_init_records_a_share_of_the_jobs(shared_cluster, share, least, most):
    with hopstep.init(shared_cluster.file, record=share), Session() as s:
        refs = [rate.remote(km) for km in range(200)]
        never, always = ended(rate, 1, record=False), ended(rate, 1)
        with s.marking():
            marked = rate.remote(1)
        result([*refs, marked])
        finished = {it.job_id for it in s.jobs(finished=True)}
        assert least <= sum(hopstep.job(ref).id in finished for ref in refs) <= most
        assert {always, hopstep.job(marked).id} <= finished and never not in finished


@pytest.mark.parametrize("value", [2, -0.1, float("nan"), "yes"])
def test_a_bad_share_is_refused(value):
    with pytest.raises((TypeError, ValueError), match="record must be"):
        hopstep.init(record=value)
    with pytest.raises(TypeError, match="record must be"):
        rate.options(record=value)


def test_the_job_of_a_ref(cluster):
    def both():
        child = rate.remote(1)
        hopstep.get(child)
        return [hopstep.current().job_id, hopstep.job(child).id], [child]

    ids, inner = call.options(num_returns=2, record=True).remote(both)
    assert len({*result(ids), *(hopstep.job(it).id for it in (ids, inner, *result(inner)))}) == 1
    with pytest.raises(ValueError, match="not known"):
        hopstep.job(hopstep.put(1))


def test_anothers_records_need_the_role(cluster, tmp_path):
    job = ended(rate, 1)
    hopstep.shutdown()
    with hopstep.init(issue(cluster, tmp_path, "rex")), Session() as s:
        own = ended(rate, 2)
        assert {it.user for it in s.jobs(finished=True)} == {"rex"}
        assert s.open(own).eval("km") == "2"
        for use in (
            s.open,
            lambda it: s.tasks(it, all=True),
            lambda it: hopstep.job(it).keep(tmp_path / "job"),
        ):
            with pytest.raises(Forbidden, match="oncall"):
                use(job)


def test_a_flood_displaces_only_its_own_records(make_cluster, tmp_path):
    cluster = make_cluster(1, 2, memory="2GB")
    mine = ended(rate, 1)
    hopstep.shutdown()
    hopstep.init(issue(cluster, tmp_path, "bob"))
    flood = [ended(call, len, bytes(2 << 20)) for _ in range(80)]
    oversized = ended(call, len, hopstep.put(bytes(70 << 20)))
    with Session(cluster.file) as s:
        assert s.open(mine).differs is None and s.open(flood[-1]).differs is None
        with pytest.raises(TaskFinished, match="expired"):
            s.open(flood[0])
        with pytest.raises(TaskFinished, match="too large"):
            s.open(oversized)
        assert s.tasks(oversized, all=True)[0].result == str(70 << 20)


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_a_lost_node_takes_only_its_own_records(make_cluster, fault, tmp_path):
    cluster = make_cluster(3, 2, node="n0")
    job, alone = ended(route, 7, node="n0"), ended(rate, 1, node="n2")
    with Session() as s:
        top = s.open(job)
        last = top.until(top.line + 3, PATIENCE)
        getattr(cluster, fault)("n2")
        with pytest.raises(MachineLost, match="machine n2"):
            last.back("tolls[0]", PATIENCE)
        cluster.wait_for_state("n2", "lost")
        with pytest.raises(MachineLost, match="machine n2"):
            s.open(alone)
        assert last.back("base", PATIENCE).retval == "70" and last.differs is None
    with pytest.warns(RuntimeWarning, match="2 of the job's 5 tasks"):
        hopstep.job(job).keep(tmp_path / "job")


def test_a_list_says_which_tasks_it_lacks(make_cluster, tmp_path):
    cluster = make_cluster(4, 1, node="n0")
    job, whole = ended(route, 7, node="n3"), ended(rate, 1, node="n1")

    def check(what, count, lacks):
        answer = json.loads(run_hopstep("tasks", what, "--all", "--json", cluster=cluster).stdout)
        assert len(answer["tasks"]) == count and re.search(lacks, answer["missing"])
        assert answer["missing"] in run_hopstep("tasks", what, "--all", cluster=cluster).stdout

    cluster.kill("n2")
    cluster.wait_for_state("n2", "lost", PATIENCE)
    check(job, 3, "2 of the job's tasks.* machine n2")
    with pytest.warns(RuntimeWarning):
        hopstep.job(job).keep(tmp_path / "job")
    check(tmp_path / "job", 3, "2 of the job's tasks")
    cluster.kill("n3")
    cluster.wait_for_state("n3", "lost", PATIENCE)
    with Session() as s, warnings.catch_warnings(action="error", category=RuntimeWarning):
        assert len(s.tasks(whole, all=True)) == 1
        with pytest.warns(RuntimeWarning, match="top-level task.* machine .*n3"):
            assert [it.function for it in s.tasks(job, all=True)] == ["rate", "add"]
    hopstep.shutdown()
    check(job, 2, "top-level task.* machine .*n3")


def test_the_list_of_a_running_job_names_a_node_that_took_records_away(make_cluster, gate, log):
    def parent():
        hopstep.get(rate.options(node="n2").remote(1))
        log.touch()
        while not gate.exists():
            time.sleep(0.01)

    cluster = make_cluster(3, 1, node="n0")
    ref = call.options(record=True, node="n0").remote(parent)
    eventually(log.exists, PATIENCE)
    cluster.kill("n2")
    cluster.wait_for_state("n2", "lost", PATIENCE)
    with Session() as s, pytest.warns(RuntimeWarning, match="lost with machine n2"):
        assert len(s.tasks(hopstep.job(ref).id, all=True)) == 1


def test_the_record_of_a_retried_job_is_of_the_attempt_that_answered(make_cluster, gate, log):
    def parent():
        drawn = hopstep.get(call.options(node="n0").remote(lambda: os.urandom(8).hex()))
        hopstep.get(call.remote(log.touch))
        while not gate.exists():
            time.sleep(0.01)
        return drawn

    cluster = make_cluster(3, 2, node="n0")
    refs = [call.options(record=True, node="n2").remote(parent) for _ in range(4)]
    eventually(log.exists)
    cluster.kill("n2")
    gate.touch()
    with Session() as s:
        for ref in refs:
            answer, job = repr(result(ref)), hopstep.job(ref).id
            top, child, *_ = s.tasks(job, all=True)
            assert (top.result, child.result, child.parent_id) == (answer, answer, job)
            stop = s.open(job)
            assert (stop.attempt, stop.node, stop.differs) == (top.attempt, top.node, None)
