"""On more than eight nodes, a client's tasks keep to a cell, which grows with its load."""

import os
import subprocess
import sys

from runtime_tasks import block_until

import hopstep
from support import PATIENCE, environment, eventually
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


RATES = """
    import hopstep

    CLIENTS = set()

    @hopstep.remote(scheduling_strategy="SPREAD", max_retries=-1)
    def price(client, depth):
        CLIENTS.add(client)
        below = hopstep.get(price.remote(client, depth - 1)) if depth else set()
        return {{({rate}, *CLIENTS, hopstep.current().labels["order"]), *below}}
"""

SERVICE = """
    import sys
    import hopstep, rates

    client, price = sys.argv[1], rates.price.options(labels={"order": "O-17"})
    job = hopstep.submit(price, client, 3)
    print(job.id, flush=True)
    while True:
        print(hopstep.get(price.remote(client, 3)), flush=True)
"""


def test_a_client_that_restarts_as_its_cells_keeper_is_lost_has_only_its_own_code_and_state(
    make_cluster, write_script
):
    """The next client of a script gets the last one's nodes, and their fork servers."""
    cluster, saved = make_cluster(NODES, 1, node="n5"), {}
    for rate, keeper in enumerate(["n0", "n1", "n2"]):
        os.utime(write_script(RATES.format(rate=rate), "rates.py"), (1e9, 1e9))
        command = [sys.executable, "-B", write_script(SERVICE), f"c{rate}"]
        right, env = {(rate, f"c{rate}", "O-17")}, environment(cluster)
        with subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True) as service:
            try:
                saved[service.stdout.readline().strip()] = right
                answers = [service.stdout.readline() for _ in range(3)]
                cluster.kill(keeper)
                cluster.wait_for_state(keeper, "lost")
                answers += [service.stdout.readline() for _ in range(100)]
            finally:
                service.kill()
        assert set(answers) == {f"{right}\n"}
        cluster.up()
    assert {job: hopstep.job(job).result(PATIENCE) for job in saved} == saved
