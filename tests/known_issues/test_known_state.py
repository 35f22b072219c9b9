"""Module state that a task does not get. Each program should print what plain calls do."""

import pytest

from support import run_script

HEAD = """
import os, sys
sys.dont_write_bytecode = True
import hopstep, m

def call(function, **options):
    if "plain" in sys.argv:
        return function()
    return hopstep.get(hopstep.remote(function).options(**options).remote())
"""


def known(name, reason, script, module, **more):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(script, {"m": module, **more}, id=name, marks=mark)


PROGRAMS = [
    known(
        "reset with no trace",
        "assigning the object that is there is no change, so the worker keeps its own",
        "for _ in range(2):\n    m.SEEN = None\n    print(call(m.f))",
        "SEEN = None\ndef f():\n    global SEEN\n    SEEN = (SEEN or 0) + 1\n    return SEEN",
    ),
    known(
        "inside a library's object",
        "of a library's object that cannot be pickled, only settings and assignments travel",
        "m.DB.create_function('abs', 1, lambda it: 7)\nprint(call(m.f))",
        "import sqlite3\nDB = sqlite3.connect('')\n"
        "def f(): return DB.execute('select abs(1)').fetchone()",
    ),
    known(
        "cached array",
        "of a cache with parameters, only entries that are plain data travel",
        "m.rates('north')\nm.RATE = 9\nprint(call(lambda: m.rates('north')))",
        "import functools, numpy\nRATE = 1\n"
        "@functools.cache\ndef rates(lane): return numpy.array([RATE])",
    ),
    known(
        "cache of 300 entries",
        "a cache of over 256 is taken for one that only saves time",
        "[*map(m.rate, range(300))]\nm.RATE = 9\nprint(call(lambda: m.rate(1)))",
        "import functools\nRATE = 1\n@functools.cache\ndef rate(km): return km * RATE",
    ),
    known(
        "changed tenth entry",
        "past 8 entries, a new one is taken to be as the function made it",
        "f = lambda: m.rate(9)\n[*map(m.rate, range(9))]\ncall(f)\n"
        "m.rate(9)['km'] = 2\nprint(call(f))",
        "import functools\n@functools.cache\ndef rate(lane): return {'km': 1}",
    ),
    known(
        "database in memory behind an engine",
        "its pages are looked for only in a connection or a cursor of sqlite3",
        "m.run('insert into t values (1)')\nprint(call(lambda: m.run('select x from t')))",
        "import sqlalchemy\nENGINE = sqlalchemy.create_engine('sqlite://')\ndef run(text):\n"
        "    with ENGINE.begin() as it:\n        rows = it.exec_driver_sql(text)\n"
        "        return rows.returns_rows and len(rows.all())\nrun('create table t (x)')",
    ),
    known(
        "code that a task unpickles",
        "no code in reach names it, so the globals that it reads stay at home",
        "import pickle\nm.RATE = 9\nsaved = pickle.dumps(m.rate)\n"
        "print(call(lambda: pickle.loads(saved)()))",
        "RATE = 1\ndef rate(): return RATE",
    ),
    known(
        "variable that is first set after an import",
        "a worker's import has each variable that the client had not set by then",
        "os.environ['TABLE'] = 'south'\n"
        "print(call(lambda: m.DB.execute('select name from sqlite_master').fetchall()))",
        "import os, sqlite3\nDB, name = sqlite3.connect(''), os.getenv('TABLE', 'north')\n"
        "DB.execute(f'create table {name} (x)')",
    ),
    known(
        "cached set-up with two effects",
        "one that sets a library up runs again, and adds its row twice",
        "m.f()\nprint(call(m.f))",
        "import functools, mimetypes\nROWS = []\n@functools.cache\n"
        "def set_up(): ROWS.append(1); mimetypes.add_type('a/b', '.r')\n"
        "def f(): return set_up(), ROWS, mimetypes.guess_type('a.r')",
    ),
    known(
        "module that is only looked for",
        "a worker has imported only what its tasks have needed",
        "print(call(lambda name='m': name in sys.modules))",
        "",
    ),
    known(
        "key that is an address",
        "an id() travels as the number that it is in the client, unless it is plainly a key",
        "print(call(lambda: m.NAMES.get((id(m.ONE), 'name'))))",
        "ONE = []\nNAMES = {(id(ONE), 'name'): 'one'}",
    ),
    known(
        "library's own state",
        "of what a library's functions set, only a fixed list of settings travels",
        "import mimetypes\nmimetypes.add_type('text/rate', '.rate')\n"
        "print(call(lambda: mimetypes.guess_type('a.rate')))",
        "",
    ),
    known(
        "computed name in a module's dict",
        "only a module's attributes refuse a global that has not travelled",
        "m.RATE = 9\nprint(call(lambda: m.f.__globals__['rate'.upper()]))",
        "RATE = 1\ndef f(): pass",
    ),
    known(
        "import values beside env_vars",
        "once an import reads one of the env_vars, what is no plain value is the worker's",
        "print(call(lambda: m.RATES, runtime_env={'env_vars': {'MODE': 'a'}}))",
        "import os\nMODE = os.environ.get('MODE')\nRATES = os.environ.get('RATE', '').split()",
    ),
    known(
        "loaded values beside env_vars",
        "all the variables that one function reads count together, so its values are the worker's",
        "print(call(lambda: m.ALL['rate'], runtime_env={'env_vars': {'MODE': 'a'}}))",
        "from os import getenv\ndef load(rate):\n"
        "    return {'mode': getenv('MODE'), 'rate': getenv('RATE', rate)}\nALL = load('1')",
    ),
    known(
        "table that is used by address and by its keys",
        "its keys stay the client's addresses",
        "print(call(lambda: (m.NAMES.get(id(m.ONE)), len([*m.NAMES]))))",
        "ONE = []\nNAMES = {id(ONE): 'one'}",
    ),
    known(
        "later deque that a thread changes",
        "it is pickled item by item, and the thread has its turn between two",
        "m.RECENT['a'] = m.deque([m.Key(), m.Key()], 2)\n"
        "try: print(call(lambda: len(m.RECENT['a'])))\nexcept RuntimeError: print('failed')",
        "import threading\nfrom collections import deque\nRECENT = {}\nclass Key:\n"
        "    def __getstate__(self):\n"
        "        (it := threading.Thread(target=RECENT['a'].rotate)).start(), it.join()",
    ),
    known(
        "list that only a logger's filter holds",
        "a logger goes by its name, and nothing leads through it to the list",
        "m.MUTED.append('late')\nprint(call(m.f))",
        "import logging\nMUTED, LOG = [], logging.getLogger('m')\nclass Mute(logging.Filter):\n"
        "    def __init__(self, words): self.words = words\n"
        "    def filter(self, record): return record.msg not in self.words\n"
        "LOG.addFilter(Mute(MUTED))\n"
        "def f(): return bool(LOG.filter(logging.makeLogRecord({'msg': 'late'})))",
    ),
    known(
        "dict in a closure that a library's object holds",
        "the search below a library's object stops at functions",
        "m.RATES['vat'] = 20\nprint(call(m.f))",
        "import sqlite3, string\nRATES = {'vat': 5}\ndef create_app(table):\n"
        "    app = string.Template('')\n"
        "    vars(app).update(db=sqlite3.connect(''), view=lambda: table['vat'])\n"
        "    return app\nAPP = create_app(RATES)\ndef f(): return APP.view()",
    ),
    known(
        "dict that is only a context variable's default",
        "a context variable's value travels, and its default is the worker's own",
        "m.RATES['vat'] = 20\nprint(call(m.f))",
        "import contextvars\nRATES = {'vat': 5}\n"
        "NOW = contextvars.ContextVar('now', default=RATES)\ndef f(): return NOW.get()['vat']",
    ),
    known(
        "listed global that is chosen by its exact type",
        "no code names it, so the list has a stand-in",
        "import inspect, pydoc\nm.LANES.append(2)\n"
        "print(call(lambda: inspect.getmembers(pydoc.locate('m'), lambda it: type(it) is list)))",
        "LANES = [1]",
    ),
    known(
        "object that a launch could reach",
        "the watch holds it until the next launch",
        "call(lambda: m.ONE is None)\nm.ONE = None\nprint('after', flush=True)",
        "import os\nclass A:\n    def __del__(self):\n"
        "        if 'RATE' in os.environ:\n            print('ended')\nONE = A()",
    ),
]


@pytest.mark.parametrize(("script", "modules"), PROGRAMS)
def test_tasks_give_what_plain_calls_give(make_cluster, write_script, script, modules):
    for name, source in modules.items():
        write_script(source + "\n", f"{name}.py")
    path, cluster = write_script(HEAD + script), make_cluster(1, 1, connect=False)
    plain, got = (
        run_script(path, *args, cluster=cluster, env={"RATE": "7"}, check=False)
        for args in (["plain"], [])
    )
    plain.check_returncode()
    got.check_returncode()
    assert got.stdout == plain.stdout


@pytest.mark.xfail(strict=True, reason="an exit handler is no task's code, so its globals stay")
def test_a_workers_exit_handler_sees_the_clients_setting(make_cluster, write_script, tmp_path):
    module = f"import atexit\nNAME, FOLDER = 'test', {str(tmp_path)!r}\ndef f(): pass\n"
    write_script(module + "atexit.register(lambda: open(f'{FOLDER}/{NAME}', 'w').close())", "m.py")
    script = """
import time
m.NAME = "live"
pid = call(lambda: m.f() or os.getpid(), max_calls=1)
while os.path.exists(f"/proc/{pid}"):
    time.sleep(0.01)
print(os.path.exists(f"{m.FOLDER}/live"))
"""
    done = run_script(write_script(HEAD + script), cluster=make_cluster(1, 1, connect=False))
    assert done.stdout == "True\n"


@pytest.mark.xfail(strict=True, reason="the guard around a late import undoes every change")
def test_a_late_import_keeps_another_threads_work(make_cluster, write_script):
    write_script("import m, sys\nfor it in getattr(sys, 'meeting', ()):\n    it.wait()", "slow.py")
    module = """
import sys, threading
ROWS = []
def add():
    sys.meeting[0].wait()
    ROWS.append(1)
    sys.meeting[1].wait()
def f():
    sys.meeting = threading.Barrier(2), threading.Barrier(2)
    threading.Thread(target=add).start()
    import slow
    return ROWS
"""
    write_script(module, "m.py")
    script = write_script(HEAD + "import slow\nprint(call(m.f))")
    done = run_script(script, cluster=make_cluster(1, 1, connect=False), timeout=60)
    assert done.stdout == "[1]\n"


@pytest.mark.xfail(strict=True, reason="a nested import is filled as the outermost one ends")
def test_a_thread_finds_the_state_of_a_module_that_another_imports(make_cluster, write_script):
    write_script("DRY_RUN = False", "billing.py")
    write_script("import billing, m\nfor it in m.MEETING:\n    it.wait()", "slow.py")
    module = """
import threading
MEETING = []
def load():
    import slow
def f():
    MEETING.extend([threading.Barrier(2, timeout=30), threading.Barrier(2, timeout=30)])
    threading.Thread(target=load).start()
    MEETING[0].wait()
    import billing
    return billing.DRY_RUN, MEETING[1].wait()
"""
    write_script(module, "m.py")
    script = write_script(
        HEAD + "import billing, slow\nbilling.DRY_RUN = True\nprint(call(m.f)[0])"
    )
    done = run_script(script, cluster=make_cluster(1, 1, connect=False), timeout=90)
    assert done.stdout == "True\n"


@pytest.mark.xfail(strict=True, reason="all the variables that one function reads count together")
def test_an_unrelated_variable_refuses_no_connection(make_cluster, write_script):
    module = "import os, sqlite3\ndef load(path): return {'path': path, 'r': os.getenv('RATE')}\n"
    write_script(module + "ALL = load('')\nDB = sqlite3.connect(ALL['path'])", "m.py")
    script = write_script(HEAD + "print(call(lambda: m.DB.execute('select 1').fetchone()))")
    cluster = make_cluster(1, 1, connect=False)
    assert run_script(script, cluster=cluster, env={"RATE": "7"}, check=False).stdout == "(1,)\n"


@pytest.mark.xfail(strict=True, reason="whatever is given a module may read any of its globals")
def test_a_module_that_is_used_as_a_value_leaves_unread_globals_at_home(make_cluster, write_script):
    write_script("RATE, PASSWORD = 1, None\ndef fee(): return RATE", "m.py")
    script = """
from operator import attrgetter
m.RATE, m.PASSWORD = 2, "made up"
look = hopstep.remote(lambda name: (m.fee(), attrgetter("__dict__")(m)[name]))
print(hopstep.get(look.remote("PASSWORD")))
"""
    done = run_script(write_script(HEAD + script), cluster=make_cluster(1, 1, connect=False))
    assert done.stdout == "(2, None)\n"


@pytest.mark.xfail(strict=True, reason="no path of steps leads to a set's member or a dict's key")
def test_a_set_of_shipped_files_is_in_the_nodes_copy(make_cluster, write_script):
    write_script("import os\nHERE = os.path.dirname(__file__)\nALL = {HERE + '/a.csv'}", "m.py")
    script = "hopstep.init(runtime_env={'working_dir': m.HERE})\n"
    script += "print(call(lambda: m.HERE + '/a.csv' in m.ALL))"
    done = run_script(write_script(HEAD + script), cluster=make_cluster(1, 1, connect=False))
    assert done.stdout == "True\n"


@pytest.mark.xfail(strict=True, reason="a module that may have changed another is imported first")
def test_a_worker_imports_only_what_its_task_needs(make_cluster, write_script):
    write_script("ROWS = []", "m.py")
    write_script("import m, os\nm.ROWS.append(1)\nos.late = True\ndef f(): pass", "late.py")
    script = (
        "import late\ncall(late.f, max_calls=1)\nprint(call(lambda: (m.ROWS, hasattr(os, 'late'))))"
    )
    done = run_script(write_script(HEAD + script), cluster=make_cluster(1, 1, connect=False))
    assert done.stdout == "([1], False)\n"


@pytest.mark.xfail(strict=True, reason="the thread that loads the module opens it, to fill it")
def test_a_getters_database_in_memory_serves_another_thread(make_cluster, write_script):
    module = "import functools, sqlite3\n@functools.cache\n"
    module += "def db(): return sqlite3.connect(':memory:')\n"
    write_script(module + "def f(): return db().execute('select 1').fetchone()", "m.py")
    script = "import asyncio\nm.db().execute('create table t (x)')\n"
    script += "print(call(lambda: asyncio.run(asyncio.to_thread(m.f))))"
    cluster = make_cluster(1, 1, connect=False)
    assert run_script(write_script(HEAD + script), cluster=cluster, check=False).stdout == "(1,)\n"


@pytest.mark.xfail(strict=False, reason="it waits for a look-up that its own thread has under way")
def test_a_finaliser_can_launch_inside_the_first_launch(make_cluster, write_script):
    script = """
import faulthandler, gc, hopstep
faulthandler.dump_traceback_later(10, exit=True)
release = hopstep.remote(lambda name: name)
class Lease:
    def __init__(self): self.me = self
    def __del__(self): release.remote("a")
gc.collect()
Lease()
print(hopstep.get(release.remote("b")))
"""
    cluster = make_cluster(1, 1, connect=False)
    assert run_script(write_script(script), cluster=cluster, check=False).stdout == "b\n"
