"""Open bugs: an attach or a catch knows less than a session that marked the job."""

import _thread
import queue
import time

import pytest
from open_bugs import (
    expect,
    first_line,
    known,
    new_session,
    outcome,
    result,
    says_that_a_task_passed,
)

import hopstep
from support import PATIENCE
from traces import note, until

pytestmark = pytest.mark.debugger


@known("a value that unmarked work has sent after its ref counts as read")
def test_a_returned_ref_that_nobody_has_read_can_be_followed_after_an_attach(cluster, tmp_path):
    from hopstep.debug import TaskFinished

    @hopstep.remote(node="n1")
    def broker():
        return hopstep.put(1)

    @hopstep.remote(node="n0")
    def reader():
        ref = hopstep.get(broker.remote())
        hopstep.wait([ref])
        note(tmp_path / "ids", hopstep.current().task_id)
        while not (tmp_path / "go").exists():
            time.sleep(0.01)
        return hopstep.get(ref)

    ref = reader.remote()
    with new_session() as s:
        stop = s.pause(first_line(tmp_path / "ids"), timeout=PATIENCE)
        (tmp_path / "go").touch()
        said = outcome(lambda: stop.follow("ref", timeout=PATIENCE).reason, TaskFinished)
    assert result(ref) == 1
    expect(said, "follow")


@known("in a worker that also runs production, a thread of no task is not watched")
def test_an_attached_shared_worker_says_that_a_thread_has_passed_a_breakpoint(cluster, tmp_path):
    def rate():
        return 2

    @hopstep.remote(shares_process=True)
    def quote():
        note(tmp_path / "job", hopstep.current().job_id)
        until((tmp_path / "go").exists)
        rates = queue.SimpleQueue()
        _thread.start_new_thread(lambda: rates.put(rate()), ())
        return rates.get()

    ref = quote.remote()
    with new_session() as s:
        s.attach(first_line(tmp_path / "job"))
        s.break_at("rate")
        note(tmp_path / "go")
        assert result(ref) == 2
        expect(until(lambda: says_that_a_task_passed(s), 1), True)
