"""Open bugs: what a worker sets up for itself loses rows, or finds another variable."""

import pytest
from open_bugs import expect, known

from support import run_script

JOURNAL = """
import os, pathlib, time
HERE, _file = pathlib.Path(__file__).parent, None

def add(row, until=None):
    global _file
    if _file is None:
        _file = open(HERE / "rows", "w", buffering=1)
    print(row, file=_file)
    (HERE / row).touch()
    while until and not (HERE / until).exists():
        time.sleep(0.01)
"""
TWO_WRITERS = """
import time, hopstep, journal
add = hopstep.remote(num_cpus=0, max_calls=1)(journal.add)
first = add.remote("first", {until!r})
while not (journal.HERE / "first").exists():
    time.sleep(0.01)
if not {until!r}:
    hopstep.get(first)
hopstep.wait([add.remote("second")])
(journal.HERE / "end").touch()
hopstep.wait([first])
print("first" in (journal.HERE / "rows").read_text())
"""
NO_ATTRIBUTES = """
def refuse(*_):
    raise OSError(95, "Operation not supported")
os.getxattr = os.setxattr = refuse
"""


@known("the file is marked only as a task ends, and by an extended attribute")
@pytest.mark.parametrize(
    ("until", "more"), [("end", ""), (None, NO_ATTRIBUTES)], ids=["together", "no attributes"]
)
def test_a_second_workers_set_up_leaves_the_first_ones_rows(
    shared_cluster, write_script, until, more
):
    write_script(JOURNAL + more, "journal.py")
    done = run_script(write_script(TWO_WRITERS.format(until=until)), cluster=shared_cluster)
    expect(done.stdout, "True\n")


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


# Its writes pass no `open`, as those of a database's driver do not.
SEEDS = """
import os, hopstep
PATH = os.path.dirname(__file__) + "/table"
is_first = hopstep.is_initialized() and not os.path.exists(PATH)
if is_first:
    os.makedirs(PATH + "/first")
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


@known("a worker gives way at once for a variable, unless it has opened a file or sqlite3")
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
