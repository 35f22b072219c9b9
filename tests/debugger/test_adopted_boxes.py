"""A paused task that has put a pending ref in a value is adopted, with the new ref in there."""

import os
import signal

from debugging import event, result

import hopstep
from support import PATIENCE, eventually, stop_in
from traces import lines, note, until


def test_a_paused_task_that_put_a_pending_ref_runs_once(s, tmp_path):
    @hopstep.remote(num_cpus=0)
    def leg(attempt):
        until((tmp_path / "go").exists)
        return attempt

    @hopstep.remote
    def unpack(outer):
        return hopstep.get(hopstep.get(outer[0]))

    def confirm():
        pass

    @hopstep.remote
    def child(refs):
        box = hopstep.put(refs)
        outer = hopstep.put([box])
        before = hopstep.get(box)
        note(tmp_path / "booked")
        confirm()
        assert hopstep.get(box) == before == refs
        return hopstep.get(before), hopstep.get(unpack.remote(outer)), box

    @hopstep.remote
    def parent():
        ref = child.remote([leg.remote(hopstep.current().attempt)])
        note(tmp_path / "pids", os.getpid())
        own, childs, box = hopstep.get(ref)
        return own, childs, hopstep.get(hopstep.get(box))

    ref, stop = stop_in(s, "confirm", parent)
    os.kill(int(eventually(lambda: lines(tmp_path / "pids"), PATIENCE)[0]), signal.SIGKILL)
    event(s, "adopted")
    note(tmp_path / "go")
    stop.resume()
    assert result(ref) == ([2], [2], [2])
    assert lines(tmp_path / "booked") == ["done"]
