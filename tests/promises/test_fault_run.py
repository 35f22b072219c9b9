"""A short fault run. `fault_run.py` says how to make longer ones."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import Mock

import pytest
from faultrun import conductor, outside, record, verdict
from faultrun.history import History
from faultrun.schedule import Episode, Fault

from support import eventually, run_script

SCRIPT = Path(__file__).with_name("fault_run.py")
# As root: two disks are emptied, then a gateway's, then one node is muted and another frozen.
SHORT = "--seeds 16 --episodes 3 --nodes 5 --engineers 4"


def check(done, rows):
    """The run came to its end, and broke nothing."""
    assert (done.returncode, done.stderr, verdict.judge(rows)) == (0, "", {}), done.stdout
    return History(rows)


@pytest.mark.debugger
@pytest.mark.timeout(280)
def test_a_short_fault_run_finds_no_break(tmp_path):
    done = run_script(SCRIPT, *SHORT.split(), "--dir", tmp_path, timeout=270, check=False)
    (folder,) = tmp_path.iterdir()
    history = check(done, record.read(folder))
    assert history.pauses
    assert {"get", "result", "audit"} <= {call.op for call in history.calls if call.got}


@pytest.mark.debugger
@pytest.mark.timeout(280)
def test_faults_from_outside_are_judged_by_the_list_that_is_given(make_cluster, tmp_path):
    cluster, folder, faults = make_cluster(5, connect=False), tmp_path / "run", tmp_path / "faults"
    with ThreadPoolExecutor() as pool:
        options = "--cluster", cluster.file, "--dir", folder, "--engineers", 2
        run = pool.submit(run_script, SCRIPT, *options, timeout=270)
        eventually(lambda: History(record.read(folder)).pauses, 60)
        begun = time.time()
        cluster.kill("n1")
        fault = {"how": "kill", "names": ["n1"], "begun": begun, "struck": time.time()}
        try:
            eventually(lambda: History(record.read(folder)).rows["lost"])
        finally:
            (folder / "stop").touch()
        run.result()
    assert {part.stem for part in (folder / "gathered").iterdir()} == {"n0", "n2", "n3", "n4"}
    faults.write_text(json.dumps([fault]))
    told = run_script(SCRIPT, "--judge", folder, "--faults", faults, check=False)
    check(told, record.read(folder) + outside.faults(faults))
    untold = run_script(SCRIPT, "--judge", folder, check=False)
    assert untold.returncode == 1
    assert "only_harmed_nodes_are_lost" in untold.stdout


@pytest.mark.parametrize(("takes", "excused"), [(1, 1), (60, 2.5)])
def test_a_fault_that_is_slow_to_strike_excuses_only_so_long(tmp_path, monkeypatch, takes, excused):
    clock = Mock(**{"time.return_value": 100})
    machines = Mock(folder=tmp_path, names=["n0"])
    machines.kill_workers = lambda _: clock.time.configure_mock(return_value=100 + takes)
    monkeypatch.setattr(conductor, "time", clock)
    monkeypatch.setattr(conductor, "Users", lambda *_: Mock(actors=["engineer0"]))
    conductor.Conductor(machines, 0)._strike(Episode((Fault("crash", "n0"),), 0))
    (fault,) = History(record.read(tmp_path)).faults
    assert (fault.begun, fault.struck) == (100, 100 + excused)


def test_a_timeline_has_the_listed_faults_and_needs_a_known_label(tmp_path):
    folder, faults = tmp_path / "run", tmp_path / "faults"
    folder.mkdir()
    record.write(folder, "sent", call="1", op="open", label="ada-1")
    begun = time.time() - 1
    faults.write_text(json.dumps([{"how": "kill", "names": ["n1"], "begun": begun}]))
    shown = run_script(SCRIPT, "--judge", folder, "--faults", faults, "--show", "ada-1")
    assert "FAULT kill ['n1']" in shown.stdout
    for options, error in [
        (("--judge", folder, "--show", "bob"), "no job with the label 'bob'"),
        (("--judge", faults, "--show", "bob"), "holds no record"),
        (("--show", "ada-1"), "need --judge"),
    ]:
        refused = run_script(SCRIPT, *options, check=False)
        assert refused.returncode != 0
        assert error in refused.stderr.splitlines()[-1]
