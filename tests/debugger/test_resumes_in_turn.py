"""Many paused tasks that are let go together take turns, and lose nothing by that."""

import fcntl
import time

import pytest

import hopstep
from hopstep.debug import Session
from support import PATIENCE, eventually

COUNT = 24
WAYS = pytest.mark.parametrize("let_go", [Session.resume_all, Session.detach])


@hopstep.remote(node="n1")
def compute():
    began, until = time.time(), time.thread_time() + 0.05
    while time.thread_time() < until:
        pass
    return began, time.time()


def paused_here():
    pass


@hopstep.remote(node="n1")
def take_lock(path):
    paused_here()
    with open(path) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        return "had it"


@hopstep.remote(node="n1")
def hold_lock(path):
    with open(path) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        paused_here()
        return "had it"


def pause(session, count, task, *args):
    wanted = len(session.stops()) + count
    with session.marking():
        refs = [task.remote(*args) for _ in range(count)]
    eventually(lambda: len(session.stops()) == wanted, 60)
    return refs


@WAYS
def test_they_do_not_all_compute_at_once(cluster, let_go):
    with Session() as session:
        session.break_at("compute")
        refs = pause(session, COUNT, compute)
        let_go(session)
        spans = hopstep.get(refs, timeout=60)
    at_once = [sum(began <= moment < ended for began, ended in spans) for moment, _ in spans]
    assert max(at_once) < COUNT * 2 // 3


@WAYS
def test_those_that_wait_for_the_last_ones_lock_let_it_go_on(cluster, tmp_path, let_go):
    (path := tmp_path / "lock").touch()
    with Session() as session:
        session.break_at("paused_here")
        refs = pause(session, 8, take_lock, path) + pause(session, 1, hold_lock, path)
        let_go(session)
        assert hopstep.get(refs, timeout=PATIENCE) == ["had it"] * 9
