"""Zones, and which node leads, on real processes."""

import json
import os
import signal
import statistics
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

import hopstep
from support import PATIENCE, eventually, run_hopstep


def status(cluster):
    return json.loads(run_hopstep("status", "--json", cluster=cluster).stdout)


def zones_of(cluster):
    return {row["name"]: row["zone"] for row in status(cluster)["nodes"]}


def votes_by_zone(cluster):
    rows = status(cluster)["nodes"]
    return sorted(
        Counter(it["zone"] for it in rows if it["voter"] and it["state"] == "up").values()
    )


def test_up_deals_out_zones_and_a_node_keeps_its_own(make_cluster):
    cluster = make_cluster(nodes=4, workers=1, zones=2, connect=False)
    assert list(zones_of(cluster).values()) == ["z0", "z0", "z1", "z1"]
    assert "has most of the voters" in run_hopstep("status", cluster=cluster).stdout
    cluster.kill("n2")
    run_hopstep("up", "--nodes", 5, "--dir", cluster.dir)
    assert list(zones_of(cluster).values()) == ["z0", "z0", "z1", "z1", "z1"]
    refused = run_hopstep("up", "--nodes", 2, "--zones", 3, "--dir", cluster.dir, check=False)
    assert "each zone needs a node" in refused.stderr
    refused = run_hopstep("node", "--data-dir", cluster.dir / "x", "--zone", "a b", check=False)
    assert "a zone's name is" in refused.stderr


def test_status_tells_a_node_that_left_from_one_that_crashed(make_cluster):
    cluster = make_cluster(nodes=7, workers=1, connect=False)
    cluster.kill("n5")
    run_hopstep("drain", "n6", cluster=cluster)
    cluster.wait_for_state("n5", "lost")
    rows = status(cluster)["nodes"]
    assert [row["left"] for row in rows[:6]] == [False] * 6
    assert {(row["zone"], row["version"]) for row in rows} == {(None, hopstep.__version__)}
    # A goodbye that gets no answer in time is given up, and the node is evicted.
    assert rows[6]["left"] or "evicted n6" in "".join(
        log.read_text() for log in cluster.dir.glob("*/node.log")
    )


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_work_goes_on_without_the_leaders_zone(make_cluster, tmp_path, fault):
    cluster = make_cluster(nodes=9, workers=1, zones=3, connect=False)
    eventually(lambda: votes_by_zone(cluster) == [1, 2, 2])
    zones, gate = zones_of(cluster), tmp_path / "gate"
    zone = zones[eventually(lambda: status(cluster)["leader"])]
    lost = [name for name in zones if zones[name] == zone]
    hopstep.init(cluster.file, node=lost[0])

    def wait():
        (tmp_path / hopstep.current().node).touch()
        while not gate.exists():
            time.sleep(0.01)
        return hopstep.current().node

    @hopstep.remote
    def double(number):
        return 2 * number

    def order(number):
        return hopstep.submit(double, number).result(timeout=PATIENCE)

    old = hopstep.submit(double, 21)
    assert old.result() == 42
    running = hopstep.submit(hopstep.remote(wait).options(node=lost[1]))
    eventually((tmp_path / lost[1]).exists)
    with ThreadPoolExecutor(4) as pool:
        orders = pool.map(order, range(200))
        getattr(cluster, fault)(*lost)
        gate.touch()
        assert list(orders) == list(range(0, 400, 2))
    assert running.result(timeout=PATIENCE) not in lost
    assert hopstep.job(old.id).result(timeout=PATIENCE) == 42
    eventually(lambda: votes_by_zone(cluster) == [2, 3], PATIENCE)
    cluster.up()
    eventually(lambda: votes_by_zone(cluster) == [1, 2, 2], PATIENCE)
    assert "most of the voters" not in run_hopstep("status", cluster=cluster).stdout


def test_a_slow_leader_hands_over(make_cluster):
    cluster = make_cluster(nodes=5, workers=1, connect=False)
    slow, late = eventually(lambda: status(cluster)["leader"]), []
    log, deadline = cluster.data_dir(slow) / "node.log", time.monotonic() + 30
    while "its machine is slow" not in log.read_text() and time.monotonic() < deadline:
        os.kill(cluster.pid(slow), signal.SIGSTOP)
        began = time.monotonic()
        time.sleep(0.09)
        late.append(time.monotonic() - began - 0.09)
        os.kill(cluster.pid(slow), signal.SIGCONT)
        time.sleep(0.01)
    if "its machine is slow" not in log.read_text():
        if statistics.mean(late) > 0.001 or status(cluster)["leader"] != slow:
            pytest.skip("this machine is so busy that no voter is quick")
        pytest.fail(f"{slow} still leads")
    eventually(lambda: status(cluster)["leader"] not in (slow, None))


def test_status_warns_of_a_cluster_file_that_lists_one_zone(make_cluster):
    cluster = make_cluster(4, 1, zones=2, connect=False)
    whole, file = json.loads((cluster.dir / "cluster.json").read_text()), cluster.dir / "part.json"

    def printed(*names):
        listed = [node for node in whole["nodes"] if node["name"] in names]
        file.write_text(json.dumps(whole | {"nodes": listed}))
        return run_hopstep("status", cluster=file).stdout

    assert "The cluster file lists only zone z1" in printed("n2", "n3")
    assert "lists only" not in printed("n1", "n2")
