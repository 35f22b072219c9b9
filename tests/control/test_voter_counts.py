"""The number of voters stays odd."""

from test_missing_voters import Sitters

from support import PATIENCE, eventually
from support.machines import connected


def test_a_node_that_joins_while_another_drains_leaves_two_nodes_with_one_voter(
    make_machines, tmp_path
):
    machines = make_machines(3, listed=2)
    machines.found(2)
    with connected(machines.through("n0")):
        sitters = Sitters(tmp_path, ["n1"])
        machines.processes["n1"].terminate()
        eventually(lambda: any(node["draining"] for node in machines.status()["nodes"]), PATIENCE)
        machines.start("n2")
        eventually(lambda: any(machines.store("n2").glob("mark-*")), PATIENCE, "n2 to catch up")
        sitters.finish()
    assert machines.processes.pop("n1").wait(PATIENCE) == 0
    assert machines.voters() == ["n0"]
    machines.kill("n2")
    assert machines.order("paid")
