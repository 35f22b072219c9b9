"""A task runs in the folder in which its client started, or raises where that would matter."""

import contextlib

import pytest

from support import Cluster, run_script

HEAD = """
import os, sys, hopstep
sys.dont_write_bytecode = True
def call(function, *args):
    try: return hopstep.get(hopstep.remote(function).remote(*args))
    except hopstep.exceptions.StateError as error: return print(error, file=sys.stderr) or "refused"
"""
ELSEWHERE = """
from hopstep._process import _settings
_settings._start = _settings._start._replace(boot="another", machine="")
"""
PROGRAMS = {
    "SQLAlchemy": (
        """import sqlalchemy
engine = sqlalchemy.create_engine("sqlite:///./app.db")
def run(text):
    with engine.begin() as db: return (it := db.exec_driver_sql(text)).returns_rows and it.all()
run("create table if not exists t (n)")
def f(): return run("insert into t values (1)") or "ran"
""",
        "print(call(m.f), len(m.run('select n from t')))",
        "ran 1",
        "refused 0",
    ),
    "sqlite3": (
        """import sqlite3
def f(): return sqlite3.connect("app.db").execute("create table t (n)") and "ran"
""",
        "print(call(m.f), os.path.exists('app.db'))",
        "ran True",
        "refused False",
    ),
    "rows": (
        "def f(row):\n    with open('rows', 'a') as file: return file.write(row)",
        "m.f('a'), print(call(m.f, 'b'), open('rows').read())",
        "1 ab",
        "refused a",
    ),
    "settings": (
        """import functools, os
@functools.cache
def limit(): return open(".env").read() if os.path.isfile(".env") else "default"
def f(): return limit()
""",
        "print(m.f(), call(m.f))",
        "5 5",
        "5 refused",
    ),
    "shared settings": (
        "import functools\nlimit = functools.cache(lambda: open('.env').read())",
        "hopstep.share('m.limit'), print(m.limit(), call(lambda: m.limit()))",
        "5 5",
        "5 5",
    ),
    "an import's read": (
        "import os\nLIMIT = open('.env').read() if os.path.isfile('.env') else 0",
        "print(call(lambda: m.LIMIT))",
        "5",
        "5",
    ),
    "a scratch folder": (
        """import contextlib, sqlite3, tempfile
def f():
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
        return sqlite3.connect("app.db").execute("select 1").fetchone()[0]
""",
        "print(call(m.f), call(lambda: m.sqlite3.connect(':memory:') and 2))",
        "1 2",
        "1 2",
    ),
}


@pytest.fixture(scope="module")
def nodes(tmp_path_factory):
    with contextlib.chdir(folder := tmp_path_factory.mktemp("nodes")):
        cluster = Cluster(tmp_path_factory.mktemp("cluster"), 1, 2)
        cluster.up()
    with contextlib.closing(cluster):
        yield cluster, folder


@pytest.mark.parametrize("is_elsewhere", [False, True], ids=["here", "elsewhere"])
@pytest.mark.parametrize("name", PROGRAMS)
def test_a_relative_path_is_the_clients_or_raises(nodes, write_script, name, is_elsewhere):
    (cluster, folder), (module, script, *said) = nodes, PROGRAMS[name]
    write_script(module, "m.py"), write_script("5", ".env")
    path = write_script(f"{HEAD}{ELSEWHERE * is_elsewhere}import m\n{script}")
    done = run_script(path, cluster=cluster, cwd=path.parent)
    assert (done.stdout.strip(), [*folder.iterdir()]) == (said[is_elsewhere], [])
    assert ("absolute path" in done.stderr) == ("refused" in done.stdout)


def test_a_change_of_folder_before_hopsteps_import_travels(nodes, write_script):
    script = "import os\nos.chdir(os.path.dirname(__file__))\nimport hopstep\n"
    script += "print(hopstep.get(hopstep.remote(lambda: os.getcwd()).remote()) == os.getcwd())"
    assert run_script(write_script(script), cluster=nodes[0]).stdout == "True\n"
