"""`top` counts the tasks that wait at the node whose task has launched them."""

import json
import time

import hopstep
from support import eventually, run_hopstep


@hopstep.remote
def crunch():
    time.sleep(3600)


@hopstep.remote
def flood(count):
    return hopstep.get([crunch.remote() for _ in range(count)])


def test_a_tasks_flood_is_put_down_to_its_user(make_cluster):
    def queued(rows):
        top = json.loads(run_hopstep("top", "--json", cluster=cluster).stdout)
        return sum(row["queued"] for row in top[rows])

    cluster = make_cluster(2, 1)
    _ref = flood.remote(3000)
    eventually(lambda: queued("clients") == 2998)
    assert queued("nodes") == 2998
