"""An open bug: production's second job, with other arguments, runs on beside the paused task."""

import time

import pytest
from open_bugs import expect, known, new_session, result

import hopstep
from support import PATIENCE, eventually
from traces import lines, note, until

pytestmark = pytest.mark.debugger


@known("it may be another job", always=False)
def test_a_running_job_with_another_time_stands_still(cluster, tmp_path):
    @hopstep.remote(num_cpus=0)
    def fare(_time):
        note(tmp_path / "calls", hopstep.current().task_id)
        until((tmp_path / "go").exists)
        note(tmp_path / "booked", hopstep.current().task_id)

    @hopstep.remote(num_cpus=0, retry_exceptions=True)
    def route():
        job = hopstep.submit(fare, time.time())
        until((tmp_path / "calls").exists)
        assert hopstep.current().attempt > 1
        job.result()

    with new_session() as s:
        ref = route.remote()
        eventually(lambda: len(lines(tmp_path / "calls")) == 2, PATIENCE, "both calls")
        copy, own = lines(tmp_path / "calls")
        s.pause(own, timeout=PATIENCE)
        note(tmp_path / "go")
        has_run_on = until(lambda: copy in lines(tmp_path / "booked"), 2)
    result(ref)
    expect(has_run_on, False)
