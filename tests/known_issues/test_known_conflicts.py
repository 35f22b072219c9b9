"""Open bugs: a `StateError` that is missed, or that is needless."""

import pytest
from open_bugs import expect, known

from support import run_script

HEAD = """
import os, sys, hopstep
os.chdir(os.path.dirname(__file__))
PLAIN = "plain" in sys.argv

def call(function, *args):
    return function(*args) if PLAIN else hopstep.get(hopstep.remote(function).remote(*args))
"""
DATABASE = """
import sqlite3
ready = False
def f():
    global ready
    with sqlite3.connect("rows") as db:
        if not ready:
            {}
            ready = True
        db.execute("insert into t values (1)")
        return db.execute("select a from t").fetchall()
"""
MISSED = {
    "a library sets it by names that it got elsewhere": (
        "m.parser().parse_args(['--dry', 'yes'], m.settings())",
        "import argparse, functools, types\n@functools.cache\n"
        "def settings(): return types.SimpleNamespace(dry=False)\ndef f(): return settings().dry\n"
        "def parser():\n    (it := argparse.ArgumentParser()).add_argument('--dry')\n    return it",
    ),
    "a method whose result is used": (
        "open('prod.ini', 'w').write('[prod]')\nassert m.parser().read('prod.ini')",
        "import configparser, functools\n@functools.cache\n"
        "def parser(): return configparser.ConfigParser()\ndef f(): return parser().sections()",
    ),
}


@pytest.fixture
def compare(shared_cluster, write_script):
    def compare(script, module, *also_right):
        write_script(module + "\n", "m.py")
        path, said = write_script(f"{HEAD}import m\n{script}\n"), []
        for args in ["plain"], []:
            path.with_name("rows").unlink(missing_ok=True)
            done = run_script(path, *args, cluster=shared_cluster, check=bool(args))
            assert not done.returncode or "StateError" in done.stderr
            said.append("StateError" if done.returncode else done.stdout)
        expect(said[1], said[0], *also_right)

    return compare


@known("the client's code is read, and its writes are not watched")
@pytest.mark.parametrize("name", MISSED)
def test_a_setting_in_a_workers_own_place_is_not_dropped(compare, name):
    script, module = MISSED[name]
    compare(script + "\nprint(call(m.f))", module, "StateError")


@known("only a few statements are known to do harm")
def test_a_repeated_set_up_leaves_a_databases_rows(compare):
    set_up = "db.executescript(f'create table if not exists t (a); insert into t values ({-1})')"
    compare("m.f()\nprint(call(m.f))", DATABASE.format(set_up), "StateError")


@known("nothing tells the client which files its tasks' set-ups have written")
def test_a_set_up_that_the_client_runs_after_a_task_keeps_its_rows(compare):
    module = """
import functools
@functools.cache
def file(): return open("rows", "w")
def add(row): print(row, file=file(), flush=True)"""
    compare(
        "call(m.add, 'task')\nm.add('client')\nprint(open('rows').read())", module, "StateError"
    )


@known("the handler that stands in for the client's makes the logger look set up")
@pytest.mark.parametrize(
    "set_up",
    [
        "log.handlers or log.addHandler(logging.FileHandler('rows'))",
        "logging.basicConfig(filename='rows', level='INFO')",
    ],
    ids=["handlers", "basicConfig"],
)
def test_a_log_file_that_a_set_up_opens_has_the_tasks_records(compare, set_up):
    module = f"""
import logging
def add(row):
    log = logging.getLogger("app")
    {set_up}
    log.setLevel("INFO")
    log.info(row)"""
    compare(
        "m.add('client')\ncall(m.add, 'task')\nprint(open('rows').read())", module, "StateError"
    )


@known("only the order of a module's own settings is checked")
def test_a_cache_from_before_a_variable_is_not_made_from_it(compare):
    module = "import functools, os\n@functools.cache\ndef zone(): return os.getenv('ZONE')"
    script = "m.zone()\nos.environ['ZONE'] = 'north'\nprint(call(lambda: m.zone()))"
    compare(script, module, "StateError")


@known("what may be a change, or a set-up, is taken for one")
@pytest.mark.parametrize(
    ("script", "module"),
    [
        (
            "m.prices().to_csv('rows')\nprint(call(m.f))",
            "import functools, pandas\n@functools.cache\n"
            "def prices(): return pandas.Series([1])\ndef f(): return prices().sum()",
        ),
        (
            "m.save('queued')\ncall(m.save, 'done')\nprint(open('rows').read())",
            "def save(text):\n    if text:\n        with open('rows', 'w') as it: it.write(text)",
        ),
        (
            "m.rate()\nm.QUIET = 2\nprint(call(lambda: m.rate()))",
            "import functools\nQUIET = 1\n@functools.cache\n"
            "def rate():\n    if not QUIET: print('loading')\n    return 5",
        ),
        (
            "m.f()\nprint(call(m.f))",
            DATABASE.format(
                "db.execute('create table if not exists t (a)')\n"
                "            db.execute('create table if not exists version (a unique)')\n"
                "            try: db.execute('insert into version values (1)')\n"
                "            except sqlite3.IntegrityError: pass"
            ),
        ),
        (
            "m.model()\nprint(call(lambda: m.model()))",
            "import functools, shutil, tempfile\n@functools.cache\n"
            "def model():\n    folder = tempfile.mkdtemp()\n"
            "    shutil.rmtree(folder)\n    return 5",
        ),
    ],
    ids=["method", "file", "setting", "unique", "scratch"],
)
def test_a_harmless_program_gets_no_state_error(compare, script, module):
    compare(script, module)
