"""`hopstep actors`, and actors in the listings of jobs."""

import json
import os
import time

import pytest

import hopstep
from hopstep import get
from support import PATIENCE, eventually, run_hopstep


@hopstep.remote
class Ledger:
    def __init__(self, title, gate=None):
        while gate and not gate.exists():
            time.sleep(0.01)

    def apply(self, function):
        return function()


def listed(cluster, command, key):
    rows = json.loads(run_hopstep(command, "--json", cluster=cluster).stdout)[command]
    return {row[key]: row for row in rows}


def test_it_lists_live_actors_with_their_states(make_cluster, tmp_path):
    def states():
        return {name: row["state"] for name, row in listed(cluster, "actors", "name").items()}

    cluster = make_cluster(2, 1)
    assert run_hopstep("actors", cluster=cluster).stdout == "No actors.\n"
    options = {"node": "n1", "num_cpus": 1, "max_restarts": -1}
    first = Ledger.options(name="first", lifetime="detached", **options).remote("a")
    get(first.__ray_ready__.remote())
    hopstep.kill(first, no_restart=False)
    pid = get(first.apply.remote(os.getpid))
    _kept = (
        Ledger.options(name="second", **options).remote("b"),
        Ledger.remote("c", tmp_path / "go"),
    )
    wanted = {"first": "alive", "second": "waiting", None: "starting"}
    eventually(lambda: states() == wanted, PATIENCE)
    row = listed(cluster, "actors", "name")["first"]
    wanted = {"class": "Ledger", "node": "n1", "pid": pid, "restarts": 1, "resources": {"CPU": 1}}
    assert row.items() >= {**wanted, "detached": True, "max_restarts": -1, "calls": 0}.items()
    lines = [line.split() for line in run_hopstep("actors", cluster=cluster).stdout.splitlines()]
    assert [
        row["actor_id"],
        "first",
        "Ledger",
        row["user"],
        "n1",
        "alive",
        "1",
        "0",
        "CPU=1",
    ] in lines
    hopstep.kill(first)
    (tmp_path / "go").touch()
    eventually(lambda: states() == {"second": "alive", None: "alive"}, PATIENCE)


@pytest.mark.debugger
@pytest.mark.parametrize("lifetime", [None, "detached"])
def test_in_jobs_an_actor_is_blocked_only_while_it_waits_for_a_ref(make_cluster, lifetime):
    def state():
        row = listed(cluster, "jobs", "function")["Ledger"]
        assert row["args"] == "'books'"
        return row["state"]

    cluster = make_cluster(2)
    ledger = Ledger.options(lifetime=lifetime, max_concurrency=2).remote("books")
    get(ledger.__ray_ready__.remote())
    assert state() == "idle"
    ledger.apply.remote(lambda: time.sleep(600))
    eventually(lambda: state() == "running", PATIENCE)
    ledger.apply.remote(lambda: get(hopstep.remote(time.sleep).remote(600)))
    eventually(lambda: state() == "blocked", PATIENCE)
    hopstep.kill(ledger)
