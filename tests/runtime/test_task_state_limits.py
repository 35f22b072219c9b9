"""Changes that are hard to see or to send. Each reaches a task, is refused, or is an open bug."""

import pytest
from state_scripts import DIFFERS, SECRETS, Refused, after_import, judge, needs, outcome_of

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


def program(name, script, module):
    return pytest.param(script, module, id=name)


PROGRAMS = [
    program(
        "hash that the client has fed",
        "m.SEEN.update(b'order 17')\nprint(call(lambda: m.SEEN.hexdigest()) == m.SEEN.hexdigest())",
        "import hashlib\nSEEN = hashlib.sha256()",
    ),
    program(
        "reset with no trace",
        "for _ in range(2):\n    m.SEEN = None\n    print(call(m.f))",
        "SEEN = None\ndef f():\n    global SEEN\n    SEEN = (SEEN or 0) + 1\n    return SEEN",
    ),
    program(
        "inherited variable in a dict that tasks write",
        "m.f()\nprint(call(m.f))",
        "import os\nS = {'rate': os.getenv('RATE'), 'n': 0}\n"
        "def f():\n    S['n'] += 1\n    return S['rate']",
    ),
    program(
        "inside a library's object",
        "m.DB.create_function('abs', 1, lambda it: 7)\nprint(call(m.f))",
        "import sqlite3\nDB = sqlite3.connect('')\n"
        "def f(): return DB.execute('select abs(1)').fetchone()",
    ),
    program(
        "cached array",
        "m.rates('north')\nm.RATE = 9\nprint(call(lambda: m.rates('north')))",
        "import functools, numpy\nRATE = 1\n"
        "@functools.cache\ndef rates(lane): return numpy.array([RATE])",
    ),
    program(
        "cache of 300 entries",
        "[*map(m.rate, range(300))]\nm.RATE = 9\nprint(call(lambda: m.rate(1)))",
        "import functools\nRATE = 1\n@functools.cache\ndef rate(km): return km * RATE",
    ),
    program(
        "changed tenth entry",
        "f = lambda: m.rate(9)\n[*map(m.rate, range(9))]\ncall(f)\n"
        "m.rate(9)['km'] = 2\nprint(call(f))",
        "import functools\n@functools.cache\ndef rate(lane): return {'km': 1}",
    ),
    program(
        "database in memory behind an engine",
        "m.run('insert into t values (1)')\nprint(call(lambda: m.run('select x from t')))",
        "import sqlalchemy\nENGINE = sqlalchemy.create_engine('sqlite://')\ndef run(text):\n"
        "    with ENGINE.begin() as it:\n        rows = it.exec_driver_sql(text)\n"
        "        return rows.returns_rows and len(rows.all())\nrun('create table t (x)')",
    ),
    program(
        "code that a task unpickles",
        "import pickle\nm.RATE = 9\nsaved = pickle.dumps(m.rate)\n"
        "print(call(lambda: pickle.loads(saved)()))",
        "RATE = 1\ndef rate(): return RATE",
    ),
    program(
        "cached set-up with two effects",
        "m.f()\nprint(call(m.f))",
        "import functools, mimetypes\nROWS = []\n@functools.cache\n"
        "def set_up(): ROWS.append(1); mimetypes.add_type('a/b', '.r')\n"
        "def f(): return set_up(), ROWS, mimetypes.guess_type('a.r')",
    ),
    program(
        "module that is only looked for",
        "print(call(lambda name='m': name in sys.modules))",
        "",
    ),
    program(
        "library's own state",
        "import mimetypes\nmimetypes.add_type('text/rate', '.rate')\n"
        "print(call(lambda: mimetypes.guess_type('a.rate')))",
        "",
    ),
    program(
        "computed name in a module's dict",
        "m.RATE = 9\nprint(call(lambda: m.f.__globals__['rate'.upper()]))",
        "RATE = 1\ndef f(): pass",
    ),
    program(
        "import values beside env_vars",
        "print(call(lambda: m.RATES, runtime_env={'env_vars': {'MODE': 'a'}}))",
        "import os\nMODE = os.environ.get('MODE')\nRATES = os.environ.get('RATE', '').split()",
    ),
    program(
        "loaded values beside env_vars",
        "print(call(lambda: m.ALL['rate'], runtime_env={'env_vars': {'MODE': 'a'}}))",
        "from os import getenv\ndef load(rate):\n"
        "    return {'mode': getenv('MODE'), 'rate': getenv('RATE', rate)}\nALL = load('1')",
    ),
    program(
        "list that only a logger's filter holds",
        "m.MUTED.append('late')\nprint(call(m.f))",
        "import logging\nMUTED, LOG = [], logging.getLogger('m')\nclass Mute(logging.Filter):\n"
        "    def __init__(self, words): self.words = words\n"
        "    def filter(self, record): return record.msg not in self.words\n"
        "LOG.addFilter(Mute(MUTED))\n"
        "def f(): return bool(LOG.filter(logging.makeLogRecord({'msg': 'late'})))",
    ),
    program(
        "dict in a closure that a library's object holds",
        "m.RATES['vat'] = 20\nprint(call(m.f))",
        "import sqlite3, string\nRATES = {'vat': 5}\ndef create_app(table):\n"
        "    app = string.Template('')\n"
        "    vars(app).update(db=sqlite3.connect(''), view=lambda: table['vat'])\n"
        "    return app\nAPP = create_app(RATES)\ndef f(): return APP.view()",
    ),
    program(
        "dict that is only a context variable's default",
        "m.RATES['vat'] = 20\nprint(call(m.f))",
        "import contextvars\nRATES = {'vat': 5}\n"
        "NOW = contextvars.ContextVar('now', default=RATES)\ndef f(): return NOW.get()['vat']",
    ),
    program(
        "listed global that is chosen by its exact type",
        "import inspect, pydoc\nm.LANES.append(2)\n"
        "print(call(lambda: inspect.getmembers(pydoc.locate('m'), lambda it: type(it) is list)))",
        "LANES = [1]",
    ),
]
# The rest give what plain calls give.
OTHERWISE = {
    "hash that the client has fed": Refused("m.SEEN has other contents"),
    "inherited variable in a dict that tasks write": DIFFERS,
    "computed name in a module's dict": DIFFERS,
    "inside a library's object": DIFFERS,
    "cached array": needs("share", "m.rates"),
    "cache of 300 entries": needs("share", "m.rate"),
    "changed tenth entry": needs("share", "m.rate"),
    "database in memory behind an engine": DIFFERS,
    "code that a task unpickles": needs("share", "m.RATE"),
    "module that is only looked for": DIFFERS,
    "list that only a logger's filter holds": DIFFERS,
    "listed global that is chosen by its exact type": needs("share", "m.LANES"),
}


@pytest.mark.parametrize(("script", "module"), PROGRAMS)
def test_tasks_follow_the_rule(make_cluster, write_script, request, script, module):
    write_script(module + "\n", "m.py")
    cluster = make_cluster(1, 1, connect=False)

    def run(statement, *args):
        path = write_script(after_import(HEAD, statement) + script)
        return run_script(path, *args, cluster=cluster, env={"RATE": "7"}, check=False), None

    judge(run, outcome_of(request, OTHERWISE))


def test_an_unrelated_variable_refuses_no_connection(shared_cluster, write_script):
    module = "import os, sqlite3\ndef load(path): return {'path': path, 'r': os.getenv('RATE')}\n"
    write_script(module + "ALL = load('')\nDB = sqlite3.connect(ALL['path'])", "m.py")
    script = write_script(HEAD + "print(call(lambda: m.DB.execute('select 1').fetchone()))")
    assert (
        run_script(script, cluster=shared_cluster, env={"RATE": "7"}, check=False).stdout
        == "(1,)\n"
    )


def test_a_module_that_is_used_as_a_value_leaves_unread_globals_at_home(
    shared_cluster, write_script
):
    write_script("RATE, PASSWORD = 1, None\ndef fee(): return RATE", "m.py")
    script = """
from operator import attrgetter
m.RATE, m.PASSWORD = secret(), secret()
look = hopstep.remote(lambda name: (m.fee(), attrgetter("__dict__")(m)[name], secrets()))
rate, _, found = hopstep.get(look.remote("__name__"))
print(rate == m.RATE, m.RATE in found, m.PASSWORD in found)
"""
    done = run_script(write_script(HEAD + SECRETS + script), cluster=shared_cluster)
    assert done.stdout == "True True False\n"


def test_a_change_to_a_getters_database_in_memory_is_refused_on_any_thread(
    shared_cluster, write_script
):
    module = "import functools, sqlite3\n@functools.cache\n"
    module += "def db(): return sqlite3.connect(':memory:')\n"
    write_script(module + "def f(): return db().execute('select 1').fetchone()", "m.py")
    script = "import asyncio\nm.db().execute('create table t (x)')\n"
    script += "print(call(lambda: asyncio.run(asyncio.to_thread(m.f))))"
    done = run_script(write_script(HEAD + script), cluster=shared_cluster, check=False)
    assert "StateError: the client has set m.db" in done.stderr


def test_no_exit_handler_has_the_imports_value_of_a_changed_global(
    make_cluster, write_script, tmp_path
):
    module = f"import atexit\nNAME, FOLDER = 'test', {str(tmp_path)!r}\ndef f(): pass\n"
    write_script(module + "atexit.register(lambda: open(f'{FOLDER}/{NAME}', 'w').close())", "m.py")
    script = """
import time
m.NAME = "live"
pid = call(lambda: m.f() or os.getpid(), max_calls=1)
while os.path.exists(f"/proc/{pid}"):
    time.sleep(0.01)
print(os.path.exists(f"{m.FOLDER}/test"))
"""
    done = run_script(write_script(HEAD + script), cluster=make_cluster(1, 1, connect=False))
    assert done.stdout == "False\n"


def test_a_worker_also_imports_a_module_that_has_changed_its_tasks_state(
    make_cluster, write_script
):
    write_script("ROWS = []", "m.py")
    write_script("import m, os\nm.ROWS.append(1)\nos.late = True\ndef f(): pass", "late.py")
    script = (
        "import late\ncall(late.f, max_calls=1)\nprint(call(lambda: (m.ROWS, hasattr(os, 'late'))))"
    )
    done = run_script(write_script(HEAD + script), cluster=make_cluster(1, 1, connect=False))
    assert done.stdout == "([1], True)\n"
