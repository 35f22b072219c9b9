"""An embedded node starts with the script's variables, which the script may then remove."""

import pytest

from support import run_script

HEAD = """
import os, time, hopstep
from unittest import mock
def call(function): return hopstep.get(hopstep.remote(function).remote())
def is_dry(): return "DRY_RUN" in os.environ
"""
SET, REMOVE = "os.environ['DRY_RUN'] = '1'", "del os.environ['DRY_RUN']"
SCRIPTS = {
    "launch": f"{SET}\nassert call(is_dry)\n{REMOVE}",
    "init": f"{SET}\nhopstep.init()\n{REMOVE}",
    "patch": "with mock.patch.dict(os.environ, DRY_RUN='1'): assert call(is_dry)",
    "second cluster": f"call(is_dry), hopstep.shutdown()\n{SET}\nhopstep.init()\n{REMOVE}",
}


@pytest.mark.parametrize("name", SCRIPTS)
def test_a_variable_that_the_script_has_removed_is_gone(write_script, name):
    script = f"{HEAD}{SCRIPTS[name]}\nprint(call(is_dry))\n{SET}\nprint(call(is_dry))"
    assert run_script(write_script(script)).stdout == "False\nTrue\n"


@pytest.mark.parametrize("imports", ["hopstep, modes", "modes, hopstep"])
def test_an_import_still_finds_a_variable_that_the_script_removed_after_it(write_script, imports):
    write_script("import os\nMODE = os.environ['DRY_RUN']", "modes.py")
    script = f"""import os
{SET}
import {imports}
{HEAD}hopstep.init()
{REMOVE}
print(*call(lambda: (modes.MODE, is_dry())))"""
    assert run_script(write_script(script)).stdout == "1 False\n"
