"""`hopstep logs`."""

import json
import logging
import subprocess
import time

import hopstep
from support import HOPSTEP, PATIENCE, eventually, run_hopstep


@hopstep.remote
def say(*texts):
    for text in texts:
        print(text, flush=True)


@hopstep.remote
def parent():
    print("before")
    hopstep.get(say.options(node="n1").remote("größe\x1b[2J\nsecond"))
    logging.getLogger("pricing").warning("after")


def run(function, *args, **options):
    ref = function.options(**options).remote(*args)
    hopstep.get(ref, timeout=PATIENCE)
    return hopstep.job(ref).id


def lines(cluster, subject):
    return json.loads(run_hopstep("logs", subject, "--json", cluster=cluster).stdout)["lines"]


def texts(cluster, subject):
    return [line["text"] for line in lines(cluster, subject)]


def test_a_jobs_lines_come_from_each_node_in_order_after_its_client_has_gone(cluster, monkeypatch):
    # The test runner's own handlers would take the record.
    monkeypatch.setattr(logging.root, "handlers", [])
    began = time.time()
    job, _other = run(parent, node="n0"), run(say, "another job's", node="n1")
    hopstep.shutdown()
    found = lines(cluster, job)
    assert [(it["node"], it["stream"], it["text"][-6:]) for it in found[:3]] == [
        ("n0", "stdout", "before"),
        ("n1", "stdout", "x1b[2J"),
        ("n1", "stdout", "second"),
    ]
    assert [(it["stream"], it["text"][-5:]) for it in found[3:]] == [("stderr", "after")]
    assert all(began <= it["time"] <= time.time() and it["job_id"] == job for it in found)
    assert texts(cluster, found[1]["task_id"]) == [r"größe\x1b[2J", "second"]
    assert f"n0 {job} before\n" in run_hopstep("logs", job, cluster=cluster).stdout


def test_a_saved_job_is_followed_with_no_client_and_no_line_comes_twice(cluster, tmp_path):
    @hopstep.remote
    def in_steps():
        for step in "abc":
            while not (tmp_path / step).exists():
                time.sleep(0.01)
            print(step, flush=True)

    job = hopstep.submit(in_steps).id
    hopstep.shutdown()
    command = [*HOPSTEP, "logs", job, "-f", "--cluster", cluster]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as follower:
        try:
            for step in "abc":
                (tmp_path / step).touch()
                assert follower.stdout.readline().endswith(f" {step}\n")
        finally:
            follower.kill()


def test_a_flood_displaces_only_its_own_users_lines_and_roles_apply(make_cluster, tmp_path):
    cluster = make_cluster(1, 1, connect=False)
    for user, role in (("ada", "engineer"), ("bob", "engineer"), ("cleo", "oncall")):
        run_hopstep("credentials", "issue", user, "--role", role, cluster=cluster, cwd=tmp_path)
    ada, bob, cleo = (tmp_path / user / "cluster.json" for user in ("ada", "bob", "cleo"))
    hopstep.init(ada)
    quiet = run(say, "ada's price")
    hopstep.shutdown()

    @hopstep.remote
    def flood():
        for number in range(2500):
            print(number, "x" * 8000, flush=True)

    hopstep.init(bob, log_to_driver=False)
    mark, *rest = texts(bob, run(flood))
    assert "earlier lines were dropped" in mark
    kept = [int(text.split()[0]) for text in rest]
    assert 1500 < len(kept) < 2100 and kept == list(range(2500))[-len(kept) :]
    assert texts(ada, quiet) == texts(cleo, quiet) == ["ada's price"]
    refused = run_hopstep("logs", quiet, cluster=bob, check=False)
    assert refused.returncode == 1 and "oncall" in refused.stderr and not refused.stdout


def test_the_other_nodes_lines_outlive_a_node(make_cluster):
    cluster = make_cluster(3, 1)
    job = run(parent, node="n0")
    cluster.kill("n1")
    eventually(lambda: [it["node"] for it in lines(cluster, job)] == ["n0", "n0"])


def test_no_lines_and_a_bad_id_are_explained(cluster):
    assert "No node has a line" in run_hopstep("logs", run(say), cluster=cluster).stderr
    assert run_hopstep("logs", "nonsense", cluster=cluster, check=False).returncode == 2
