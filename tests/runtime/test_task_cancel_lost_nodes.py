"""A cancel reaches the tasks whose parents have ended, though nodes on the way to them are lost."""

import json
import time

import pytest

import hopstep
from hopstep.exceptions import TaskCancelledError
from support import PATIENCE, eventually, run_hopstep
from traces import note, until


@pytest.mark.parametrize("depth", [0, 70])
def test_a_tasks_cancel_is_not_lost_with_its_childs_node(make_cluster, tmp_path, depth):
    @hopstep.remote(node="n2")
    def leaf():
        try:
            note(tmp_path / "began")
            time.sleep(600)
        finally:
            note(tmp_path / "ended")

    @hopstep.remote(node="n2")
    def cousin():
        until((tmp_path / "ended").exists, 600)
        note(tmp_path / "spared")

    @hopstep.remote(node="n3")
    def order():
        hopstep.get(hopstep.remote(node="n1")(lambda: leaf.remote() and None).remote())
        note(tmp_path / "returned")
        time.sleep(600)

    @hopstep.remote(node="n0", shares_process=True)
    def customer(depth):
        if depth:
            return hopstep.get(customer.remote(depth - 1))
        hopstep.get(hopstep.remote(node="n1")(lambda: cousin.remote() and None).remote())
        ref = order.remote()
        until((tmp_path / "frozen").exists)
        hopstep.cancel(ref)
        try:
            hopstep.get(ref)
        except TaskCancelledError:
            return "cancelled"

    cluster = make_cluster(4, 2, node="n0")
    ref = customer.remote(depth)
    eventually((tmp_path / "began").exists, PATIENCE)
    eventually((tmp_path / "returned").exists, PATIENCE)
    cluster.freeze("n3")
    note(tmp_path / "frozen")
    assert hopstep.get(ref, timeout=PATIENCE) == "cancelled"
    eventually((tmp_path / "ended").exists, PATIENCE)
    eventually((tmp_path / "spared").exists, PATIENCE)


def test_a_cancel_reaches_below_two_nodes_that_were_lost_together(make_cluster, tmp_path):
    @hopstep.remote
    def pass_on(way):
        if way:
            pass_on.options(node=way[0]).remote(way[1:])
            return
        try:
            note(tmp_path / "began")
            time.sleep(600)
        finally:
            note(tmp_path / "ended")

    @hopstep.remote(node="n0")
    def order():
        hopstep.get(pass_on.options(node="n3").remote(["n4", "n1", "n2"]))
        time.sleep(600)

    def count_up():
        rows = json.loads(run_hopstep("status", "--json", cluster=cluster).stdout)["nodes"]
        return sum(row["state"] == "up" for row in rows)

    cluster = make_cluster(5, 2, node="n0")
    ref = order.remote()
    eventually((tmp_path / "began").exists, PATIENCE)
    # For the last ancestor's end to be heard of.
    time.sleep(1)
    # A node whose port refuses is evicted at once, and the other could then be asked.
    cluster.freeze("n3", "n4")
    cluster.kill("n3", "n4")
    eventually(lambda: count_up() == 3, PATIENCE)
    hopstep.cancel(ref)
    with pytest.raises(TaskCancelledError):
        hopstep.get(ref, timeout=PATIENCE)
    eventually((tmp_path / "ended").exists, PATIENCE)
