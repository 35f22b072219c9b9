"""A task sees what the client has changed, or raises, however that change was made."""

import pytest
from state_scripts import checker, programs_in

check = pytest.fixture(checker)
ARGUMENTS, BEFORE = ("script", "modules", "outcome"), "os.chdir(os.path.dirname(__file__))"


@pytest.mark.parametrize(ARGUMENTS, programs_in("state_changes.txt"))
def test_a_change_to_data(check, script, modules, outcome):
    check(script, BEFORE, modules, outcome)


@pytest.mark.parametrize(ARGUMENTS, programs_in("state_connections.txt"))
def test_a_change_to_a_connection(check, script, modules, outcome):
    check(script, BEFORE, modules, outcome)


@pytest.mark.parametrize(ARGUMENTS, programs_in("state_patches.txt"))
def test_a_patch_of_a_library(check, script, modules, outcome):
    check(script, BEFORE, modules, outcome)


@pytest.mark.parametrize(ARGUMENTS, programs_in("state_differences.txt"))
def test_a_workers_own_does_not_differ_in_silence(check, script, modules, outcome):
    check(script, f"import hopstep\n{BEFORE}", modules, outcome)
