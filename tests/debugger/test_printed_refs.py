"""Printing a ref does not keep a paused task from being adopted. Computing with its text does."""

import contextlib
import io
import logging
import os
import signal

import pytest
from debugging import event, result

import hopstep
from support import stop_in
from traces import lines, note

log = logging.getLogger(__name__)


def printed(refs):
    print("pricing", refs, flush=True)
    print(f"pricing {refs[0]} and {refs!r:>80}")
    print("pricing %s" % refs[0], end="\n")  # noqa: UP031


def logged(refs):
    log.warning("pricing %s", refs)
    log.warning(f"pricing {refs}")
    logging.warning(f"pricing {refs[0]}")


def printed_to_a_file(refs):
    text = io.StringIO()
    print(refs[0], file=text, end="")
    return text.getvalue()


def redirected(refs):
    with contextlib.redirect_stdout(io.StringIO()) as text:
        print(refs[0], end="")
    return text.getvalue()


def kept_on_the_way(refs):
    names = []
    print(names.append(f"{refs[0]}"))
    return names[0]


def made_beside_a_print(refs):
    return (f"{refs[0]}", print("pricing"))[0]


def assigned_in_a_print(refs):
    print(name := f"{refs[0]}")
    return name


OUTPUT = [printed, logged]
KEPT = [printed_to_a_file, redirected, kept_on_the_way, made_beside_a_print, assigned_in_a_print]


@pytest.mark.parametrize("use", OUTPUT + KEPT)
def test_only_text_that_a_task_keeps_makes_it_another_call(s, tmp_path, use):
    def book():
        note(tmp_path / "booked")

    @hopstep.remote
    def child(refs):
        name = use(refs)
        book()
        return name

    @hopstep.remote
    def parent():
        refs = [hopstep.put(21)]
        note(tmp_path / "pids", os.getpid())
        return hopstep.get(child.remote(refs)), repr(refs[0])

    ref, stop = stop_in(s, "book", parent)
    os.kill(int(lines(tmp_path / "pids")[0]), signal.SIGKILL)
    event(s, "adopted" if use in OUTPUT else "relaunched")
    stop.resume()
    theirs, mine = result(ref)
    if use in OUTPUT:
        assert len(lines(tmp_path / "booked")) == 1
    else:
        assert theirs == mine
