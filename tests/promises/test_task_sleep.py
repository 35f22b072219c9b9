"""Workers count their sleeps, and a task or an engineer must not be able to tell."""

import pytest
import sleep_tasks as tasks

import hopstep
from support import launch, stop_in

debug = pytest.importorskip("hopstep.debug", exc_type=ImportError)


def test_sleep_in_a_task_acts_as_pythons_own(cluster):
    expected = tasks.uses()
    assert expected["interrupted"] is True
    assert hopstep.get(tasks.uses_in_a_task.remote(), timeout=20) == expected
    with debug.Session() as session:
        assert hopstep.get(launch(session, tasks.uses_in_a_task), timeout=20) == expected


def test_an_expression_or_a_repr_may_sleep(cluster):
    with debug.Session() as session:
        _, stop = stop_in(session, "hold", tasks.hold, tasks.Lazy())
        assert stop.eval("lazy.value") == "3"
        assert stop.locals()["lazy"] == "Lazy(3)"


def test_a_condition_may_sleep(cluster):
    with debug.Session() as session:
        session.break_at("hold", "lazy.value == 4")
        assert hopstep.get(launch(session, tasks.hold, tasks.Lazy()), timeout=20) == 3
        assert session.events() == []
