"""Open bugs: a breakpoint or a catch is passed with no event, or a stop tells wrongly."""

import threading

import pytest
from open_bugs import expect, known, new_session, says_that_a_task_passed

import hopstep
from support import PATIENCE, launch, line_of
from traces import until

pytestmark = pytest.mark.debugger


@pytest.fixture
def s(cluster):
    with new_session() as s:
        yield s


def at(marker):
    return f"{__file__}:{line_of(__file__, marker)}"


def is_noticed(s, ref):
    """Whether the task stops, or an event says that it has not."""
    assert until(lambda: s.stops() or hopstep.wait([ref], timeout=0)[0], PATIENCE)
    return bool(s.stops()) or says_that_a_task_passed(s)


class Order:
    def __getstate__(self):
        return 7

    def __setstate__(self, state):
        self.km = state  # @restores


@known("no breakpoint fires inside a `get`")
def test_a_breakpoint_in_setstate_stops_a_get(s):
    @hopstep.remote
    def read():
        return hopstep.get(hopstep.put(Order())).km

    s.break_at(at("restores"))
    expect(is_noticed(s, launch(s, read)), True)


@known("a catch does not watch a future's callbacks")
def test_a_catch_by_line_takes_a_futures_callback(s, tmp_path):
    @hopstep.remote
    def notify():
        done = threading.Event()

        def callback(_):
            done.set()  # @callback

        # A future that is done already would call it on the task's own thread.
        child = hopstep.remote(lambda: until((tmp_path / "added").exists)).remote()
        child.future().add_done_callback(callback)
        (tmp_path / "added").touch()
        done.wait()

    s.catch(at("callback"))
    expect(is_noticed(s, notify.remote()), True)
