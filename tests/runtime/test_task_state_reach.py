"""Tasks that come to a module's globals by an indirect way print what plain calls do."""

import pytest
from state_scripts import program, runner

run = pytest.fixture(runner)

RATE = "RATE = 1\ndef rate(): return RATE"
SAME = [
    program(
        "folders with no __init__.py",
        "import app.rules.fees, m\napp.rules.fees.RATE = 5\nprint(call(m.f))",
        m="import app.rules.fees\ndef f(): return app.rules.fees.rate()",
        **{"app/rules/fees": RATE},
    ),
    program(
        "import from such a folder in a task",
        "import app.fees\napp.fees.RATE = 5\n"
        "def f():\n    from app import fees\n    return fees.rate()\nprint(call(f))",
        **{"app/fees": RATE},
    ),
]


@pytest.mark.parametrize(("script", "before", "modules"), SAME)
def test_tasks_give_what_plain_calls_give(run, script, before, modules):
    plain = run(script, before, modules, "plain")
    assert plain
    assert run(script, before, modules) == plain
