"""`hopstep node --no-vote`."""

import contextlib
import os
import signal

import pytest
from started_nodes import Nodes

import hopstep
from support import PATIENCE, eventually, run_hopstep


@hopstep.remote
class Counter:
    count = 0

    def add(self):
        self.count += 1
        return self.count


@pytest.fixture
def nodes(tmp_path):
    nodes = Nodes(tmp_path / "cluster", 7, [])
    with contextlib.ExitStack() as cleanup:
        for port in nodes.ports:
            cleanup.enter_context(port)
        cleanup.callback(lambda: nodes.kill(*nodes.processes))
        cleanup.callback(hopstep.shutdown)
        yield nodes


def names_with(nodes, field):
    rows = nodes.status().get("nodes", [])
    return [row["name"] for row in rows if row["state"] == "up" and row[field]]


def join(nodes, name, *options):
    nodes.start(name, *options)
    pid = nodes.processes[name].pid
    eventually(lambda: pid in [row["pid"] for row in nodes.status().get("nodes", [])], PATIENCE)


def found(nodes):
    (nodes.dir / "n0").mkdir()
    (nodes.dir / "n0/first-start").touch()
    # With a list of its own, it waits for no node that has yet to start.
    join(nodes, "n0", "--found", f"--join=127.0.0.1:{nodes.ports[0].getsockname()[1]}")


def test_the_oldest_nodes_go_at_once_and_cost_no_saved_job_or_detached_actor(nodes):
    spots = ["n1", "n2", "n3"]
    found(nodes)
    for name in "n4", "n5":
        join(nodes, name)
    for name in spots:
        join(nodes, name, "--no-vote")
    eventually(lambda: names_with(nodes, "voter") == ["n0", "n4", "n5"], PATIENCE)
    assert "Only 3 of the nodes may vote" in run_hopstep("status", cluster=nodes).stdout
    join(nodes, "n6")
    for name in "n0", "n4", "n5":
        nodes.signal(signal.SIGTERM, name)
        nodes.processes[name].wait(60)
        join(nodes, name)
    eventually(lambda: len(names_with(nodes, "voter")) == 3 and not names_with(nodes, "behind"))
    assert names_with(nodes, "may_vote") == ["n0", "n4", "n5", "n6"]

    hopstep.init(nodes.file, node="n6", namespace="ours")
    options = Counter.options(name="counter", lifetime="detached", max_restarts=1, node="n1")
    assert hopstep.get(options.remote().add.remote(), timeout=PATIENCE) == 1
    draw = hopstep.remote(lambda: os.urandom(8))
    job = hopstep.submit(draw)
    result = job.result(PATIENCE)
    nodes.kill(*spots)
    eventually(lambda: set(hopstep.nodes()).isdisjoint(spots), PATIENCE)
    assert hopstep.submit(draw).result(PATIENCE) != result == hopstep.job(job.id).result(PATIENCE)
    assert hopstep.get(hopstep.get_actor("counter").add.remote(), timeout=PATIENCE) == 1
    assert not any((nodes.dir / name / "control/store").exists() for name in spots)


def test_a_voter_that_is_given_the_option_hands_its_vote_and_its_store_on(nodes):
    found(nodes)
    join(nodes, "n1", "--no-vote")
    hopstep.init(nodes.file, node="n1")
    job = hopstep.submit(hopstep.remote(lambda: os.urandom(8)))
    result = job.result(PATIENCE)
    nodes.kill("n0")
    join(nodes, "n0", "--no-vote", f"--join=127.0.0.1:{nodes.ports[1].getsockname()[1]}")
    assert "a vote stays on n0" in run_hopstep("status", cluster=nodes).stdout
    assert hopstep.job(job.id).result(PATIENCE) == result
    join(nodes, "n2")
    eventually(lambda: not (nodes.dir / "n0/control/store").exists(), PATIENCE)
    assert names_with(nodes, "voter") == ["n2"]
    assert "a vote stays" not in run_hopstep("status", cluster=nodes).stdout
    nodes.kill("n0")
    assert hopstep.job(job.id).result(PATIENCE) == result


def test_the_first_node_of_a_cluster_must_vote(nodes, tmp_path):
    node = ["node", "--name=n0", "--no-vote", "--data-dir", tmp_path / "new"]
    refused = run_hopstep(*node, "--found", cluster=nodes, check=False)
    assert refused.returncode == 2 and "cannot be used with" in refused.stderr
    found(nodes)
    run_hopstep("backup", tmp_path / "backup", cluster=nodes)
    nodes.kill("n0")
    run_hopstep("restore", tmp_path / "backup", "--data-dir", tmp_path / "new")
    refused = run_hopstep(*node, cluster=nodes, check=False)
    assert refused.returncode == 1 and "start it without --no-vote" in refused.stderr
