"""What has read a variable in the client finds it in a task, though the script has removed it."""

import pytest
import test_task_state_servers as servers

from support import run_script

postgres = servers.postgres

HEAD = """
import importlib, os, hopstep
from unittest import mock
def call(function): return hopstep.get(hopstep.remote(function).remote())
def tried(function):
    try: return call(function)
    except hopstep.exceptions.StateError: return "refused"
"""
SET, REMOVE = "os.environ['DRY_RUN'] = '1'", "del os.environ['DRY_RUN']"


def test_an_import_still_finds_a_variable_that_the_script_removed_after_it(write_script):
    write_script("import os\nMODE = os.environ['DRY_RUN']", "modes.py")
    script = f"{HEAD}{SET}\nimport modes\nhopstep.init()\n{REMOVE}\n"
    script += "print(call(lambda: modes.MODE))"
    assert run_script(write_script(script)).stdout == "1\n"


@pytest.mark.parametrize("name", ["modes", "secrets"])
def test_an_import_from_before_hopsteps_finds_a_variable_that_was_removed(write_script, name):
    write_script("import os\nMODE = os.environ['DRY_RUN']", f"{name}.py")
    script = f"import os\n{SET}\nimport {name}\n{HEAD}hopstep.init()\n{REMOVE}\n"
    assert run_script(write_script(f"{script}print(call(lambda: {name}.MODE))")).stdout == "1\n"


DB = """
import os, sqlite3
conn = sqlite3.connect(os.path.join(os.path.dirname(__file__), os.environ.get("APP_DB", "real.db")))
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


def test_an_inner_import_never_gets_a_removed_variable_that_was_set_after_it(write_script):
    write_script(DB, "db.py")
    write_script("import db\ndef where(): return db.where()", "jobs.py")
    script = """
import db
with mock.patch.dict(os.environ, APP_DB="test.db"):
    import jobs
    hopstep.init(num_cpus=1)
print(tried(jobs.where))
"""
    assert run_script(write_script(HEAD + script)).stdout in ("real.db\n", "refused\n")


def test_a_reloaded_module_finds_a_variable_that_was_removed(write_script):
    write_script(DB, "db.py")
    script = """
import db
with mock.patch.dict(os.environ, APP_DB="test.db"):
    importlib.reload(db)
    hopstep.init(num_cpus=1)
print(tried(db.where))
"""
    assert run_script(write_script(HEAD + script)).stdout in ("test.db\n", "refused\n")


def test_a_set_up_hook_finds_a_variable_that_was_removed_after_init(write_script):
    script = """
def hook(): os.environ["CHOSEN"] = os.environ.get("APP_DB", "real.db")
with mock.patch.dict(os.environ, APP_DB="test.db"):
    hopstep.init(num_cpus=1, runtime_env={"worker_process_setup_hook": hook})
print(tried(lambda: os.environ["CHOSEN"]))
"""
    assert run_script(write_script(HEAD + script)).stdout == "test.db\n"


def test_a_task_keeps_its_limit_of_threads_after_a_removal(write_script):
    script = """
with mock.patch.dict(os.environ, OMP_NUM_THREADS="1"):
    hopstep.init(num_cpus=1)
print(tried(lambda: os.environ.get("OMP_NUM_THREADS")))
"""
    assert run_script(write_script(HEAD + script)).stdout == "1\n"


def test_a_library_that_a_thread_imports_finds_a_removed_variable(write_script):
    pytest.importorskip("numpy", minversion="2")
    script = write_script("""
        import os, hopstep
        from concurrent.futures import ThreadPoolExecutor
        from unittest import mock

        with mock.patch.dict(os.environ, NUMPY_MADVISE_HUGEPAGE="0"):
            import numpy
            hopstep.init(num_cpus=1)

        def mode():
            import numpy
            return numpy._core.multiarray._get_madvise_hugepage()

        def threaded():
            with ThreadPoolExecutor() as pool:
                return pool.submit(mode).result()

        print(mode(), hopstep.get(hopstep.remote(threaded).remote()))
    """)
    assert run_script(script).stdout == "False False\n"


LAZY = """
import psycopg2
conn = None
def connect():
    global conn
    if conn is None:
        conn = psycopg2.connect(host={!r}, user="postgres")
    return conn
def where(): return connect().info.dbname
"""


def test_a_set_up_finds_a_drivers_variable_that_was_removed(write_script, postgres):
    write_script(LAZY.format(postgres), "db.py")
    script = write_script("""
        import os, hopstep, db
        from unittest import mock
        with mock.patch.dict(os.environ, PGDATABASE="template1"):
            hopstep.init(num_cpus=1)
            db.connect()
        try:
            print(hopstep.get(hopstep.remote(db.where).remote()))
        except hopstep.exceptions.StateError:
            print("refused")
    """)
    assert run_script(script).stdout in ("template1\n", "refused\n")


def test_a_tasks_own_code_lacks_it(write_script):
    script = """
def look(): return "DRY_RUN" in os.environ, os.getenv("DRY_RUN"), {**os.environ}.get("DRY_RUN")
with mock.patch.dict(os.environ, DRY_RUN="1"): print(*call(look))
print(*call(look), *call(lambda: os.environ.update(DRY_RUN="1") or look()))
"""
    assert run_script(write_script(HEAD + script)).stdout == "True 1 1\nFalse None None True 1 1\n"
