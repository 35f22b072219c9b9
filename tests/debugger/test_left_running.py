"""Threads that tasks leave running in a debugged worker."""

import threading

import pytest
from debuggees import await_file
from debugging import event, kinds, result

import hopstep
from hopstep.debug import Session
from support import PATIENCE, eventually, launch


@pytest.fixture
def one_slot(make_cluster):
    return make_cluster(1, 1)


def send_invoice():
    return None


@hopstep.remote
def book(gate, joins):
    thread = threading.Thread(target=send_invoice)
    thread.start()
    await_file(gate)
    if joins:
        thread.join()


def test_each_paused_thread_that_its_task_leaves_is_said_to_run_on(one_slot, tmp_path):
    with Session() as session:
        session.break_at("send_invoice")
        for count in (1, 2):
            ref = launch(session, book, tmp_path / str(count), False)
            session.wait(PATIENCE)
            (tmp_path / str(count)).touch()
            result(ref)
            eventually(lambda n=count: kinds(session).count("breakpoints_dropped") == n)
            eventually(lambda: not session.stops())
        assert "paused thread runs on" in event(session, "breakpoints_dropped").detail


def test_nothing_is_said_of_a_thread_that_was_resumed(one_slot, gate):
    with Session() as session:
        session.break_at("send_invoice")
        ref = launch(session, book, gate, True)
        gate.touch()
        session.wait(PATIENCE).resume()
        result(ref)
        assert "breakpoints_dropped" not in kinds(session)
