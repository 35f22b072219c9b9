"""Programs that print the same with tasks as with plain calls, or get an error that says why."""

import pytest
from state_scripts import checker, needs, program, runner

from support import run_script

run, check = pytest.fixture(runner), pytest.fixture(checker)

PROGRAMS = [
    program(
        "tables made from a set",
        "import m\nprint(call(m.f))",
        m="import numpy\nKM = {c: ord(c) for c in 'abcdefghijkl'}\nNAMES = list(set(KM))\n"
        "TABLE = numpy.array([KM[c] for c in NAMES])\n"
        "def f(): return [int(TABLE[NAMES.index(c)]) for c in KM]",
    ),
    program(
        "reset of a lazy value",
        "import m\nfor rate in (1, 2, 3, 2):\n    m.use(rate)\n    print(call(m.f))",
        m="_rate = _table = None\ndef use(rate):\n    global _rate, _table\n"
        "    _rate, _table = rate, None\ndef f():\n    global _table\n"
        "    _table = _table or [_rate]\n    return _table",
    ),
    program(
        "reset to an equal value",
        "import m\nfor _ in range(3):\n    m.SEEN = []\n    print(call(m.f))",
        m="SEEN = []\ndef f():\n    SEEN.append(1)\n    return len(SEEN)",
    ),
    program(
        "same seed again",
        "import m\nfor _ in range(3):\n    m.R.seed(42)\n    print(call(m.f))",
        m="import random\nR = random.Random()\ndef f(): return R.random()",
    ),
    program(
        "seeded and drawn from",
        "m.R.seed(17)\nm.f()\nprint(call(m.f))",
        before="import m",
        m="import random\nR = random.Random()\ndef f(): return R.random()",
    ),
    program(
        "module that only the task imports",
        "import config, m\nconfig.DRY_RUN = True\nprint(call(m.f))",
        config="DRY_RUN = False",
        billing="import config\ndef charge(): return config.DRY_RUN",
        m="def f():\n    from billing import charge\n    return charge()",
    ),
    program(
        "configured and then imported",
        "import config\nconfig.MODE = 'live'\nimport m\nprint(call(m.f))",
        config="MODE = 'test'",
        m="import config\nclass Live: pass\nclass Fake: pass\n"
        "CARRIER = Live() if config.MODE == 'live' else Fake()\n"
        "def f(): return type(CARRIER).__name__",
    ),
    program(
        "values from the client's environment",
        "import m\nprint(call(m.f))",
        m="import os, re\nRATE = int(os.environ.get('RATE', 1))\nP = re.compile(f'{RATE}+')\n"
        "ZONES = frozenset([RATE])\nif RATE == 7:\n    def g(): return 'seven'\n"
        "else:\n    def g(): return 'one'\ndef f(rate=RATE): return rate, P.pattern, ZONES, g()",
    ),
    program(
        "pydantic",
        "import m\nfor m.settings.rate in (2, 3):\n    m.MOST += 1\n    print(call(m.f))",
        m="import os, pydantic\nMOST = 10\nclass Leg(pydantic.BaseModel):\n    kg: int\n"
        "    @pydantic.field_validator('kg')\n    def cap(cls, kg): return min(kg, MOST)\n"
        "class S(pydantic.BaseModel, validate_assignment=True):\n"
        "    rate: int = int(os.environ.get('RATE', 1))\n    legs: list[Leg] = []\n"
        "settings = S()\ndef f(): return settings.rate, S(legs=[{'kg': 50}]).model_dump()",
    ),
    *(
        program(
            f"sqlalchemy's {kind}",
            "import m\nm.schema.create_all(m.engine)\nm.f()\nprint(call(m.f))",
            m="import sqlalchemy as sa\nfrom sqlalchemy import orm\n"
            f"engine = sa.create_engine('sqlite://')\n{users}\n"
            "closed = sa.Table('closed', schema, sa.Column('user', sa.ForeignKey('users.id')))\n"
            "def f(): return str(sa.delete(users).where(sa.exists().where(closed.c.user == key)))",
        )
        for kind, users in {
            "tables": "schema = sa.MetaData()\n"
            "users = sa.Table('users', schema, key := sa.Column('id', sa.Integer))",
            "classes": "class Base(orm.DeclarativeBase): pass\nclass users(Base):\n"
            "    __tablename__ = 'users'\n"
            "    id = orm.mapped_column(sa.Integer, primary_key=True)\n"
            "schema, key = Base.metadata, users.id",
        }.items()
    ),
    program(
        "relation that a later module adds",
        "import m, orders\norders.Order()\nprint(call(m.f))",
        orders="import m\nimport sqlalchemy as sa\nclass Order(m.Base):\n    __tablename__ = 'o'\n"
        "    id = sa.Column(sa.ForeignKey('u.id'), primary_key=True)\n"
        "    user = sa.orm.relationship('User', backref='orders')",
        m="import sqlalchemy as sa, sqlalchemy.orm\nclass Base(sa.orm.DeclarativeBase): pass\n"
        "class User(Base):\n    __tablename__, id = 'u', sa.Column(sa.Integer, primary_key=True)\n"
        "def f():\n    import orders\n    User()\n"
        "    return str(sa.select(User).join(User.orders))",
    ),
    program(
        "long chain from the import",
        "import m\nprint(call(m.f))",
        m="class Stop:\n    def __init__(self, after): self.after = after\nFIRST = None\n"
        "for _ in range(1500):\n    FIRST = Stop(FIRST)\n"
        "def f(stop=FIRST, count=0):\n    while stop:\n"
        "        stop, count = stop.after, count + 1\n    return count",
    ),
    program(
        "ordinary module",
        "import m\nm.log.info('used')\nm.db.execute('select 1')\nprint(call(m.f, m.START))",
        m="import logging, os, sqlite3, threading, time\nfrom sys import path\n"
        "START, PID, log = time.time(), os.getpid(), logging.getLogger('m')\n"
        "lock, db = threading.Lock(), sqlite3.connect(':memory:')\n"
        "def f(start):\n    with lock:\n        log.info('used')\n"
        "        same = START == start, PID == os.getpid(), path is os.sys.path\n"
        "        return same, db.execute('select 1').fetchall()",
    ),
    program(
        "large tables as imported",
        "import m\nfor m.RATE in (1, 2):\n    print(call(m.f))",
        m="import numpy\nRATE, GRID = 0, numpy.arange(2_000_000)\n"
        "NAMES = {f'{it:0200}' for it in range(50_000)}\n"
        "def f(): return int(GRID[9]) * RATE, len(NAMES)",
    ),
    program(
        "registered by an import that the task repeats",
        "import m, fuel\nprint(call(m.f))",
        registry="import collections\nFEES = collections.defaultdict(list)",
        fuel="import registry\nregistry.FEES['road'].append(10)",
        m="import registry\ndef f():\n    import fuel\n    return registry.FEES['road']",
    ),
    program(
        "subclasses",
        "import m, fuel\nprint(call(m.f))\nfuel.FEE = 3\n"
        "class Toll(m.Fee):\n    def fee(self): return 5\nprint(call(m.f))",
        fuel="import m\nFEE = 10\nclass Fuel(m.Fee):\n    def fee(self): return FEE",
        m="class Fee: pass\ndef f(): return sum(it().fee() for it in Fee.__subclasses__())",
    ),
    program(
        "registrations",
        "import m\nprint(call(m.f))\nm.A.register(int)\nprint(call(m.f))\n"
        "m.fee.register(int, lambda _: 5)\nprint(call(m.f))",
        m="import abc, functools\nclass A(abc.ABC): pass\n@functools.singledispatch\n"
        "def fee(_): return 0\nfee(3)\ndef f(): return isinstance(3, A), fee(3)",
    ),
    *(
        program(
            f"settings behind {cache}",
            "import m\nprint(call(m.f))\nm.settings().rate = 2\nprint(call(m.f))\n"
            "m.settings.cache_clear()\nprint(call(m.f))",
            m=f"import functools\nclass S:\n    rate = 1\n@functools.{cache}\n"
            "def settings(): return S()\ndef f(): return settings().rate",
        )
        for cache in ("cache", "lru_cache")
    ),
    program(
        "context variable",
        "import m\nfor zone in 'ab':\n    m.ZONE.set(zone)\n    print(call(m.f))",
        m="import contextvars\nZONE = contextvars.ContextVar('zone')\ndef f(): return ZONE.get()",
    ),
    program(
        "imported by name",
        "import m\nfrom m import NONE, RATES\n"
        "def f(): return m.look('a'), m.look('b') is NONE, RATES['a']\n"
        "for RATES['a'] in (1, 2):\n    print(call(f))\nm.RATES = {'a': 3}\nprint(call(f))",
        m="NONE, RATES = object(), {}\ndef look(key): return RATES.get(key, NONE)",
    ),
    program(
        "views and bound methods",
        "import m\nm.set_rate(2)\nprint(call(m.f))",
        m="import types\n_R = {'a': 1}\nVIEW, look = types.MappingProxyType(_R), _R.get\n"
        "def set_rate(rate): _R['a'] = rate\ndef f(): return VIEW['a'], look('a')",
    ),
    program(
        "members of a set and of a large dict",
        "import m\nm.LANES[500].rate = 2\nfor it in m.CLOSED:\n    it.rate = 3\nprint(call(m.f))",
        m="class Lane:\n    rate = 1\nLANES = {it: Lane() for it in range(20_000)}\n"
        "CLOSED = {LANES[0]}\ndef f(): return LANES[0] in CLOSED, LANES[0].rate, LANES[500].rate",
    ),
    program(
        "library objects changed in place",
        "import m\nprint(call(m.f))\nm.ROOT.set('a', '2')\nprint(call(m.f))\n"
        "m.GRID.shape = 3, 2\nprint(call(m.f))\nm.MONEY.prec = 3\nprint(call(m.f))\n"
        "m.FIXED.flags.writeable = True\nm.FIXED[0] = 1\nm.FIXED.flags.writeable = False\n"
        "print(call(m.f))",
        m="import decimal, numpy\nfrom xml.etree import ElementTree\n"
        "ROOT, MONEY = ElementTree.fromstring('<t a=\"1\"/>'), decimal.Context()\n"
        "GRID, FIXED = numpy.zeros((2, 3)), numpy.zeros(2)\nFIXED.flags.writeable = False\n"
        "def f(): return ROOT.get('a'), GRID.shape, MONEY.prec, FIXED.tolist()",
    ),
    program(
        "dict that a thread adds to",
        "import itertools, threading, time, m\n"
        "m.Q.update({it: m.Quote() for it in range(20_000)})\n"
        "def feed():\n    for it in itertools.count(20_000):\n        m.Q[it] = m.Quote()\n"
        "        time.sleep(0.001)\nthreading.Thread(target=feed, daemon=True).start()\n"
        "print(call(m.f))",
        m="class Quote: pass\nQ = {}\ndef f(): return 7 in Q",
    ),
    program(
        "global that is defined late",
        "f = hopstep.remote(plain := lambda: round(2.5))\n"
        "look = plain if 'plain' in sys.argv else lambda: hopstep.get(f.remote())\n"
        "print(look())\ndef round(_): return 3\nprint(look())",
    ),
    program(
        "data that a reload leaves behind",
        "import importlib, m, rates\nopen(rates.__file__, 'w').write('TABLE = {1: [22]}')\n"
        "importlib.reload(rates)\nprint(call(m.f))",
        rates="TABLE = {1: [1]}",
        m="from rates import TABLE\ndef f(): return TABLE",
    ),
    program(
        "edited before hopstep is imported",
        "print(call(m.f))",
        before="import m\nopen(m.__file__, 'w').write('def f(): return 222')",
        m="def f(): return 1",
    ),
    program(
        "script's remote function in a module",
        "import m\nm.HOOK = hopstep.remote(lambda: 'hook')\n"
        "child = hopstep.remote(lambda: 'child')\n"
        "print(call(lambda: (m.HOOK is not None, hopstep.get(child.remote()))))",
        m="HOOK = None",
    ),
    program(
        "process settings",
        "import decimal, numpy, time, warnings\nNAME = 'TAR' + 'IFF'\n"
        "os.environ.update({NAME: 'night', 'TZ': 'JST-9'})\ntime.tzset()\n"
        "decimal.getcontext().rounding = decimal.ROUND_HALF_UP\nnumpy.seterr(all='raise')\n"
        "warnings.simplefilter('error')\nsys.setrecursionlimit(4321)\nos.chdir('/usr')\n"
        "print(call(lambda: (os.environ[NAME], time.localtime(0).tm_hour, numpy.geterr(), "
        "round(decimal.Decimal('2.665'), 2), warnings.filters[0][0], sys.getrecursionlimit(), "
        "os.getcwd())))",
    ),
    program(
        "decimal context that changes in place after many launches",
        "import decimal\ncontext = decimal.getcontext()\n"
        "def f():\n    it = decimal.getcontext().copy()\n    it.clear_flags()\n    return str(it)\n"
        "for change in ['prec = 9', 'rounding = \"ROUND_UP\"', 'Emin = -9', 'Emax = 9', "
        "'capitals = 0', 'clamp = 1', 'divide(1, 3)', 'traps[decimal.Inexact] = True']:\n"
        "    exec('context.' + change)\n    print([call(f) for _ in range(4)])",
    ),
    program(
        "variable that is set before hopstep is imported",
        "print(call(lambda: os.environ.get('FUEL')))",
        before="os.environ['FUEL'] = '2'",
    ),
    *(
        program(
            f"connection made from {read}",
            f"import settings\n{read} = 'live'\nimport m\nprint(call(m.f))",
            settings="NAME, ALL = 'test', {'name': 'test'}\nclass S:\n    name = 'test'\nONE = S()",
            m="import sqlite3, settings\ndb = sqlite3.connect(':memory:')\n"
            f"db.execute(f'create table {{{read}}} (x)')\n"
            "def f(): return db.execute('select name from sqlite_master').fetchall()",
        )
        for read in ("settings.NAME", 'settings.ALL["name"]', "settings.ONE.name")
    ),
    program(
        "settings of a library's object that cannot be pickled",
        "import m\nprint(call(m.f))\nm.Session.configure(autoflush=False)\nprint(call(m.f))",
        m="import sqlalchemy.orm\nengine = sqlalchemy.create_engine('sqlite://')\n"
        "Session = sqlalchemy.orm.sessionmaker(engine)\ndef f(): return Session().autoflush",
    ),
    program(
        "patched library",
        "import builtins, m\nfrom unittest import mock\nprint(call(m.f))\n"
        "with mock.patch('socket.gethostname', lambda: 'made up'):\n    print(call(m.f))\n"
        "builtins.RATE = 9\nprint(call(m.f))",
        m="import builtins, socket\n"
        "def f(): return socket.gethostname(), getattr(builtins, 'RATE', 1)",
    ),
    program(
        "descriptor from the import",
        "spare = [open(__file__) for _ in range(40)]\nimport m\nprint(call(m.f))",
        m="import os\nFD = os.open(__file__, os.O_RDONLY)\ndef f(): return os.pread(FD, 6, 0)",
    ),
    program(
        "new container that converts its items",
        "import m\nm.PRICES = m.Cents()\nm.PRICES['a'] = 2\nprint(call(lambda: m.PRICES['a']))",
        m="class Cents(dict):\n    def __setitem__(self, k, v): super().__setitem__(k, v * 100)",
    ),
    program(
        "array that a later import adds to",
        "import m, fuel\nprint(call(m.f))",
        fuel="import m\nm.FEES[0][0] += 10",
        m="import numpy\nFEES = (numpy.zeros(2),)\n"
        "def f():\n    import fuel\n    return FEES[0].tolist()",
    ),
    program(
        "level set after the import's",
        "import logging, m\nm.log.setLevel(logging.DEBUG)\nprint(call(m.f))",
        m="import logging\nlog = logging.getLogger('m')\nlog.setLevel(logging.INFO)\n"
        "def f(): return log.level",
    ),
]
# The rest give what plain calls give.
OTHERWISE = {
    "settings behind cache": needs("share", "m.settings"),
    "settings behind lru_cache": needs("share", "m.settings"),
}


@pytest.mark.parametrize(("script", "before", "modules"), PROGRAMS)
def test_tasks_follow_the_rule(check, request, script, before, modules):
    check(script, before, modules, OTHERWISE.get(request.node.callspec.id))


@pytest.mark.parametrize(
    ("script", "module", "error"),
    [
        pytest.param(
            "import m, pydoc\nf = lambda name, home='m': getattr(pydoc.locate(home), name)\n"
            "call(f, 'RATE')\nm.RATE = 9\ncall(f, 'RATE')",
            "RATE = 1",
            "the client has changed m.RATE, which was not sent",
            id="computed name",
        ),
        pytest.param(
            "import m, pydoc\nf = lambda name, home='m': getattr(pydoc.locate(home), name)\n"
            "call(f, 'RATES')\nm.RATES['a'] = 9\ncall(f, 'RATES')",
            "RATES = {'a': 1}",
            "the client has changed m.RATES, which was not sent",
            id="contents behind a computed name",
        ),
        pytest.param(
            "import m, inspect, pydoc\nm.RATES['a'] = 9\n"
            "call(lambda it: dict(inspect.getmembers(pydoc.locate('m')))[it]['a'], 'RATES')",
            "RATES = {'a': 1}",
            "the client has changed m.RATES, which was not sent",
            id="contents that a library has listed",
        ),
        pytest.param(
            "import m, inspect, pydoc\nm.LANES.clear()\nwanted = lambda it: isinstance(it, list)\n"
            "call(lambda: len(inspect.getmembers(pydoc.locate('m'), wanted)))",
            "LANES = [1]",
            "the client has changed m.LANES, which was not sent",
            id="type that a library has listed",
        ),
        pytest.param(
            "import m\ncall(lambda: m.DB.execute('select 1'))",
            "import os, sqlite3\nRATE = os.environ.get('RATE', 1)\n"
            "DB = sqlite3.connect(f'file:{RATE}?mode=memory', uri=True)",
            "m.DB was made from the environment variable RATE, which is not the client's",
            id="connection from an inherited variable",
        ),
        pytest.param(
            "import m\nm.db(':memory:')\ncall(m.f)",
            "import sqlite3\n_db = None\ndef db(path=''):\n    global _db\n"
            "    if _db is None:\n        _db = sqlite3.connect(path)\n    return _db\n"
            "def f(): return db().total_changes",
            "the client has set m._db",
            id="connection that the client opened with an argument",
        ),
        pytest.param(
            "import m\nnext(m.IDS)\ncall(lambda: next(m.IDS))",
            "IDS = (it for it in range(9))",
            "the client has changed m.IDS",
            id="generator",
        ),
        pytest.param(
            "import m\ncall(lambda: m.GRID[0])",
            "import numpy, os\nGRID = numpy.full(2_000_000, os.getpid())",
            "the import on this node gave m.GRID another value",
            id="large table that differs",
        ),
        pytest.param(
            "import m",
            "import hopstep\n@hopstep.remote\ndef f(): return 1\nONE = hopstep.get(f.remote())",
            "m launches its own function f as it is imported",
            id="launch at import",
        ),
    ],
)
def test_what_cannot_travel_is_named_in_an_error(run, script, module, error):
    body = "".join(f"    {line}\n" for line in script.splitlines())
    guarded = f"try:\n{body}except hopstep.exceptions.TaskError as error:\n    print(error.cause)"
    assert error in run(guarded, "", {"m": module})


@pytest.mark.parametrize("launch", ["", "call(lambda: m.OUT.closed)"])
def test_a_modules_file_is_written_as_the_client_exits(run, tmp_path, launch):
    module = f"import os\nOUT = open(f'{tmp_path}/{{os.getpid()}}.csv', 'w')"
    pid = run(f"import m\n{launch}\nm.OUT.write('a row')\nprint(os.getpid())", "", {"m": module})
    assert (tmp_path / f"{pid.strip()}.csv").read_text() == "a row"


def test_what_an_import_made_ends_when_the_program_lets_go(run):
    module = "import numpy\nclass A:\n    def __del__(self): print('ended')\n"
    module += "ONE, MORE, GRID = A(), [A()], numpy.zeros(2)"
    script = "import m\nm.ONE = m.MORE = None\nprint('after')\n"
    # Either kind of reference would make numpy refuse to resize it.
    script += "import weakref\nprint(sys.getrefcount(m.GRID), weakref.getweakrefcount(m.GRID))"
    assert run(script, "", {"m": module}).split() == ["ended", "ended", "after", "2", "0"]


def test_states_that_are_past_leave_no_processes(make_cluster, write_script):
    write_script("RATE = 0", "fees.py")
    script = write_script("""
        import os, time, hopstep, fees
        look = hopstep.remote(lambda: (fees.RATE, os.getpid()))
        pids = [hopstep.get(look.remote())[1] for fees.RATE in range(30)]
        while sum(os.path.exists(f"/proc/{pid}") for pid in pids) > 10:
            time.sleep(0.01)
        print(len(set(pids)))
    """)
    done = run_script(script, cluster=make_cluster(1, 1, connect=False), timeout=40)
    assert done.stdout == "30\n"
