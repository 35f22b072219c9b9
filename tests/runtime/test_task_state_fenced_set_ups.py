"""A set-up that the client has run stays behind the fence until it has run in the worker."""

import pytest

from known_issues.open_bugs import expect, known
from runtime.fenced_programs import runner

MODULE = """
DONE = False
def add(rows):
    global DONE
    if not rows: return "empty"
    if not DONE:
        sh("{}")
        DONE = True
    return "ran"
"""
CLEARS = MODULE.format("rm -f out/*")
WRITES = "m.add([1]), (m.OUT / 'a').write_text('client')\n"
OUTER = "import m\ndef add(rows): return m.add(rows)"


@pytest.fixture
def run(shared_cluster, write_script):
    return runner(shared_cluster, write_script)


def test_it_is_fenced_if_another_module_imports_its_own(run):
    script = f"import outer\n{WRITES}print(call(outer.add, [1]), os.listdir(m.OUT))"
    assert run(CLEARS, script, outer=OUTER).stdout == "StateError ['a']\n"


def test_it_is_fenced_after_a_call_that_returned_before_it(run):
    script = f"{WRITES}print(call(lambda: (m.add([]), m.add([1]))), os.listdir(m.OUT))"
    assert run(CLEARS, script).stdout == "StateError ['a']\n"


def test_no_call_pays_once_it_has_run(run):
    script = """import outer
m.add([1])
def f(): return [(outer.add(it), hasattr(m.add, "__wrapped__")) for it in ([], [1])]
print(call(f))"""
    said = run(MODULE.format("true"), script, outer=OUTER).stdout
    assert said == "[('empty', True), ('ran', False)]\n"


def test_no_call_pays_once_it_has_filled_a_threads_own_object(run):
    module = """LOCAL = threading.local()
def table():
    if not hasattr(LOCAL, "table"): LOCAL.table = dict(a=1)
    return LOCAL.table
def f(): return [(hasattr(table, "__wrapped__"), table())[0] for _ in range(2)]"""
    assert run(module, "m.table(), print(call(m.f))").stdout == "[True, False]\n"


@known("a whole call is fenced, as nothing shows beforehand whether it will reach the set-up")
def test_calls_that_skip_a_set_up_stop_paying_for_its_fence(run):
    script = """m.add([1])
def f(): return [m.add([]) for _ in range(2000)] and hasattr(m.add, "__wrapped__")
print(call(f))"""
    expect(run(MODULE.format("true"), script).stdout, "False\n")
