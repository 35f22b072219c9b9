"""Expressions and displays: the engineer sees the value, and the job never notices."""

import inspected
import pytest
from tracing import stop_at

import hopstep
from hopstep.debug import EvaluationError

SEEN = {
    "items.pop()": "3",
    "items.clear() or items": "[]",
    "next(numbers)": "0",
    "next(generator)": "0",
    "2 in generator": "True",
    "counted": "Counted(1)",
    "counted.price": "7",
    "counted == 1": "False",
    "[counted] == [1]": "False",
    "'key' in keyed": "False",
    "keyed.get('key')": "None",
    "dice.random() < 1": "True",
    "lock.acquire()": "True",
    "__import__('colorsys').rgb_to_hsv(0, 0, 0)": "(0.0, 0.0, 0)",
    "print('unseen')": "None",
    "sum(i * len(items) for i in items)": "18",
    "open(path).read()": "'text'",
}

REFUSED = {
    "open(path, 'w')": "PermissionError",
    "os.remove(path)": "PermissionError",
    "file.write(b'gone')": "Error",
    "file.read()": "Error",
    "os.kill(os.getppid(), 9)": "PermissionError",
    "__import__('subprocess').run('true')": "PermissionError",
    "__import__('socket').socket()": "PermissionError",
    "__import__('sys').exit(3)": "SystemExit: 3",
    "os._exit(0)": "ended or crashed",
    "shared.write(b'gone')": "ended or crashed",
    "hopstep.get(ref)": "Error",
    "child.remote()": "task API",
    "bytearray(8 << 30)": "MemoryError",
    "any(False for _ in numbers)": "timed out",
    "items[9]": "IndexError: list index out of range",
    "items = 5": "SyntaxError",
    "missing": "NameError",
}


def test_nothing_typed_changes_the_job(session, tmp_path):
    path = tmp_path / "file"
    path.write_text("text")
    undebugged = hopstep.get(inspected.delicate.remote(str(path)), timeout=20)
    stop, ref = stop_at(session, "delicate", inspected.delicate, str(path))
    assert {expression: stop.eval(expression) for expression in SEEN} == SEEN
    for expression, error in REFUSED.items():
        with pytest.raises(EvaluationError, match=error):
            stop.eval(expression)
    assert stop.locals()["counted"] == "Counted(1)"
    stop.resume()
    assert hopstep.get(ref, timeout=20) == undebugged
    assert path.read_text() == "text"


@pytest.mark.parametrize("index", range(len(inspected.ORDINARY)))
def test_ordinary_values_show_their_true_repr(session, index):
    stop, _ = stop_at(session, "ordinary", inspected.ordinary, index)
    expected = repr(inspected.ORDINARY[index])
    assert (
        stop.eval("value") == stop.eval("(lambda: value)()") == stop.locals()["value"] == expected
    )


def test_objects_show_their_own_repr_and_the_thread_is_the_tasks(session):
    stop, _ = stop_at(session, "structured", inspected.structured)
    assert stop.eval("table") == "{'legs': [Leg(lane='X', km=12)], 'count': 1}"
    assert stop.eval("array * 2") == "array([0, 2, 4])"
    assert stop.eval("leg.km * 2") == "24"
    assert stop.eval("local.user") == "'ada'"


def test_values_expand(session):
    stop, _ = stop_at(session, "structured", inspected.structured)

    def rows(expression, **page):
        return [(row.name, row.display, row.children) for row in stop.children(expression, **page)]

    assert rows("table") == [("'legs'", "[Leg(lane='X', km=12)]", 1), ("'count'", "1", 0)]
    assert rows("leg") == [("lane", "'X'", 0), ("km", "12", 0)]
    assert rows("counted") == [("looks", "0", 0)]
    assert rows("list(range(9))", start=7, count=5) == [("7", "7", 0), ("8", "8", 0)]


def test_awkward_values_are_short(session):
    stop, _ = stop_at(session, "awkward", inspected.awkward)
    shown = stop.locals()
    assert max(map(len, shown.values())) < 600
    assert shown["huge"].startswith("[0, 1, 2,")
    assert shown["huge"].endswith("... (length 1000000)")
    assert shown["number"] == "<int of 100001 bits>"
    assert shown["cyclic"] == "{'name': 'loop', 'self': {...}}"
    assert "ZeroDivisionError" in shown["broken"]
    assert "takes too long" in shown["endless"]
    assert shown["leg"] == "Leg(lane='X', km=12)"
    assert len(stop.eval("text")) < 1100


def test_a_repr_that_ends_its_process_hides_no_other_value(session):
    stop, _ = stop_at(session, "wrecking", inspected.wrecking)
    shown = stop.locals()
    assert shown["fatal"] == "<Unprintable object>" and shown["plain"] == "[1]"


def test_looking_at_a_value_does_not_keep_it_alive(session):
    stop, ref = stop_at(session, "drops", inspected.drops)
    assert stop.locals()["leg"] == "Leg(lane='X', km=12)"
    stop.resume()
    assert hopstep.get(ref, timeout=20) is True


def test_closures_are_seen_and_a_dict_from_locals_is_left_alone(session):
    undebugged = hopstep.get(inspected.keeps_locals.remote("X", 12), timeout=20)
    stop, ref = stop_at(session, "closure", inspected.keeps_locals, "X", 12)
    assert (stop.locals()["lane"], stop.eval("len(refs)")) == ("'X'", "2")
    assert set(stop.locals(1)) == {"lane", "km", "parameters", "refs", "closure"}
    assert stop.eval("lane * km", 1) == repr("X" * 12)
    stop.resume()
    assert hopstep.get(ref, timeout=20) == undebugged
