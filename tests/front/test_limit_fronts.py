"""A catch's `hold`, and a stop's locks, in the terminal and an editor."""

import contextlib
import fcntl

from front_support import Editor, assert_in_order, debug

import hopstep
from support import PATIENCE, eventually, location_of


@hopstep.remote
def settle(path):
    with open(path, "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        return "settled"  # @locked


def test_the_terminal_takes_a_hold(cluster):
    transcript = debug(cluster, "catch settle hold=20\ncatch settle hold=soon")
    assert_in_order(transcript, "holding each for at most 20 s", "hold takes seconds")


def test_an_editor_hears_of_the_lock_and_sees_the_task_go_on(cluster, tmp_path):
    with contextlib.closing(Editor(cluster)) as editor:
        editor.start("attach", catch=f"{location_of(__file__, 'locked')} hold=1.5")
        assert hopstep.get(settle.remote(tmp_path / "lock"), timeout=PATIENCE) == "settled"
        thread = editor.event("stopped")["threadId"]
        eventually(lambda: thread not in editor.thread_names())
        assert_in_order(editor.output, f"a write lock on {tmp_path}/lock", "the job is detached")
