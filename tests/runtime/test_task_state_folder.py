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


def test_a_script_with_no_module_is_refused_a_relative_database_elsewhere(nodes, write_script):
    script = "import sqlite3\nprint(call(lambda: sqlite3.connect('app.db') and 'ran'))"
    done = run_script(write_script(HEAD + ELSEWHERE + script), cluster=nodes[0])
    assert (done.stdout, [*nodes[1].iterdir()]) == ("refused\n", [])


def test_an_absolute_database_may_lie_in_the_nodes_folder(nodes, write_script):
    module = f"""import os, sqlalchemy
def f():
    sqlalchemy.create_engine("sqlite:///{nodes[1]}/app.db").connect().close()
    return os.remove("{nodes[1]}/app.db") or "ran"
"""
    write_script(module, "m.py")
    path = write_script(f"{HEAD}{ELSEWHERE}import m\nprint(call(m.f))")
    assert run_script(path, cluster=nodes[0]).stdout == "ran\n"


REMOVED = """
import os
os.mkdir(folder := __file__ + ".deploy"), os.chdir(folder)
import hopstep, sqlite3
@hopstep.remote
class Service:
    def where(self): return os.path.abspath(".")
    def book(self): sqlite3.connect("app.db")
service = Service.remote()
assert hopstep.get(service.where.remote()) == folder
os.chdir("/"), os.rmdir(folder)
print(hopstep.get(service.where.remote()))
try: hopstep.get(service.book.remote())
except hopstep.exceptions.StateError: print("refused")
"""


def test_a_worker_goes_to_its_nodes_folder_once_the_clients_is_removed(nodes, write_script):
    assert run_script(write_script(REMOVED), cluster=nodes[0]).stdout == f"{nodes[1]}\nrefused\n"


LISTENS = """
import os, socket
if os.path.exists("socket"): os.unlink("socket")
(SERVER := socket.socket(socket.AF_UNIX)).bind("socket"), SERVER.listen()
def f(): return "ran"
"""


def test_a_workers_import_leaves_the_clients_socket(nodes, write_script):
    write_script(LISTENS, "m.py")
    script = "import m\nprint(call(m.f))\nm.socket.socket(m.socket.AF_UNIX).connect('socket')\n"
    path = write_script(HEAD + script + "m.SERVER.setblocking(False), m.SERVER.accept()")
    assert run_script(path, cluster=nodes[0], cwd=path.parent).stdout == "refused\n"


EXPORTS = """
class Sink:
    file = None
    def write(self, row):
        if self.file is None: self.file = open("out", "w")
        self.file.write(row), self.file.flush()
SINK = Sink()
class Exporter:
    def __init__(self): self.sink = {}
    def add(self, row): self.sink.write(row)
"""


@pytest.mark.parametrize(("sink", "said"), [("Sink()", "mon tue"), ("SINK", "mon refused")])
def test_an_actors_own_helper_may_rewrite_an_earlier_actors_file(nodes, write_script, sink, said):
    write_script(EXPORTS.format(sink), "m.py")
    script = """import m
for day in "mon", "tue":
    actor = hopstep.remote(m.Exporter).remote()
    try: hopstep.get(actor.add.remote(day)), print(open("out").read())
    except hopstep.exceptions.StateError: print("refused")
"""
    path = write_script(HEAD + script)
    assert run_script(path, cluster=nodes[0], cwd=path.parent).stdout.split() == said.split()
