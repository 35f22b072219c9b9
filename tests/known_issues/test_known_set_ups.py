"""Open bugs: what a worker sets up for itself loses rows, or finds another variable."""

import pytest
from open_bugs import expect, known

from support import run_script

HEAD = "import atexit, functools, logging, os, sqlite3, threading\nPATH = __file__ + '.out'\n"
CALL = """
import os, time, hopstep, m
def call(function, meanwhile=int):
    def task():
        def wait():
            while not os.path.exists(m.PATH + '.go'): time.sleep(0.01)
        function(), m.threading.Thread(target=wait).start()
        return os.getpid()
    try: pid = hopstep.get(hopstep.remote(max_calls=1)(task).remote())
    except hopstep.exceptions.StateError: return meanwhile()
    meanwhile(), os.makedirs(m.PATH + '.go', exist_ok=True)
    while os.path.exists(f'/proc/{pid}'): time.sleep(0.01)
"""


@pytest.fixture
def run(shared_cluster, write_script):
    def run(module, script):
        write_script(HEAD + module, "m.py")
        return run_script(write_script(CALL + script), cluster=shared_cluster)

    return run


@known("a copy that a task has changed is finalised, and only files are spared")
def test_a_changed_copys_finaliser_leaves_the_clients_lease(run):
    script = """
import gc
class Lease:
    def __del__(self): os.environ['LEASE'] = 'free'
def use(refs):
    hopstep.get(refs[0]).rows = 1
    gc.collect()
    return os.environ.pop('LEASE', 'held')
print(hopstep.get(hopstep.remote(use).remote([hopstep.put(lease := Lease())])))
"""
    expect(run("", script).stdout, "held\n")


LATE = "import zoneinfo\nos.environ['PYTHONTZPATH'] = '/late'\n"
READER = """
def sees_it():
    if {has_thread}:
        threading.Thread(target=threading.Event().wait, daemon=True).start()
    return "/late" in __import__("zoneinfo").TZPATH
print(sees_it(), hopstep.get(hopstep.remote(max_calls=1)(sees_it).remote()))
"""


@known("it is hidden only from a worker's one thread, and only if hopstep saw it being set")
@pytest.mark.parametrize("has_thread", [True, False], ids=["a thread", "before hopstep"])
def test_a_library_never_sees_a_variable_that_was_set_after_its_import(
    make_cluster, write_script, has_thread
):
    top = f"import hopstep\n{LATE}" if has_thread else f"{LATE}import hopstep\n"
    script = write_script(f"import os, threading\n{top}{READER.format(has_thread=has_thread)}")
    expect(run_script(script, cluster=make_cluster(1, 1, connect=False)).stdout, "False False\n")


# Its writes are native, as those of a database's driver may be.
SEEDS = """
import ctypes, os, hopstep
PATH = os.path.dirname(__file__) + "/table"
is_first = hopstep.is_initialized() and not os.path.exists(PATH)
if is_first:
    [ctypes.CDLL(None).mkdir((PATH + it).encode(), 0o777) for it in ("", "/first")]
os.environ["RATES_MODE"] = "road" if is_first else ""
if is_first:
    os.makedirs(PATH + "/last")
import rates
def rows(): return sorted(os.listdir(PATH))
"""
SEEDER = """
import hopstep, seeds
hopstep.init(module_state="fresh", preload=["rates"])
print(hopstep.get(hopstep.remote(seeds.rows).remote()))
"""


@known("a worker gives way at once for a variable, unless Python has told it of an effect")
def test_a_module_finishes_any_table_before_it_gives_way(
    make_cluster, write_script, tmp_path, monkeypatch
):
    write_script("import os\nMODE = os.environ.get('RATES_MODE')\n", "site-packages/rates.py")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site-packages"))
    write_script(SEEDS, "program/seeds.py")
    done = run_script(
        write_script(SEEDER, "program/script.py"), cluster=make_cluster(1, 1, connect=False)
    )
    expect(done.stdout, "['first', 'last']\n")
