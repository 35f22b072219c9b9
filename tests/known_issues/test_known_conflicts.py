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
SETTINGS = """
import functools, types
@functools.cache
def settings(): return types.SimpleNamespace(dry=False)
def f(): return settings().dry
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
    "a library sets it": (
        "import argparse\nparser = argparse.ArgumentParser()\nparser.add_argument('--dry')\n"
        "parser.parse_args(['--dry', 'yes'], m.settings())",
        SETTINGS,
    ),
    "a library hands it on": (
        "import contextvars\nNOW = contextvars.ContextVar('now')\n"
        "NOW.set(m.settings())\nNOW.get().dry = True",
        SETTINGS,
    ),
    "a method whose result is used": (
        "open('prod.ini', 'w').write('[prod]')\nassert m.parser().read('prod.ini')",
        "import configparser, functools\n@functools.cache\n"
        "def parser(): return configparser.ConfigParser()\ndef f(): return parser().sections()",
    ),
    "the task passes the value back": (
        "m.login('ann')",
        "USER, VALID = 'guest', False\n"
        "def login(name):\n    global USER, VALID\n    USER, VALID = name, True\n"
        "def f():\n    if not VALID: login(USER)\n    return USER",
    ),
    "the task sets up only after an error": (
        "m.login()",
        "TOKEN = None\ndef login():\n    global TOKEN\n    TOKEN = 'key'.upper()\n"
        "def f():\n    try: return f'as {TOKEN}'\n    except PermissionError: login()",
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
@pytest.mark.parametrize(
    "set_up",
    [
        "db.executescript('create table if not exists t (a); insert into t values (0)')",
        "import pandas; pandas.DataFrame({'a': [0]}).to_sql('t', db, if_exists='replace', index=0)",
    ],
    ids=["seeds", "replaces"],
)
def test_a_repeated_set_up_leaves_a_databases_rows(compare, set_up):
    compare("m.f()\nprint(call(m.f))", DATABASE.format(set_up), "StateError")


@known("a task knows only the files that were written before its launch")
def test_a_set_up_that_the_client_runs_after_the_launch_keeps_its_rows(compare):
    script = """
ref = None if PLAIN else hopstep.remote(m.later).remote()
m.add("client")
m.later() if PLAIN else hopstep.get(ref)
print(open("rows").read())"""
    module = """
import functools, os, time
@functools.cache
def file(): return open("rows", "w")
def add(row): print(row, file=file(), flush=True)
def later():
    while not (os.path.exists("rows") and os.path.getsize("rows")): time.sleep(0.01)
    add("task")"""
    compare(script, module, "StateError")


@known("that is also how a program replaces rows on purpose")
def test_a_file_that_an_import_opens_to_update_keeps_its_rows(compare):
    module = "open('rows', 'a').close()\nFILE = open('rows', 'r+b', 0)\ndef add(it): FILE.write(it)"
    compare("m.add(b'a')\ncall(m.add, b'b')\nprint(open('rows').read())", module, "StateError")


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
    ],
    ids=["method", "file"],
)
def test_a_harmless_program_gets_no_state_error(compare, script, module):
    compare(script, module)
