"""Ordinary programs that a guess about their code once failed, or gave a wrong answer."""

import pytest
from state_scripts import checker, programs_in

check = pytest.fixture(checker)


@pytest.mark.parametrize(("script", "modules", "outcome"), programs_in("state_ordinary.txt"))
def test_tasks_give_what_plain_calls_give(check, script, modules, outcome):
    check(script, "", modules, outcome)
