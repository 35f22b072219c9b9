"""The control group on real processes that are frozen, crashed and wiped."""

import json
import time
import uuid

import hopstep
from support import eventually, run_hopstep


def status(cluster):
    return json.loads(run_hopstep("status", "--json", cluster=cluster).stdout)


def leader_and_voter(cluster):
    now = status(cluster)
    voters = [node["name"] for node in now["nodes"] if node["voter"]]
    return now["leader"], next(name for name in voters if name != now["leader"])


def test_a_frozen_leader_and_voter_are_lost_within_five_seconds(make_cluster):
    cluster = make_cluster(nodes=6, workers=1, connect=False)
    frozen = leader_and_voter(cluster)
    others = set(cluster.names) - set(frozen)
    hopstep.init(cluster.file, node=min(others))
    cluster.freeze(*frozen)
    eventually(lambda: set(hopstep.nodes()) == others, 5, "the frozen nodes to be lost")
    cluster.thaw(*frozen)
    eventually(lambda: set(hopstep.nodes()) == set(cluster.names), what="them to come back")


def test_stalls_evict_nobody(make_cluster):
    cluster = make_cluster(nodes=5, workers=1, connect=False)
    for names, seconds in [(leader_and_voter(cluster), 0.5), (cluster.names[:3], 4)]:
        cluster.freeze(*names)
        time.sleep(seconds)
        cluster.thaw(*names)
    time.sleep(4)
    assert [(node["state"], node["incarnation"]) for node in status(cluster)["nodes"]] == [
        ("up", 1)
    ] * 5


def test_jobs_and_results_outlast_a_crash_of_all_that_takes_two_disks(make_cluster, tmp_path):
    cluster = make_cluster(nodes=5)
    gate = tmp_path / "gate"

    def wait_for_gate():
        while not gate.exists():
            time.sleep(0.01)
        return "opened"

    jobs = [hopstep.submit(uuid.uuid4) for _ in range(200)]
    waiting = hopstep.submit(wait_for_gate)
    wiped = leader_and_voter(cluster)
    values = [job.result() for job in jobs]
    cluster.kill(*cluster.names)
    cluster.wipe(*wiped)
    hopstep.shutdown()

    cluster.restart()
    waits = status(cluster)["saving_waits"]
    assert waits["missing"] == sorted(wiped)
    run_hopstep(*waits["command"].split()[1:], cluster=cluster)
    hopstep.init(cluster.file, node=wiped[0])
    gate.touch()
    assert [hopstep.job(job.id).result(timeout=30) for job in jobs] == values
    assert hopstep.job(waiting.id).result(timeout=30) == "opened"
