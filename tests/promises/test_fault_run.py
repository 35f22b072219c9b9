"""A short fault run. `fault_run.py` says how to make longer ones."""

from pathlib import Path

import pytest
from faultrun import record
from faultrun.history import History

from support import run_script

# As root: two disks are emptied, then a gateway's, then one node is muted and another frozen.
SHORT = "--seeds 16 --episodes 3 --nodes 5 --engineers 4"


@pytest.mark.debugger
@pytest.mark.timeout(280)
def test_a_short_fault_run_keeps_every_promise(tmp_path):
    script = Path(__file__).with_name("fault_run.py")
    run_script(script, *SHORT.split(), "--dir", tmp_path, timeout=270)
    (folder,) = tmp_path.iterdir()
    history = History(record.read(folder))
    assert history.pauses
    assert {"get", "result", "audit"} <= {call.op for call in history.calls if call.got}
