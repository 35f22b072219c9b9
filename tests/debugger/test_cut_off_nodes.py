"""A node that is cut off runs no second copy of a paused task."""

import contextlib
import time

from debugging import result

import hopstep
from hopstep.debug import DebugError, Session
from support import PATIENCE, eventually, launch
from support.relayed import RelayedNodes
from traces import lines, note, until


def test_an_evicted_node_starts_no_attempt_beside_the_paused_retry(tmp_path):
    @hopstep.remote(node="n3", max_retries=0)
    def busy():
        note(tmp_path / "busy")
        until((tmp_path / "free").exists)

    def checked():
        pass

    @hopstep.remote(node="n3")
    def book(is_real):
        if is_real:
            note(tmp_path / "began", hopstep.current().attempt)
            checked()

    with RelayedNodes(tmp_path, 4) as nodes, Session(node="n0") as s:
        s.break_at("checked")
        # So that n3 has the code before it is cut off.
        result(launch(s, book, False))
        blocker = launch(s, busy)
        eventually((tmp_path / "busy").exists)
        ref = launch(s, book, True)
        time.sleep(1)
        nodes.cut_off("n3")
        assert s.wait(PATIENCE).attempt == 2
        note(tmp_path / "free")
        until(lambda: len(lines(tmp_path / "began")) > 1, 5)
        assert lines(tmp_path / "began") == ["2"]


def test_an_evicted_node_starts_no_attempt_beside_the_caught_retry(tmp_path):
    @hopstep.remote(node="n3", max_retries=0)
    def busy():
        note(tmp_path / "busy")
        until((tmp_path / "free").exists)

    @hopstep.remote(node="n3")
    def book(is_real):
        if is_real:
            note(tmp_path / "began", hopstep.current().attempt)

    with RelayedNodes(tmp_path, 4) as nodes, Session(node="n0") as s:
        # So that n3 has the code before it is cut off.
        result(book.remote(False))
        s.catch("book")
        refs = [busy.remote()]
        eventually((tmp_path / "busy").exists)
        refs.append(book.remote(True))
        time.sleep(1)
        nodes.cut_off("n3")
        assert s.wait(PATIENCE).attempt == 2
        note(tmp_path / "free")
        until(lambda: lines(tmp_path / "began"), 8)
        assert lines(tmp_path / "began") == []


def test_a_replaced_attempt_does_not_move_for_a_session_that_is_cut_off_with_it(tmp_path):
    @hopstep.remote(node="n3")
    def book():
        note(tmp_path / "booked", hopstep.current().attempt)

    with RelayedNodes(tmp_path, 4) as nodes, Session(node="n3") as s:
        s.catch("book")
        hopstep.submit(book)
        stop = s.wait(PATIENCE)
        assert stop.node == "n3"
        time.sleep(1)
        nodes.cut_off("n3", "client")
        assert until(lambda: lines(tmp_path / "booked")), "the retry did not run"
        with contextlib.suppress(DebugError):
            stop.resume()
        until(lambda: len(lines(tmp_path / "booked")) > 1, 3)
        nodes.mend()
        assert lines(tmp_path / "booked") == ["2"]


def test_an_evicted_node_starts_no_saved_job_of_its_own_beside_the_caught_retry(tmp_path):
    @hopstep.remote(node="n3")
    def book():
        note(tmp_path / "began", hopstep.current().attempt)

    @hopstep.remote(node="n3", max_retries=0)
    def busy():
        # Its node becomes the job's owner, and has no slot for it.
        hopstep.submit(book, key="order-17")
        note(tmp_path / "busy")
        until((tmp_path / "free").exists)

    with RelayedNodes(tmp_path, 4) as nodes, Session(node="n0") as s:
        s.catch("book")
        blocker = busy.remote()
        eventually((tmp_path / "busy").exists)
        nodes.cut_off("n3")
        assert s.wait(PATIENCE).attempt == 2
        note(tmp_path / "free")
        until(lambda: lines(tmp_path / "began"), 8)
        assert lines(tmp_path / "began") == []
