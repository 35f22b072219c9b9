"""Modules with objects that answer for others, whose tasks print what plain calls do."""

import pytest
from state_scripts import program, runner

run = pytest.fixture(runner)

SAME = [
    program(
        "dict that exec has had",
        "import m\nm.ALL['FEE'] = 4\nprint(call(m.f))",
        m="ALL = {}\nexec('RATE = 3', ALL)\ndef f(): return eval('abs(RATE - FEE)', ALL)",
    ),
    program(
        "dicts of modules",
        "import c, m\nfor c.RATE in 4, 5:\n    print(call(m.f, 'rate'))",
        c="RATE = 1",
        m="import c, json\nALL = [vars(c), vars(json)]\n"
        "def f(name): return ALL[0][name.upper()], ALL[1]['dumps'](1)",
    ),
]


@pytest.mark.parametrize(("script", "before", "modules"), SAME)
def test_tasks_give_what_plain_calls_give(run, script, before, modules):
    plain = run(script, before, modules, "plain")
    assert plain
    assert run(script, before, modules) == plain
