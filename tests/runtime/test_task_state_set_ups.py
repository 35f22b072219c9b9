"""Set-ups that the client has run, which a worker must repeat or must not."""

import textwrap

import pytest
from state_scripts import DIFFERS, Refused, checker, needs, outcome_of, program, runner

run, check = pytest.fixture(runner), pytest.fixture(checker)

# Before hopstep's import, so workers stay in another folder.
HERE = "os.chdir(os.path.dirname(__file__))\nwith open('r.json', 'w') as it: it.write('{\"a\": 7}')"
HEAD = """
import functools, json, logging, mimetypes, os, pathlib, threading, warnings
RATES, ROWS, _ready, LOG = {}, [], False, os.path.dirname(__file__) + "/out.log"
def fill(table): table.update(a=1)
def add(rows): rows.append(1)
"""
NEW_LOG = "logging.basicConfig(filename=LOG, filemode='w', force=True)"
USE = """
import logging, m
m.set_up()
logging.warning("booked")
m.RATES["a"] = 9
print(call(m.f), os.path.exists(m.LOG) and open(m.LOG).read())
"""
SERVICE = """
import queue, threading
class Service:
    def __init__(self): self.started, self.work, self.rows = False, queue.Queue(), []
    def start(self):
        if not self.started:
            self.stop = threading.Event()
            self.thread = threading.Thread(target=self.{}, daemon=True)
            self.thread.start()
            self.started = True
    def load(self): self.rows.append(1)
    def serve(self):
        while True:
            self.work.get().put(2)
ONE = Service()
def ask():
    ONE.start()
    ONE.work.put(answer := queue.Queue())
    return answer.get(timeout=20)
def rows():
    ONE.start()
    ONE.thread.join()
    return ONE.rows
"""


def flagged(name, body, look="0"):
    module = f"{HEAD}def set_up():\n    global _ready\n    if _ready: return\n"
    module += textwrap.indent(f"{body}\n_ready = True\n", "    ")
    return program(f"flag {name}", USE, HERE, m=f"{module}def f(): return set_up(), {look}")


def cached(name, body, look="ROWS"):
    module = f"{HEAD}@functools.cache\ndef set_up():\n{textwrap.indent(body, '    ')}\n"
    return program(f"cache {name}", USE, HERE, m=f"{module}def f(): return set_up(), {look}")


def report(name, body, path="LOG"):
    """A cached set-up that writes a header. The client then adds a row."""
    module = f"{HEAD}PID = os.getpid()\n@functools.cache\ndef begin():\n    {body}\n"
    module += f"def f():\n    begin()\n    return open({path}).read()"
    script = (
        "import m\nm.begin()\nwith open(m.LOG, 'a') as file: file.write('row')\nprint(call(m.f))"
    )
    return program(f"cache {name}", script, m=module.replace("MINE", "f'{LOG}{PID}'"))


def getter(name, body, look="0"):
    script = f"{HEAD}@functools.cache\ndef settings():\n{textwrap.indent(body, '    ')}\n"
    script += (
        f"settings(), logging.warning('booked')\nprint(call(lambda: (len(settings()), {look})))\n"
    )
    return program(
        f"getter {name}", f"{script}print(os.path.exists(LOG) and open(LOG).read())", HERE
    )


def made(name, body, use, top=""):
    """A cached getter that the client has called."""
    module = f"import functools, os, pathlib\n{top}\n@functools.cache\ndef get():\n"
    module += f"{textwrap.indent(body, '    ')}\ndef f(): return {use}"
    return program(f"value {name}", "import m\nm.get()\nprint(call(m.f))", HERE, m=module)


PROGRAMS = [
    made(
        "that is a mapped file",
        "return numpy.memmap(__file__ + '.map', 'u1', 'w+', shape=1)",
        "get().fill(7), get().flush(), pathlib.Path(__file__ + '.map').read_bytes()",
        "import numpy",
    ),
    made(
        "of a getter that sets a library up",
        "mimetypes.add_type('a/b', '.r')\nreturn {'rate': os.getenv('RATE')}",
        "get(), mimetypes.guess_type('a.r')",
        "import mimetypes",
    ),
    made(
        "of such a getter that exits in a worker",
        "rate = os.getenv('RATE') or sys.exit(2)\nmimetypes.init()\nreturn [rate]",
        "get()",
        "import mimetypes, sys",
    ),
    made(
        "of a getter that reads a table and sets a library up",
        "it = sqlite3.connect('').cursor()\nit.execute('SELECT 7')\n"
        "mimetypes.add_type('a/b', '.s')\nreturn it.fetchall()",
        "get(), mimetypes.guess_type('a.s')",
        "import mimetypes, sqlite3",
    ),
    program(
        "getter that appends to a file",
        "import m\nopen(m.LOG, 'w').close()\nm.get()\n"
        "call(lambda: m.get())\nprint(open(m.LOG).read())",
        m=f"{HEAD}@functools.cache\ndef get():\n    mimetypes.init()\n"
        "    with open(LOG, mode='a') as file: file.write('row')\n    return {}",
    ),
    *(
        made(
            f"of a getter that changes another's {name}",
            f"mimetypes.init()\n{change}\nreturn {{}}",
            "get(), rows()",
            "import mimetypes\n@functools.cache\ndef rows(): return [1]",
        )
        for name, change in [("list", "rows().append(2)"), ("item", "it = rows()\nit[0] *= 2")]
    ),
    program(
        "getter that makes a table anew",
        "import m, sqlite3\nm.get()\ndb = sqlite3.connect(m.DB, isolation_level=None)\n"
        "db.execute('insert into t values (1)')\n"
        "print(call(lambda: m.get()), db.execute('select * from t').fetchall())",
        m=f"{HEAD}import sqlite3\nDB = LOG + '.db'\n@functools.cache\ndef get():\n"
        "    mimetypes.init()\n"
        "    sqlite3.connect(DB).executescript('drop table if exists t; create table t (a)')\n"
        "    return {}",
    ),
    made(
        "that a thread serves",
        "work = queue.Queue()\nloop = lambda: [work.get().put(2) for _ in range(9)]\n"
        "threading.Thread(target=loop, daemon=True).start()\nreturn work",
        "get().put(it := queue.Queue()) or it.get(timeout=20)",
        "import queue, threading",
    ),
    made(
        "that holds a running thread",
        "it = Service()\nit.start()\nreturn it",
        "get().thread in threading.enumerate()",
        "import threading\nclass Service:\n    def start(self):\n"
        "        self.thread = threading.Thread(target=threading.Event().wait, daemon=True)\n"
        "        self.thread.start()",
    ),
    made(
        "whose constructor starts a thread",
        "return Service()",
        "get().work.put(it := queue.Queue()) or it.get(timeout=20)",
        "import queue, threading\nclass Service:\n    def __init__(self):\n"
        "        self.work = queue.Queue()\n"
        "        threading.Thread(target=self.serve, daemon=True).start()\n"
        "    def serve(self):\n        while True: self.work.get().put(2)",
    ),
    program(
        "closed flag beside a connection",
        "import m\nm.ONE.open()\nm.ONE.closed = True\nprint(call(m.f))",
        m="import sqlite3\nclass Ledger:\n"
        "    def __init__(self): self.it, self.closed = None, False\n"
        "    def open(self):\n"
        "        if not self.it: self.it, self.closed = sqlite3.connect(''), False\n"
        "ONE = Ledger()\ndef f(): return ONE.closed, ONE.open()",
    ),
    program(
        "database in memory behind a lock",
        "import m\nm.db().execute('insert into t values (1)')\nm.db().commit()\nprint(call(m.f))",
        m="import sqlite3, threading\n_lock, _db = threading.Lock(), None\n"
        "def db():\n    global _db\n    with _lock:\n        if _db is None:\n"
        "            _db = sqlite3.connect(':memory:')\n"
        "            _db.execute('create table t (a)')\n        return _db\n"
        "def f(): return db().execute('select * from t').fetchall()",
    ),
    made("that is too large to send", "return [bytes(270 << 20)]", "len(get()[0])"),
    made(
        "whose pickle cannot be loaded",
        "return [asyncio.Template('km')]",
        "get()[0].text",
        # As jinja2's.
        "import asyncio\nexec('class Template:\\n def __new__(cls, text):\\n"
        "  it = object.__new__(cls); it.text = text; return it', vars(asyncio))",
    ),
    made(
        "whose pickle leaves an attribute out",
        "it = asyncio.Session()\nit.url = 'rates'\nreturn it",
        "get().url",
        # As that of requests.
        "import asyncio\nexec('class Session:\\n def __init__(self): self.auth = 1\\n"
        " def __getstate__(self): return dict(auth=self.auth)', vars(asyncio))",
    ),
    flagged("beside a new log", NEW_LOG),
    flagged("beside a new log and a library", f"{NEW_LOG}\nmimetypes.init()"),
    flagged(
        "beside a level from a file", "logging.basicConfig(level=json.load(open('r.json'))['a'])"
    ),
    flagged(
        "beside a new file",
        f"mimetypes.init()\npathlib.Path(LOG).write_text('')\n{NEW_LOG.replace('w', 'a')}",
    ),
    flagged("beside a table that a helper fills", "mimetypes.init()\nfill(RATES)", "RATES"),
    flagged(
        "beside logging and a library",
        "logging.basicConfig()\nmimetypes.add_type('a/b', '.r')",
        "mimetypes.guess_type('a.r')",
    ),
    cached("of a new log", NEW_LOG),
    report("of a new file", "with open(LOG, 'w') as file: file.write('head')"),
    report("of a new path", "pathlib.Path(LOG).write_text('head')"),
    report(
        "of a file for each process", "with open(MINE, 'w') as file: file.write('head')", "MINE"
    ),
    cached(
        "of a new file and a filter",
        "with open(LOG, 'w') as it:\n    it.write('a')\n"
        "    warnings.filterwarnings('ignore', 'late')",
        "'late' in str(warnings.filters)",
    ),
    cached("of rows that a helper adds", "add(ROWS)"),
    cached(
        "of a library's table by another name",
        "it = mimetypes.suffix_map\nit['.q'] = '.r'\nROWS.clear()\nROWS.append(1)",
        "ROWS, '.q' in mimetypes.suffix_map",
    ),
    cached(
        "of rows and a filter",
        "ROWS.append(1)\nwarnings.filterwarnings('ignore', 'late')",
        "'late' in str(warnings.filters)",
    ),
    getter("of a file", "return json.load(open('r.json'))"),
    getter("that exits", "return [os.getenv('RATE') or sys.exit('no rate')]"),
    getter("of a new log", f"{NEW_LOG}\nreturn {{}}"),
    getter(
        "that adds a row and changes a library by a local",
        "it = mimetypes.suffix_map\nit['.q'] = '.r'\nROWS.append(1)\nreturn {}",
        "'.q' in mimetypes.suffix_map",
    ),
    cached(
        "that adds a row and changes a library by a local",
        "it = mimetypes.suffix_map\nit['.q'] = '.r'\nROWS.append(1)",
        "'.q' in mimetypes.suffix_map",
    ),
    getter("of the pid", "return [os.getpid()]", "settings() == [os.getpid()]"),
    program(
        "thread that is kept beside its flag",
        "import m\nm.ask()\nprint(call(m.ask))",
        m=SERVICE.format("serve"),
    ),
]
# The rest give what plain calls give.
OTHERWISE = {
    "value that is a mapped file": Refused("would destroy that"),
    "value of a getter that sets a library up": Refused(
        "variable RATE", "hopstep.init(runtime_env={'env_vars': {'RATE': '7'}})"
    ),
    "value of such a getter that exits in a worker": needs("share", "m.get"),
    "getter that appends to a file": needs("share", "m.get"),
    "getter that makes a table anew": needs("share", "m.get"),
    "closed flag beside a connection": Refused("the client has set m.ONE.closed"),
    "database in memory behind a lock": Refused("the client has set m._db"),
    "flag beside a new file": Refused("would destroy that", 'hopstep.share("m._ready")'),
    "flag beside a table that a helper fills": needs("share", "m.RATES", "m._ready"),
    "cache of a new file": Refused("would destroy that", 'hopstep.share("m.begin")'),
    "cache of a new path": Refused("would destroy that", 'hopstep.share("m.begin")'),
    "getter that exits": DIFFERS,
}


@pytest.mark.parametrize(("script", "before", "modules"), PROGRAMS)
def test_tasks_follow_the_rule(check, request, script, before, modules):
    check(script, before, modules, outcome_of(request, OTHERWISE))


def test_a_thread_that_has_ended_is_not_started_again(run):
    script = "import m\nm.rows()\nprint(call(m.rows))"
    assert run(script, "", {"m": SERVICE.format("load")}) == "[1]\n"


def test_a_getter_that_cannot_set_its_library_up_fails_the_task(run):
    script = """
import functools, json, mimetypes
@functools.cache
def settings():
    found = json.load(open("r.json"))
    mimetypes.add_type("a/b", ".r")
    return found
settings(), os.remove("r.json")
try:
    call(lambda: settings())
except FileNotFoundError:
    print("failed")
"""
    assert run(script, HERE, {}) == "failed\n"
