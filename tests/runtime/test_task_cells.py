"""On more than eight nodes, a client's tasks keep to a cell, which grows with its load."""

from runtime_tasks import block_until

import hopstep
from support import PATIENCE, eventually
from traces import lines, note

NODES = 11


@hopstep.remote(scheduling_strategy="SPREAD")
def chain(length):
    below = hopstep.get(chain.remote(length - 1)) if length else set()
    return {hopstep.current().node, *below}


@hopstep.remote
def hold(folder):
    note(folder / "began", hopstep.current().node)
    block_until(folder / "gate")


@hopstep.remote
class Resident:
    def where(self):
        return hopstep.current().node


def test_tasks_keep_to_eight_nodes_until_more_are_needed(make_cluster, tmp_path):
    cluster = make_cluster(NODES, 1, node="n1")
    reached = set()
    for _ in range(30):
        reached |= hopstep.get(chain.remote(3), timeout=PATIENCE)
    for _ in range(10):
        reached |= hopstep.submit(chain, 3).result(PATIENCE)
    assert 1 < len(reached) <= 8

    for name in cluster.names:
        assert name in hopstep.get(chain.options(node=name).remote(1), timeout=PATIENCE)
    residents = [Resident.remote() for _ in range(NODES)]
    homes = hopstep.get([it.where.remote() for it in residents], timeout=PATIENCE)
    assert sorted(homes) == sorted(cluster.names)

    # The oldest node draws the cells.
    cluster.kill("n0")
    held = [hold.remote(tmp_path) for _ in range(NODES - 1)]
    eventually(lambda: len(set(lines(tmp_path / "began"))) == NODES - 1, 2 * PATIENCE)
    (tmp_path / "gate").touch()
    hopstep.get(held, timeout=PATIENCE)
