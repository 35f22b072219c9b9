"""A node that keeps falling silent stays out until its link is steady."""

import json

import hopstep
from support import PATIENCE, eventually, run_hopstep


def test_a_node_that_flaps_joins_only_after_an_unbroken_wait_or_a_restart(make_cluster):
    cluster = make_cluster(2, 1, node="n0")
    log = cluster.data_dir("n1") / "node.log"

    def row():
        return json.loads(run_hopstep("status", "--json", cluster=cluster).stdout)["nodes"][1]

    def lose():
        cluster.freeze("n1")
        eventually(lambda: "n1" not in hopstep.nodes(), PATIENCE)
        return row()["quarantined"]

    def waits():
        return [line.split()[-1] for line in log.read_text().splitlines() if "steady for" in line]

    assert not lose()
    cluster.thaw("n1")
    eventually(lambda: "n1" in hopstep.nodes(), PATIENCE)
    assert lose() and not waits()
    assert "In quarantine, for falling silent again and again: n1." in (
        run_hopstep("status", cluster=cluster).stdout
    )
    cluster.thaw("n1")
    eventually(lambda: "n1" in hopstep.nodes(), PATIENCE)
    assert set(waits()) == {"5s"}
    assert (row()["incarnation"], row()["quarantined"]) == (3, False)

    assert lose()
    cluster.thaw("n1")
    eventually(lambda: "10s" in waits(), PATIENCE)
    said = len(waits())
    cluster.freeze("n1")
    eventually(lambda: "quarantine of n1 begins again" in cluster_log(cluster), PATIENCE)
    cluster.thaw("n1")
    eventually(lambda: len(waits()) > said, PATIENCE)
    assert row()["incarnation"] == 3

    cluster.kill("n1")
    said = len(waits())
    cluster.up()
    assert (row()["incarnation"], len(waits())) == (4, said)


def cluster_log(cluster):
    return (cluster.data_dir("n0") / "node.log").read_text()
