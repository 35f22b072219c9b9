"""A short fault run. `fault_run.py` says how to make longer ones."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from faultrun import record
from faultrun.history import History

from support import eventually, run_script

SCRIPT = Path(__file__).with_name("fault_run.py")
# As root: two disks are emptied, then a gateway's, then one node is muted and another frozen.
SHORT = "--seeds 16 --episodes 3 --nodes 5 --engineers 4"


@pytest.mark.debugger
@pytest.mark.timeout(280)
def test_a_short_fault_run_keeps_every_promise(tmp_path):
    run_script(SCRIPT, *SHORT.split(), "--dir", tmp_path, timeout=270)
    (folder,) = tmp_path.iterdir()
    history = History(record.read(folder))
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
    run_script(SCRIPT, "--judge", folder, "--faults", faults)
    untold = run_script(SCRIPT, "--judge", folder, check=False)
    assert untold.returncode == 1
    assert "only_harmed_nodes_are_lost" in untold.stdout
