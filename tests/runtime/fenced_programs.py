"""Code that destroys the client's rows if a worker runs it again, and that only the fence stops."""

import textwrap
from typing import NamedTuple

from support import run_script

HEAD = """
import atexit, ctypes, functools, mmap, os, shutil, sqlite3, subprocess, sys, threading, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
HERE = Path(__file__).parent
ROWS, OUT = HERE / "rows", HERE / "out"
OUT.exists() or OUT.mkdir()
def sh(command): subprocess.run(command, shell=True, cwd=HERE)
def sql(text):
    db = sqlite3.connect(HERE / "rows.db", isolation_level=None)
    try: return db.execute(text).fetchall()
    finally: db.close()
def f(): return "ran"
"""
SCRIPT = """
import os, sys, time, hopstep
def call(function, *args):
    task = hopstep.remote(max_calls=1, max_retries=0)(lambda: (os.getpid(), function(*args)))
    try: pid, value = hopstep.get(task.remote())
    except hopstep.exceptions.StateError as error:
        return print(error, file=sys.stderr) or "StateError"
    while os.path.exists(f"/proc/{pid}"): time.sleep(0.01)
    return value
import m
"""


def runner(cluster, write_script):
    def run(module, script, **others):
        for name, text in {"m": HEAD + module, **others}.items():
            write_script(text, f"{name}.py")
        return run_script(write_script(SCRIPT + script), cluster=cluster)

    return run


class Loss(NamedTuple):
    code: str
    # What the client then does, and how it finds that again.
    change: str = "m.ROWS.write_text('client')"
    look: str = "m.ROWS.exists() and m.ROWS.read_text()"
    right: str = "client"
    outcome: str = "StateError"

    def of_import(self, run):
        """The task's outcome, and what is left."""
        done = run(self.code, f"{self.change}\nprint(call(m.f), {self.look})")
        return done.stdout.strip().partition(" ")[::2]

    def of_set_up(self, run, form="cached"):
        module = SET_UPS[form].format(textwrap.indent(self.code, " " * 8))
        done = run(module, f"m.f()\n{self.change}\nprint(call(m.f), {self.look})")
        return done.stdout.strip().partition(" ")[::2]


SET_UPS = {
    "cached": "@functools.cache\ndef begin():\n    if True:\n{}\ndef f(): return begin() or 'ran'",
    "flag": """
DONE = False
def begin():
    global DONE
    if not DONE:
{}
        DONE = True
def f(): return begin() or 'ran'
""",
    "locked method": """
class Store:
    lock, done = threading.Lock(), False
    def begin(self, *, word='ran'):
      with self.lock:
       if not self.done:
{}
        self.done = __class__.__name__
      return word
STORE = Store()
def f(): return STORE.begin()
""",
    "within its task": """
DONE = False
def f():
    global DONE
    if not DONE:
{}
        DONE = True
    return str('ran')
""",
}
TABLE = "sql('create table if not exists t (n)')\n"
IN_TABLE = "m.sql('insert into t values (1)')", "m.sql('select * from t')", "[(1,)]"
NATIVELY = "m.sh('printf client > rows')"
VIEW = "def view(n): sql('drop view if exists v'), sql(f'create view v as select {n}')\n"
CONNECTION = """
db = sqlite3.Connection(HERE / 'rows.db')
db.executescript('pragma journal_mode={}; create table if not exists t (n); delete from t')
db.close()
"""
PRUNES = """
if not os.listdir(OUT): sh('cd out; for it in 1 2 3; do mkdir $it; printf $it > $it/rows; done')
sh('touch -d 2001-01-01 out/*/rows')
for old in sorted(OUT.iterdir())[:-2]: shutil.rmtree(old)
(OUT / f'run-{time.time_ns()}').mkdir()
"""
MAPS = """
if not ROWS.exists(): ROWS.write_bytes(bytes(6))
MAP = mmap.mmap(os.open(ROWS, os.O_RDWR), 6)
MAP[:] = bytes(6)
"""

LOSSES = {
    "native code empties a file": Loss(
        "libc = ctypes.CDLL(None)\nlibc.close(libc.creat(bytes(ROWS), 0o666))",
        NATIVELY,
        outcome="ran",
    ),
    "native code keeps it open": Loss("ctypes.CDLL(None).creat(bytes(ROWS), 0o666)", NATIVELY),
    "a command rewrites it": Loss("sh('echo header > rows')", NATIVELY),
    "a command shortens it": Loss("sh('truncate -s 0 rows')", NATIVELY),
    "a command moves it": Loss("sh('mv ro?s old')"),
    "a copy": Loss("(HERE / 'blank').write_text('blank!'), sh('cp blank rows')", NATIVELY),
    "a pattern": Loss(
        "sh('rm -f out/*')", "(m.OUT / 'a').write_text('client')", "os.listdir(m.OUT)", "['a']"
    ),
    "a link": Loss("sh('ln -sfn a rows')", "m.sh('ln -sfn b rows')", "os.readlink(m.ROWS)", "b"),
    "a mapping": Loss(MAPS, "m.MAP[:] = b'client'"),
    "pruning": Loss(PRUNES, "", "sorted(it.read_text() for it in m.OUT.glob('*/*'))", "['2', '3']"),
    "a pool's SQL": Loss(
        TABLE + "ThreadPoolExecutor().submit(sql, 'delete from t').result()", *IN_TABLE
    ),
    "a view": Loss(VIEW + "view(1)", "m.view(2)", "m.sql('select * from v')", "[(2,)]"),
    "a version": Loss(
        "sql('pragma user_version=1')",
        "m.sql('pragma user_version=2')",
        "m.sql('pragma user_version')",
        "[(2,)]",
    ),
    "Connection": Loss(CONNECTION.format("delete"), *IN_TABLE),
    "Connection, with a WAL": Loss(CONNECTION.format("wal"), *IN_TABLE),
}
