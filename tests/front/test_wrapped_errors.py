"""The frames of an error that a failure wraps."""

import contextlib

import pytest
from front_support import Editor, assert_in_order, debug

import hopstep
from hopstep.debug import Session
from support import PATIENCE

SCRIPT = """
import hopstep
def rate(lane):
    table = {"north": 3}
    return table[lane]  # @first
@hopstep.remote
def price():
    try:
        return rate("west")
    except KeyError as error:
        raise RuntimeError("pricing failed") from error  # @last
hopstep.get(price.remote())
"""


def test_the_prompt_goes_to_the_first_error_and_back(shared_cluster, write_script):
    commands = "exceptions\nraise on\nc\nexceptions\nexceptions 0\np table\nup\nup\n"
    commands += "exceptions 2\nexceptions 1\n"
    assert_in_order(
        debug(shared_cluster, commands, write_script(SCRIPT), code=1),
        "has not raised",
        r"^  0 KeyError.*\n> 1 RuntimeError",
        r"return table\[lane\]",
        "{'north': 3}",
        r'return rate\("west"\)',
        "<module>",
        "there is no exception 2",
        "raise RuntimeError",
    )


def test_an_editor_is_shown_the_first_errors_stack(shared_cluster, write_script):
    script = write_script(SCRIPT)
    with contextlib.closing(Editor(shared_cluster)) as editor:
        editor.start("launch", program=str(script))
        editor.ask("setExceptionBreakpoints", filters=["raised"])
        editor.ask("configurationDone")
        stop = editor.stopped("exception", script, "last")
        assert editor.evaluate(stop, ":exceptions 0").startswith("> 0 KeyError")
        assert editor.evaluate(editor.stopped("exception", script, "first"), "lane") == "'west'"


def test_a_context_counts_and_a_cause_that_was_never_raised_has_no_frames(cluster):
    def rate(lane):
        raise KeyError(lane) from OSError()

    @hopstep.remote
    def price():
        try:
            rate("west")
        finally:
            int("x")

    with Session() as session:
        session.stop_on_raise()
        with session.marking():
            ref = price.remote()
        stop = session.wait(PATIENCE)
        assert [it[:5] for it in stop.exceptions(1)] == ["OSErr", "KeyEr", "Value"]
        assert [it.function for it in stop.backtrace()[:2]] == ["rate", "price"]
        assert stop.eval("lane, __exception__") == "('west', KeyError('west'))"
        with pytest.raises(ValueError, match="no frames"):
            stop.exceptions(0)
    assert isinstance(ref.future().exception(PATIENCE), ValueError)
