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


def test_an_import_still_finds_a_variable_that_the_script_removed_after_it(write_script):
    write_script("import os\nMODE = os.environ['DRY_RUN']", "modes.py")
    script = f"{HEAD}{SET}\nimport modes\nhopstep.init()\n{REMOVE}\n"
    script += "print(*call(lambda: (modes.MODE, is_dry())))"
    assert run_script(write_script(script)).stdout == "1 False\n"


@pytest.mark.parametrize("name", ["modes", "secrets"])
def test_an_import_from_before_hopsteps_finds_a_variable_that_was_removed(write_script, name):
    write_script("import os\nMODE = os.environ['DRY_RUN']", f"{name}.py")
    script = f"import os\n{SET}\nimport {name}\n{HEAD}hopstep.init()\n{REMOVE}\n"
    assert run_script(write_script(f"{script}print(call(lambda: {name}.MODE))")).stdout == "1\n"


DB = """
import os, sqlite3
conn = sqlite3.connect(os.environ.get("APP_DB", os.path.dirname(__file__) + "/real.db"))
def where(): return os.path.basename(conn.execute("pragma database_list").fetchone()[2])
"""


def test_an_import_never_gets_a_removed_variable_that_was_set_after_it(write_script, tmp_path):
    write_script(DB, "db.py")
    script = write_script("""
        import os, sys, db
        os.environ["APP_DB"] = sys.argv[1]
        import hopstep
        hopstep.init(num_cpus=1)
        del os.environ["APP_DB"]
        try:
            print(hopstep.get(hopstep.remote(db.where).remote()))
        except hopstep.exceptions.StateError:
            print("refused")
    """)
    assert run_script(script, tmp_path / "test.db").stdout in ("real.db\n", "refused\n")
