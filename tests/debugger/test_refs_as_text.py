"""The guess at where a ref's text goes fails no task, and unmarked work never makes it."""

import contextlib
import sys

from debugging import result

import hopstep


@hopstep.remote
def names_a_ref():
    ref = hopstep.put(1)
    print("file %s is written by %s" % ("a.csv", ref))  # noqa: UP031
    with contextlib.nullcontext():
        name = f"rate of {ref}"
    return name[:17], "hopstep._debugged._printing" in sys.modules


def test_only_marked_work_guesses(s):
    with s.marking():
        marked = names_a_ref.remote()
    text = "rate of ObjectRef"
    assert result([marked, names_a_ref.remote()]) == [(text, True), (text, False)]
