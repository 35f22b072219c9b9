"""A paused task is adopted only if its new parent sees its refs as it has."""

import collections
import contextlib
import io
import logging
import os
import signal
import sys
import time
import types

import pytest
from debugging import event, kinds, result

import hopstep
from support import PATIENCE, eventually, stop_in
from traces import lines, note, until

log = logging.getLogger(__name__)


def printed(refs):
    print("pricing", refs, flush=True)
    print(f"pricing {refs[0]} and {refs!r:>80}")
    print("pricing %s" % refs[0], end="\n")  # noqa: UP031


def logged(refs):
    log.warning("pricing %s", refs)
    log.warning(f"pricing {refs}")
    logging.warning(f"pricing {refs[0]}")


def logged_by_any_logger(refs):
    own = logging.getLogger("pricing")
    pricer = types.SimpleNamespace(log=logging.LoggerAdapter(own))
    own.warning(f"pricing {refs[0]} of {len(refs)}")
    pricer.log.warning("pricing {}".format(refs[0]))  # noqa: UP032
    own.log(logging.WARNING, "pricing %s", refs[0].hex()[:8])
    print("pricing " + str(refs[0]), file=sys.stderr, flush=True)


def given_to_a_loggers_namesake(refs):
    names = []
    own = types.SimpleNamespace(warning=names.append)
    own.warning(f"{refs[0]}")
    return names[0]


def looked_up_in_a_print(refs):
    names = collections.defaultdict(int)
    print(names[repr(refs[0])])
    return next(iter(names))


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


OUTPUT = [printed, logged, logged_by_any_logger]
KEPT = [printed_to_a_file, redirected, kept_on_the_way, made_beside_a_print, assigned_in_a_print]
KEPT += [given_to_a_loggers_namesake, looked_up_in_a_print]


@pytest.mark.parametrize("use", OUTPUT + KEPT)
def test_a_paused_task_runs_again_only_if_it_kept_a_refs_text(s, tmp_path, use):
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
        assert (theirs, len(lines(tmp_path / "booked"))) == (None, 1)
    else:
        assert theirs == mine


@hopstep.remote
def leg(number, noise=0):
    return number


@hopstep.remote
def broker(number):
    return hopstep.put(number)


def in_any_order():
    numbers = range(8)[:: -1 if hopstep.current().attempt > 1 else 1]
    return [ref for _, ref in sorted((it, leg.remote(it)) for it in numbers)]


MAKERS = {
    "reordered": in_any_order,
    "returned": lambda: hopstep.get([broker.remote(it) for it in range(8)]),
    "launched": lambda: [leg.remote(it, time.time()) for it in range(8)],
}


def view(refs, takes_text):
    return hopstep.get(list(set(refs))), takes_text and str(refs)


def confirm(folder):
    note(folder / "booked")


@hopstep.remote
def views(folder, refs, takes_text):
    seen = view(refs, takes_text)
    confirm(folder)
    return seen


@hopstep.remote
def own_id():
    return hopstep.current().task_id


@hopstep.remote
def compares_views(folder, maker, takes_text, _noise=0):
    note(folder / "ids", hopstep.get(own_id.remote()))
    refs = MAKERS[maker]()
    mine = view(refs, takes_text)
    note(folder / "pids", os.getpid())
    return hopstep.get(views.remote(folder, refs, bool(takes_text))), mine


@pytest.mark.parametrize("maker", ["launched", "returned"])
def test_an_adopted_task_sees_refs_as_its_new_parent_does(s, tmp_path, maker):
    ref, stop = stop_in(s, "confirm", compares_views, tmp_path, maker, False)
    for crashes in (1, 2):
        os.kill(int(lines(tmp_path / "pids")[-1]), signal.SIGKILL)
        eventually(lambda crashes=crashes: kinds(s).count("adopted") == crashes)
    stop.resume()
    theirs, mine = result(ref)
    assert (theirs, len(lines(tmp_path / "booked"))) == (mine, 1)
    assert len(set(lines(tmp_path / "ids"))) == 3


def test_hashes_are_repeated_below_two_lost_ancestors(s, tmp_path):
    @hopstep.remote
    def top():
        note(tmp_path / "tops", os.getpid())
        return hopstep.get(compares_views.remote(tmp_path, "launched", False, time.time()))

    ref, stop = stop_in(s, "confirm", top)
    for pids in ("tops", "pids"):
        os.kill(int(lines(tmp_path / pids)[0]), signal.SIGKILL)
    event(s, "adopted")
    stop.resume()
    theirs, mine = result(ref)
    assert (theirs, len(lines(tmp_path / "booked"))) == (mine, 1)


def test_a_caught_task_that_hashed_its_refs_runs_once(s, tmp_path):
    s.catch("views")
    ref = compares_views.remote(tmp_path, "launched", False)
    s.wait(PATIENCE).next(timeout=PATIENCE)
    os.kill(int(lines(tmp_path / "pids")[0]), signal.SIGKILL)
    event(s, "adopted")
    s.detach()
    theirs, mine = result(ref)
    assert (theirs, len(lines(tmp_path / "booked"))) == (mine, 1)


@pytest.mark.parametrize("maker", MAKERS)
def test_a_result_has_no_text_but_that_of_its_callers_refs(s, tmp_path, maker):
    ref, stop = stop_in(s, "confirm", compares_views, tmp_path, maker, True)
    os.kill(int(lines(tmp_path / "pids")[0]), signal.SIGKILL)
    event(s, "relaunched")
    stop.resume()
    theirs, mine = result(ref)
    assert theirs == mine


def test_a_task_that_has_hashed_reordered_refs_is_not_adopted(s, tmp_path):
    ref, stop = stop_in(s, "confirm", compares_views, tmp_path, "reordered", False)
    os.kill(int(lines(tmp_path / "pids")[0]), signal.SIGKILL)
    event(s, "relaunched")
    stop.resume()
    theirs, mine = result(ref)
    assert theirs == mine


def test_refs_that_are_hashed_after_an_adoption_have_the_new_parents_order(s, tmp_path):
    ref, stop = stop_in(s, "views", compares_views, tmp_path, "reordered", False)
    os.kill(int(lines(tmp_path / "pids")[0]), signal.SIGKILL)
    event(s, "adopted")
    stop.resume()
    theirs, mine = result(ref)
    assert (theirs, len(lines(tmp_path / "booked"))) == (mine, 1)


def test_a_task_that_hashed_reordered_refs_before_an_attach_is_not_adopted(s, tmp_path):
    @hopstep.remote
    def child(refs):
        seen = view(refs, False)
        note(tmp_path / "child", hopstep.current().task_id)
        until((tmp_path / "go").exists)
        return seen

    @hopstep.remote
    def parent():
        refs = in_any_order()
        note(tmp_path / "pids", os.getpid())
        return hopstep.get(child.remote(refs)), view(refs, False)

    ref = parent.remote()
    stop = s.pause(eventually(lambda: lines(tmp_path / "child"), PATIENCE)[0], timeout=PATIENCE)
    os.kill(int(lines(tmp_path / "pids")[0]), signal.SIGKILL)
    event(s, "relaunched")
    note(tmp_path / "go")
    stop.resume()
    theirs, mine = result(ref)
    assert theirs == mine


def test_a_cache_that_goes_by_a_refs_text_gives_a_retry_its_own_value(s, tmp_path):
    @hopstep.remote
    def child(refs):
        entry = tmp_path / repr(refs)
        if not entry.exists():
            note(entry, hopstep.get(refs[0]))
        confirm(tmp_path)
        return int(entry.read_text())

    @hopstep.remote
    def parent():
        note(tmp_path / "pids", os.getpid())
        return hopstep.get(child.remote([hopstep.put(hopstep.current().attempt)]))

    ref, stop = stop_in(s, "confirm", parent)
    os.kill(int(lines(tmp_path / "pids")[0]), signal.SIGKILL)
    event(s, "relaunched")
    stop.resume()
    assert result(ref) == 2


def test_a_retry_with_no_paused_task_below_it_repeats_no_text(s, tmp_path):
    @hopstep.remote(retry_exceptions=True)
    def fails_once():
        note(tmp_path / "texts", str(leg.remote(1)))
        assert hopstep.current().attempt > 1

    with s.marking():
        marked = fails_once.remote()
    result([marked, fails_once.remote()])
    assert len(set(lines(tmp_path / "texts"))) == 4
