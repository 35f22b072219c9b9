"""What a repeated import or set-up does to logs, files and tables, and what it reads."""

import pytest
from state_scripts import DIFFERS, Refused, checker, needs, outcome_of, program, runner

check, run = pytest.fixture(checker), pytest.fixture(runner)

HEAD = "import functools, logging, logging.handlers, os, subprocess\nPATH = __file__ + '.out'\n"
# Each run begins with no file.
CLEAN = "import glob\nfor it in glob.glob(os.path.dirname(__file__) + '/*.out'): os.remove(it)"
TRIED = """
import m
def tried(function, *args, **options):
    try:
        return hopstep.get(hopstep.remote(function).options(**options).remote(*args)) or 'ran'
    except hopstep.exceptions.StateError:
        return 'StateError'
"""
LOGS = {
    "handlers": "log.handlers or log.addHandler(logging.FileHandler(PATH))",
    "hasHandlers": "log.hasHandlers() or log.addHandler(logging.FileHandler(PATH, 'w'))",
    "basicConfig": "logging.basicConfig(filename=PATH, level='INFO')",
    "basicConfig with no level": "logging.basicConfig(filename=PATH, format='<%(message)s>')",
    "basicConfig that empties": "logging.basicConfig(filename=PATH, filemode='w', level='INFO')",
    "formatter": "log.handlers or log.addHandler(loud())",
    "own flag": "once()",
}
LOGGER = """
class Loud(logging.Formatter):
    def format(self, record): return record.msg.upper()
def loud():
    handler = logging.handlers.RotatingFileHandler(PATH)
    handler.setFormatter(Loud())
    handler.addFilter(lambda it: it.msg != 'secret')
    return handler
@functools.cache
def once(): log.addHandler(logging.FileHandler(PATH))
log = logging.getLogger('app')
log.setLevel('INFO')
{}
def add(row):
    {}
    log.info(row)
"""


@pytest.mark.parametrize("is_lazy", [True, False], ids=["set-up", "import"])
@pytest.mark.parametrize("name", LOGS)
def test_a_log_file_has_the_tasks_records(check, name, is_lazy):
    module = HEAD + LOGGER.format(*(("", LOGS[name]) if is_lazy else (LOGS[name], "")))
    script = "import m\nm.add('a')\ncall(m.add, 'b')\ncall(m.add, 'secret')\nm.add('c')\n"
    check(script + "print(open(m.PATH).read())", CLEAN, {"m": module}, None)


def test_each_of_the_scripts_log_files_has_its_tasks_records(check):
    script = """
import logging
log = logging.getLogger('app')
log.setLevel('INFO')
for name in 'ab':
    log.addHandler(handler := logging.FileHandler(f'{__file__}.{name}.out'))
    call(lambda: logging.getLogger('app').info(name))
    log.removeHandler(handler)
print([open(f'{__file__}.{it}.out').read() for it in 'ab'])
"""
    check(script, CLEAN, {}, None)


def test_two_handlers_of_one_file_each_write_the_tasks_records(check):
    script = """
import logging
log = logging.getLogger('app')
log.setLevel('INFO')
for level in 'INFO', 'ERROR':
    log.addHandler(handler := logging.FileHandler(__file__ + '.out'))
    handler.setLevel(level)
call(lambda: [logging.getLogger('app').log(it, it) for it in (20, 40)])
print(open(__file__ + '.out').read())
"""
    check(script, CLEAN, {}, None)


def test_a_log_file_has_the_records_of_another_machine(run):
    script = """
import logging, types
os.uname = lambda: types.SimpleNamespace(nodename='laptop')
logging.basicConfig(filename=__file__ + '.out', level='INFO')
sys.stderr = sys.stdout
call(lambda: logging.info('task'))
hopstep.shutdown()
print(repr(open(__file__ + '.out').read()))
"""
    assert run(script, "", {}) == "'INFO:root:task\\n'\n"


@pytest.mark.parametrize(
    ("command", "outcome"),
    [
        ("os.system(f'> {PATH}')", "StateError"),
        ("os.system(f'echo head >\"{PATH}\"')", "StateError"),
        ("subprocess.run(['rm', '-f', 'm.py.out'], cwd=os.path.dirname(PATH))", "StateError"),
        ("subprocess.run(f'dd if=/dev/null of={PATH}', shell=True)", "StateError"),
        ("os.system(f'true >> {PATH}; wc < {PATH} > /dev/null')", "ran"),
    ],
)
@pytest.mark.parametrize(
    "guard",
    ["{}\ndef begin(): pass", "@functools.cache\ndef begin(): {}"],
    ids=["import", "cached"],
)
def test_a_repeated_subprocess_leaves_the_clients_rows(run, guard, command, outcome):
    script = TRIED + "m.begin()\nwith open(m.PATH, 'w') as it: it.write('row')\n"
    script += "print(tried(lambda: m.begin() and None), open(m.PATH).read())"
    assert run(script, "", {"m": HEAD + guard.format(command)}) == f"{outcome} row\n"


def test_a_tasks_own_subprocess_may_name_the_clients_file(check):
    module = "@functools.cache\ndef size(path): return subprocess.check_output(['wc', '-c', path])"
    script = "import m\nwith open(m.PATH, 'w') as it: it.write('row')\n"
    check(script + "print(call(lambda: m.size(m.PATH)))", CLEAN, {"m": HEAD + module}, None)


MAKERS = {
    "kept open": "@functools.cache\ndef file(): return open(PATH, 'w')\n"
    "def add(row): print(row, file=file(), flush=True)",
    "kept in a dict": "ALL = {}\ndef add(row):\n    if not ALL: ALL[0] = open(PATH, 'w')\n"
    "    print(row, file=ALL[0], flush=True)",
    "closed": "@functools.cache\ndef begin(): open(PATH, 'w').close()\n"
    "def add(row):\n    begin()\n    with open(PATH, 'a') as it: print(row, file=it)",
}


@pytest.mark.parametrize("name", MAKERS)
def test_a_set_up_keeps_the_rows_that_another_workers_tasks_have_written(run, name):
    script = TRIED + "print(*[tried(m.add, it, max_calls=1) for it in 'ab'])\n"
    script += "try: m.add('c')\nexcept hopstep.exceptions.StateError: print(open(m.PATH).read())"
    # The second run finds the first's file.
    for _ in range(2):
        assert run(script, "", {"m": HEAD + MAKERS[name]}) == "ran StateError\na\n\n"


def test_workers_append_to_a_log_that_only_tasks_open(run):
    module = "def add(row):\n    logging.basicConfig(filename=PATH, filemode='w', format='%(msg)s')"
    script = TRIED + "for it in 'abc': tried(m.add, it, max_calls=1)\nprint(*open(m.PATH), sep='')"
    assert run(script, "", {"m": HEAD + module + "\n    logging.error(row)"}) == "a\nb\nc\n\n"


@pytest.mark.parametrize(
    "body",
    [
        "with open(PATH, 'w') as it: it.write('head')\n    open(PATH, 'a').write(row)",
        "it = open(PATH, 'w')\n    it.write('head' + row)\n    raise hopstep.exceptions.StateError",
        "global it\n    it = open(PATH + '.lock', 'w')\n    open(PATH, 'w').write('head' + row)",
    ],
    ids=["closed", "failed", "lock"],
)
def test_a_task_replaces_what_another_worker_has_written(run, body):
    script = TRIED + "for it in 'ab': tried(m.add, it, max_calls=1)\nprint(open(m.PATH).read())"
    module = f"{HEAD}import hopstep\ndef add(row):\n    {body}"
    assert run(script, "", {"m": module}) == "headb\n"


DATABASE = """
import sqlite3
ready = False
def f():
    global ready
    with sqlite3.connect(PATH) as db:
        db.execute("create table if not exists t (a)")
        if not ready:
            {}
            ready = True
        db.execute("insert into t values (1)")
        return db.execute("select a from t").fetchall()
"""
ORM = """
from sqlalchemy import Column, Integer, create_engine, orm
class Row(orm.declarative_base()):
    __tablename__ = 't'
    key, a = Column(Integer, primary_key=True), Column(Integer)
ready = False
def f():
    global ready
    with orm.Session(engine := create_engine('sqlite:///' + PATH)) as db:
        if not ready:
            Row.metadata.create_all(engine)
            {}
            db.commit()
            ready = True
        db.add(Row(a=1))
        db.commit()
        return [it.a for it in db.query(Row)]
"""
HARMFUL = {
    "computed seed": DATABASE.format("db.executescript(f'insert into t values ({-1})')"),
    "computed removal": DATABASE.format("db.execute(' '.join(['delete', 'from', 't']))"),
    "error that is caught": DATABASE.format(
        "try: db.execute(f'insert into t values ({-1})')\n            except Exception: pass"
    ),
    "ORM's seed": ORM.format("db.add(Row(a=-1))"),
    "ORM's removal": ORM.format("db.query(Row).delete()"),
}


@pytest.mark.parametrize("name", HARMFUL)
def test_a_repeated_set_up_leaves_a_databases_rows(check, run, name):
    modules = {"m": HEAD + HARMFUL[name]}
    check("import m\nm.f()\nprint(call(m.f))", CLEAN, modules, needs("share", "m.ready"))
    script = TRIED + "import sqlite3\nm.f(), m.f()\nprint(tried(m.f))\n"
    script += "rows = [it for it, in sqlite3.connect(m.PATH).execute('select a from t')]\n"
    script += "print(rows.count(-1) < 2, rows.count(1) >= 2)"
    assert run(script, CLEAN, modules) == "StateError\nTrue True\n"


def test_a_repeated_set_up_sends_no_seed_to_a_server(check):
    """SQLite stands for one, under another dialect's name."""
    module = HEAD + ORM.format("engine.dialect.name = 'server'\n            db.add(Row(a=-1))")
    module = module.replace(
        "+ PATH)", "+ PATH, creator=lambda: __import__('_sqlite3').connect(PATH))"
    )
    check("import m\nm.f()\nprint(call(m.f))", CLEAN, {"m": module}, needs("share", "m.ready"))


BOTH = "import m\nm.f()\nprint(call(lambda: m.f()))"
ZONE = "@functools.cache\ndef f(): return os.getenv('ZONE')"
SET = "os.environ['ZONE'] = 'north'\n"
PROGRAMS = [
    *(
        program(name, BOTH, m=DATABASE.format(set_up.replace("\n", "\n" + " " * 12)))
        for name, set_up in {
            "seed that is ignored": "db.execute('create table if not exists v (a unique)')\n"
            "db.execute(f'insert or ignore into v values ({1})')",
            "seed that is refused": "db.execute('create table if not exists v (a unique)')\n"
            "try: db.execute('insert into v values (1)')\nexcept sqlite3.IntegrityError: pass",
            "seed after a look": "if not db.execute('select 1 from t').fetchall():\n"
            "    db.execute(f'insert into t values ({-1})')",
            "temporary table": "db.execute('create temp table v (a)')\n"
            "db.execute(f'insert into v values ({1})')",
        }.items()
    ),
    program(
        "ORM's seed after a look", BOTH, m=ORM.format("db.query(Row).count() or db.add(Row())")
    ),
    program(
        "scratch folder",
        BOTH,
        m="import shutil, tempfile\n@functools.cache\n"
        "def f():\n    shutil.rmtree(tempfile.mkdtemp())\n    return 5",
    ),
    program("variable before a cache", SET + BOTH, m=ZONE),
    program("variable after a cache", f"import m\nm.f()\n{SET}{BOTH}", m=ZONE),
    program(
        "variable after a flag and a launch",
        f"{BOTH}\n{SET}{BOTH}",
        m="ALL = None\ndef read(name): return os.environ.get(name)\n"
        "def f():\n    global ALL\n    if ALL is None: ALL = [read('ZONE')]\n    return ALL",
    ),
    program("variable and a reset", f"import m\nm.f()\n{SET}m.f.cache_clear()\n{BOTH}", m=ZONE),
    program(
        "variable that no code names, in a copy",
        f"import m\nm.f()\nos.environ['R' + 'ate'.upper()] = '8'\n{BOTH}",
        m="@functools.cache\ndef f(): return bool(os.environ.copy())",
    ),
    program(
        "variable that the set-up sets",
        BOTH,
        m="@functools.cache\ndef f():\n    if 'ZONE' not in os.environ: " + SET + "    return 5",
    ),
    program(
        "variable that is read beside a set-up",
        f"import m\nm.f()\n{SET}print(call(m.f))",
        m="ALL = None\ndef f():\n    global ALL\n    if ALL is None: ALL = [1]\n"
        "    return ALL, os.getenv('ZONE')",
    ),
    program(
        "library that sets a cached object",
        "import m\nm.parser().parse_args(['--dry', 'yes'], m.settings())\nprint(call(m.f))",
        m="import argparse, types\n@functools.cache\n"
        "def settings(): return types.SimpleNamespace(dry=False)\ndef f(): return settings().dry\n"
        "def parser():\n    (it := argparse.ArgumentParser()).add_argument('--dry')\n    return it",
    ),
    program(
        "cached object's method whose result is used",
        "import m\nopen(m.PATH, 'w').write('[prod]')\nassert m.parser().read(m.PATH)\n"
        "print(call(m.f))",
        m="import configparser\n@functools.cache\n"
        "def parser(): return configparser.ConfigParser()\ndef f(): return parser().sections()",
    ),
    program(
        "address inside a key",
        BOTH,
        m="ONE = []\nNAMES = {(id(ONE), 'name'): 'one'}\n"
        "def f(): return NAMES.get((id(ONE), 'name'))",
    ),
    program(
        "table that is used by address and by its keys",
        BOTH,
        m="ONE = []\nNAMES = {id(ONE): 'one'}\ndef f(): return NAMES.get(id(ONE)), len([*NAMES])",
    ),
    program(
        "address of an argument",
        "import m\nprint(call(lambda it: m.NAMES.get(id(it)), m.ONE))",
        m="ONE = []\nNAMES = {id(ONE): 'one'}",
    ),
]
# The rest do what plain calls do.
OTHERWISE = {
    "variable after a cache": needs("share", "m.f"),
    "variable after a flag and a launch": needs("share", "m.ALL"),
    "library that sets a cached object": needs("share", "m.settings"),
    "cached object's method whose result is used": needs("share", "m.parser"),
    "address inside a key": needs("per_worker", "m.NAMES"),
    "table that is used by address and by its keys": needs("per_worker", "m.NAMES"),
    "address of an argument": DIFFERS,
}


@pytest.mark.parametrize(("script", "before", "modules"), PROGRAMS)
def test_tasks_follow_the_rule(check, request, script, before, modules):
    check(script, CLEAN, {"m": HEAD + modules["m"]}, outcome_of(request, OTHERWISE))


def test_a_value_that_cannot_travel_raises_where_a_result_is_used(check):
    script = "import m, socket\nm.LINE = socket.socket()\nline = call(lambda: m.LINE)\n"
    script += "print('back')\nprint(line.family)"
    check(script, "", {"m": "LINE = None"}, Refused("m.LINE", printed="back\n"))


@pytest.mark.parametrize(
    ("script", "before", "modules"),
    [
        program(
            "import under the getter's lock",
            "import db, m\ndb.get()\nprint(call(m.f))",
            m="import threading\nLOCK = threading.Lock()\ndef f():\n    with LOCK:\n"
            "        import db\n    return db.get().total_changes",
            db="import m, sqlite3\nit = None\ndef get():\n    global it\n    with m.LOCK:\n"
            "        if it is None: it = sqlite3.connect(':memory:')\n    return it",
        ),
        program(
            "connection in a partial's dict",
            "import m\nm.get()\nprint(call(lambda: m.get().total_changes))",
            m="import functools, sqlite3\ndef opened(all):\n"
            "    if 'db' not in all: all['db'] = sqlite3.connect(':memory:')\n"
            "    return all['db']\nALL = {}\nget = functools.partial(opened, ALL)",
        ),
    ],
)
def test_a_lazy_connection_is_the_workers_own(check, script, before, modules):
    check(script, before, modules, None)
