"""A step's worker is made ready while the engineer is at the stop before."""

import importlib
import os
import sys

import pytest
from debuggees import notes
from debugging import at, result

import hopstep
from hopstep.debug import Session
from support import eventually, is_running, launch, stop_in

TASKS = """
import os, time
import hopstep

def imports():
    with open({log!r}) as log:
        return log.read().split()

PID = os.getpid()
if PID != {client}:
    with open({log!r}, "a") as log:
        log.write(f"{{PID}}\\n")
    {on_import}

@hopstep.remote(scheduling_strategy={strategy!r})
def child():
    return globals().get("seen")

@hopstep.remote(scheduling_strategy={strategy!r})
def parent(other=None):
    ref = (other or child).remote()  # @launch
    return hopstep.get(ref)
"""


@pytest.fixture
def session(make_cluster):
    make_cluster(6, 1)
    with Session() as session:
        yield session


@pytest.fixture
def make_tasks(write_script, monkeypatch, log):
    """A module that notes each worker that imports it."""

    def make(strategy="SPREAD", on_import="pass"):
        text = TASKS.format(
            log=str(log), client=os.getpid(), strategy=strategy, on_import=on_import
        )
        monkeypatch.syspath_prepend(write_script(text, "spare_tasks.py").parent)
        return importlib.import_module("spare_tasks")

    yield make
    sys.modules.pop("spare_tasks", None)


def await_imports(log, count):
    return eventually(lambda: len(notes(log)) >= count and notes(log), what="a spare's import")


@pytest.mark.parametrize("strategy", ["SPREAD", "DEFAULT"])
def test_a_step_lands_in_a_worker_that_was_ready_before_it(session, make_tasks, log, strategy):
    tasks = make_tasks(strategy)
    _, stop = stop_in(session, at("launch", tasks), tasks.parent)
    ready = await_imports(log, 2)
    child = stop.into()
    assert (child.node != stop.node) == (strategy == "SPREAD")
    assert child.eval("PID") in ready


def test_a_spare_ends_with_its_session(session, make_tasks, log):
    tasks = make_tasks()
    stop_in(session, at("launch", tasks), tasks.parent)
    pids = await_imports(log, 2)
    session.detach()
    eventually(lambda: not any(is_running(int(pid)) for pid in pids), what="the debug workers' end")


def test_an_import_that_asks_for_its_task_is_left_to_one(session, make_tasks, log):
    tasks = make_tasks(on_import="seen = hopstep.get_runtime_context().get_node_id()")
    ref, stop = stop_in(session, at("launch", tasks), tasks.parent)
    await_imports(log, 2)
    child = stop.into()
    child.resume()
    assert result(ref) == child.node


def test_no_task_waits_for_an_import_that_it_does_not_need(session, make_tasks, log):
    @hopstep.remote
    def elsewhere():
        return "ran"

    tasks = make_tasks("DEFAULT", on_import="time.sleep(600 if len(imports()) > 1 else 0)")
    ref, stop = stop_in(session, at("launch", tasks), tasks.parent, elsewhere)
    await_imports(log, 2)
    stop.resume()
    assert result(ref) == "ran"


@hopstep.remote(scheduling_strategy="SPREAD")
def where():
    return hopstep.current().node


@hopstep.remote(scheduling_strategy="SPREAD")
def meet(log, count):
    with open(log, "a") as file:
        file.write(f"{hopstep.current().node}\n")
    eventually(lambda: len(notes(log)) == count)


def test_a_sessions_tasks_keep_to_one_node_until_they_overlap(session, log):
    assert len({result(launch(session, where)) for _ in range(8)}) == 1
    result([launch(session, meet, log, 6) for _ in range(6)])
    assert len(set(notes(log))) == 6


def test_a_spare_that_another_task_takes_is_replaced(session, make_tasks, log):
    # A function's first launch adds to the client's version, and a spare serves only one version.
    result(meet.remote(log.with_name("rehearsal"), 1))
    tasks = make_tasks("DEFAULT")
    _, stop = stop_in(session, at("launch", tasks), tasks.parent)
    await_imports(log, 2)
    launch(session, meet.options(node=stop.node), log.with_name("meeting"), 2)
    ready = await_imports(log, 3)
    assert stop.into().eval("PID") == ready[2]


@hopstep.remote(scheduling_strategy="SPREAD")
def fan_out(count, child, *args):
    return hopstep.get([child.remote(*args) for _ in range(count)])


def test_siblings_that_wait_for_each_other_spread_after_all(session, log):
    result(launch(session, fan_out, 4, meet, log, 4))
    assert len(set(notes(log))) == 4


def test_no_sibling_waits_for_its_turn_behind_a_stop(session):
    session.break_at("where")
    ref = launch(session, fan_out, 3, where)
    stops = [session.wait(timeout=60) for _ in range(3)]
    session.detach()
    assert sorted(result(ref)) == sorted(stop.node for stop in stops)
