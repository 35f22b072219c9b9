"""Ordinary modules, whose tasks print what plain calls do."""

import pytest
from state_scripts import DIFFERS, Refused, checker, needs, outcome_of, program, runner

run, check = pytest.fixture(runner), pytest.fixture(checker)

LOOK = "import m\nprint(call(m.f))"
STOP = (
    "class Stop:\n    def __init__(self, name): self.km, self.name = {}, name\n"
    "    def __hash__(self): return hash(self.name)\n"
    "    def __eq__(self, other): return self.name == other.name\n"
)
PROGRAMS = [
    program(
        "constants that are told by identity",
        LOOK,
        c="import decimal\nAUTO, NAN, T, ZERO = 'by auto', float('nan'), ([],), decimal.Decimal(0)",
        m="import argparse, math, c\nfrom c import *\n"
        "MANY = dict.fromkeys([NAN, math.nan, *range(200)])\n"
        "P = argparse.ArgumentParser()\ndef f(mode=AUTO):\n    return mode is c.AUTO, T is c.T, "
        "ZERO is c.ZERO, c.NAN in MANY, math.nan in MANY, P.parse_args([])",
    ),
    program(
        "constants with constructors",
        "import m\nm.LATER = m.Cents(3)\nprint(call(m.f))",
        m="class Route(tuple):\n    def __new__(cls, *stops): return super().__new__(cls, stops)\n"
        "class Cents(int):\n    def __new__(cls, euros): return super().__new__(cls, euros * 100)\n"
        "HOME, LATER = Route('a', 'b'), None\ndef f(): return len(HOME), int(LATER)",
    ),
    program(
        "keys that keep their hash",
        "import m\nm.RATES[m.Lane('c', 'd')] = 6\nprint(call(m.f))",
        m="class Lane:\n    def __init__(self, a, b):\n"
        "        self.a, self.b, self._hash = a, b, hash((a, b))\n"
        "    def __hash__(self): return self._hash\n"
        "    def __eq__(self, other): return self.a == other.a\nRATES = {Lane('a', 'b'): 5}\n"
        "def f(): return RATES.get(Lane('a', 'b')), RATES.get(Lane('c', 'd'))",
    ),
    *(
        program(
            f"graph of {count} in a {kind}",
            LOOK,
            m=f"import itertools, random\n{STOP}STOPS = {kind}(Stop(random.random()) for _ in "
            f"range({count}))\nfor a, b in itertools.pairwise(STOPS):\n    a.km[b] = b.km[a] = 4\n"
            "def f(): return sum(b.km.get(a, 0) for a in STOPS for b in a.km)",
        )
        for count, kind in [(5, "list"), (5, "set"), (500, "set")]
    ),
    program(
        "long chain from the client",
        "import m\nfor _ in range(1500):\n    m.FIRST = m.Stop(m.FIRST)\nprint(call(m.f))",
        m="class Stop:\n    def __init__(self, after): self.after = after\nFIRST = None\n"
        "def f(count=0):\n    stop = FIRST\n    while stop:\n"
        "        stop, count = stop.after, count + 1\n    return count",
    ),
    program(
        "new object in a list and in a library's object",
        "import m\nm.ALL.append(m.Stop())\nm.GRID[0] = m.ALL[0]\nprint(call(m.f))",
        m="import numpy\nclass Stop: pass\nALL, GRID = [], numpy.empty(1, object)\n"
        "def f(): return ALL[0] is GRID[0]",
    ),
    program(
        "classes that libraries make",
        "import m\nm.User()\nprint(call(m.f))",
        m="import ctypes, sqlalchemy as sa, sqlalchemy.orm\nBase = sa.orm.declarative_base()\n"
        "class User(Base):\n    __tablename__, id = 'u', sa.Column(sa.Integer, primary_key=True)\n"
        "class Head(ctypes.Structure):\n    _fields_ = [('size', ctypes.c_int)]\n"
        "def f(): return isinstance(User(id=1), Base), Head(2).size",
    ),
    *(
        program(
            f"mock with autospec={autospec}",
            "import m\nfrom unittest import mock\n"
            f"with mock.patch('m.g', return_value=5, autospec={autospec}):\n    print(call(m.f))",
            m="def g(): return 1\ndef f(): return g()",
        )
        for autospec in (None, True)
    ),
    program(
        "mock in a library",
        "import m\nfrom unittest import mock\n"
        "with mock.patch('socket.gethostname', return_value='made up'):\n    print(call(m.f))",
        m="import socket\ndef f(): return socket.gethostname()",
    ),
    program(
        "change in a large graph that two objects lead to",
        "import m\nfor _ in range(3):\n    m.ROWS[7].unit += 'm'\n"
        "    print(call(lambda: m.TWO[0].all[7].unit))",
        m="import optparse\nROWS = [optparse.Values({'unit': 'k'}) for _ in range(300)]\n"
        "ONE, TWO = ([optparse.Values({'all': ROWS[:]})] for _ in range(2))\n"
        "TWO.append(ONE)",
    ),
    program(
        "large values",
        LOOK,
        m="WEIGHTS = bytes(270 << 20)\n"
        "ZONE = dict.fromkeys({f'{i:0999}' for i in range(9000)}, 1)\n"
        "def f(): return len(WEIGHTS), len(ZONE)",
    ),
    program(
        "flag and count of a connection",
        "import m\nm.f()\nprint(call(m.f))",
        m="import sqlite3\nclass Db:\n    def __init__(self): self.it, self.is_open = None, False\n"
        "    def open(self):\n        self.it = sqlite3.connect('')\n        self.is_open = True\n"
        "DB, FREE, made = Db(), [], 0\ndef f():\n    global made\n    DB.is_open or DB.open()\n"
        "    if made < 1:\n        made += 1\n        FREE.append(sqlite3.connect(''))\n"
        "    return [it.execute('select 1').fetchall() for it in (DB.it, *FREE)]",
    ),
    program(
        "attributes of a connection",
        "import m\nprint(call(m.f))\nm.ENGINE.echo = True\nm.DB.row_factory = m.sqlite3.Row\n"
        "print(call(m.f))",
        m="import sqlalchemy, sqlite3\nENGINE = sqlalchemy.create_engine('sqlite://')\n"
        "DB = sqlite3.connect('')\n"
        "def f(): return ENGINE.echo, type(DB.execute('select 1').fetchone()).__name__",
    ),
    program(
        "engine in a library's settings",
        "import m\nm.Session.configure(bind=m.create_engine('sqlite:///live'))\n"
        "print(call(lambda: m.Session().bind.url))",
        m="from sqlalchemy import create_engine, orm\n"
        "Session = orm.sessionmaker(create_engine('sqlite:///test'))",
    ),
    program(
        "database in memory",
        "import m\nm.DB.execute('create table t (x)')\nfor _ in range(3):\n"
        "    m.DB.execute('insert into t values (2)')\n    print(call(m.f))",
        m="import sqlite3\nDB = sqlite3.connect(':memory:')\n"
        "def f(): return DB.execute('select sum(x) from t').fetchone()",
    ),
    program(
        "database with an open cursor",
        "import m\nm.DB.execute('insert into t values (4)')\nprint(call(m.f))",
        m="import sqlite3\nDB = sqlite3.connect(':memory:')\nC = DB.execute('create table t (x)')\n"
        "C.execute('insert into t values (1), (2), (3)').execute('select * from t').fetchone()\n"
        "def f(): return DB and C.execute('select sum(x) from t').fetchone()",
    ),
    program(
        "weak containers",
        "import m\none = m.Stop()\nm.ALL.add(one)\nm.NAMED['a'] = one\nfor one.km in (1, 2):\n"
        "    print(call(m.f))",
        m="import weakref\nclass Stop: pass\n"
        "ALL, NAMED = weakref.WeakSet(), weakref.WeakValueDictionary()\n"
        "def f(): return [(it.km, it is NAMED['a']) for it in ALL]",
    ),
    program(
        "iterators",
        "import m\nlook = lambda: (m.IT.__length_hint__(), repr(m.IDS))\nfor _ in range(3):\n"
        "    next(m.IT), next(m.IDS)\n    print(call(look))",
        m="import itertools\nIT, IDS = iter([1, 2, 3]), itertools.count(5)",
    ),
    *(
        program(
            f"{cache} with parameters",
            "import m\nm.rate('north', day=1)\nm.RATE = 9\nprint(call(m.f))\n"
            "m.rate('south')['fuel'] = 2\nprint(call(m.f))\nm.rate.cache_clear()\nprint(call(m.f))",
            m=f"import functools\nRATE = 1\n@functools.{cache}\n"
            "def rate(lane, day=0): return {'km': RATE}\n"
            "def f(): return rate('north', day=1), rate('south')",
        )
        for cache in ("cache", "lru_cache(typed=True)")
    ),
    program(
        "registry that refuses a second entry",
        "import m, late\nprint(call(lambda: (m.TEXTS, late.CODE)))",
        late="import m\nCODE = m.declare('late')",
        m="TEXTS = {}\ndef declare(code):\n    assert code not in TEXTS\n    TEXTS[code] = 1",
    ),
    program(
        "set-up that runs once",
        "import m, late\nprint(call(lambda: (m.ensure(), late.kind())))",
        late="import m, mimetypes\nm.ensure()\ndef kind(): return mimetypes.guess_type('a.wbl')",
        m="import mimetypes\n_done = False\ndef ensure():\n    global _done\n    if not _done:\n"
        "        mimetypes.add_type('text/waybill', '.wbl')\n        _done = True",
    ),
    program(
        "library's object that a late import changes",
        "import m, fuel\nprint(call(m.f))",
        m="import pandas\nFEES = pandas.Series([0])\n"
        "def f():\n    import fuel\n    return int(FEES[0])",
        fuel="import m\nm.FEES[0] += 10",
    ),
    program(
        "import that needs a setting",
        "import c\nc.ALL['url'] = 'live'\nimport m\nprint(call(m.f))",
        c="ALL = {}",
        m="import c\nURL = c.ALL['url']\ndef f(): return URL",
    ),
    program(
        "thread that works during an import",
        "import m, slow\nprint(call(m.f))",
        slow="import sys\nif hasattr(sys, 'meeting'):\n"
        "    sys.meeting[0].wait(), sys.meeting[1].wait()",
        m="import sys, threading\nROWS = []\ndef add():\n    sys.meeting[0].wait()\n"
        "    ROWS.append(1)\n    sys.meeting[1].wait()\ndef f():\n"
        "    sys.meeting = threading.Barrier(2), threading.Barrier(2)\n"
        "    sys.modules.pop('slow', None)\n    threading.Thread(target=add).start()\n"
        "    import slow\n    return ROWS",
    ),
    program(
        "thread that works during an import that stands alone",
        "import m, slow\nprint(call(m.f))",
        slow="import sys\nfor it in getattr(sys, 'meeting', ()):\n    it.wait()",
        m="import sys, threading\nROWS = []\ndef add():\n    sys.meeting[0].wait()\n"
        "    ROWS.append(1)\n    sys.meeting[1].wait()\ndef f():\n"
        "    sys.meeting = threading.Barrier(2), threading.Barrier(2)\n"
        "    sys.modules.pop('slow', None)\n    threading.Thread(target=add).start()\n"
        "    import slow\n    return ROWS",
    ),
    program(
        "queue of a writer's thread",
        "import m\nm.GO.clear()\nm.ROWS.put('client')\nm.TAKEN.wait()\nprint(call(m.f))",
        m="import queue, threading\nROWS = queue.Queue()\n"
        "GO, TAKEN = threading.Event(), threading.Event()\ndef write():\n    while ROWS.get():\n"
        "        TAKEN.set()\n        GO.wait()\n        ROWS.task_done()\n"
        "threading.Thread(target=write, daemon=True).start()\n"
        "def f():\n    GO.set()\n    ROWS.put('task')\n    return ROWS.join()",
    ),
    program(
        "settings of a task that imports",
        "import decimal, m, three\ndecimal.getcontext().prec = 10\nprint(call(m.f))",
        three="",
        m="import decimal\ndef f():\n    with decimal.localcontext(prec=3):\n"
        "        import three\n        return decimal.Decimal(1) / 3",
    ),
    *(
        program(
            f"{name} only after the import",
            f"import decimal, numpy, warnings, m\n{change}\ndef f():\n    try:\n"
            f"        return m.X, {made}\n    except (ArithmeticError, Warning) as error:\n"
            "        return m.X, type(error).__name__\nprint(call(f))",
            m=f"import decimal, numpy\nX = {made}",
        )
        for name, change, made in [
            ("float errors", "numpy.seterr(all='raise')", "numpy.exp(-1e4)"),
            ("strict warnings", "warnings.simplefilter('error')", "numpy.log2(0)"),
            ("traps", "decimal.getcontext().traps[decimal.Inexact] = 1", "decimal.Decimal(1) / 3"),
            ("few digits", "decimal.getcontext().prec = 3", "round(decimal.Decimal(100), 2)"),
        ]
    ),
    program(
        "strict warnings only after the import of a library",
        "import warnings\nimport sre_constants as old\n"
        "warnings.simplefilter('error')\nprint(call(lambda: (old.MAGIC, warnings.filters[0])))",
    ),
    program(
        "task that is the first to import all of a module's names",
        "import m\nm.SEEN.append(1)\ndef f():\n    import late\n    return late.price()\n"
        "print(call(f))",
        m="RATE, SEEN = 2, []",
        late="from m import *\ndef price(): return RATE",
    ),
    program(
        "many arrays that are large together",
        "import m\nm.LAYERS[0][0] = 9\nprint(call(m.f))",
        m="import numpy\nLAYERS = [numpy.full(4 << 20, at, 'u1') for at in range(66)]\n"
        "def f(): return sum(int(it[0]) for it in LAYERS)",
    ),
    *(
        program(
            f"busy thread that changes each {name}",
            "import m, threading\ndef churn():\n    for at in range(1 << 60):\n"
            f"        for it in m.ALL: {change}\n"
            "sys.setswitchinterval(1e-5)\nthreading.Thread(target=churn, daemon=True).start()\n"
            "print([call(m.f) for _ in range(3)])",
            m=f"from collections import deque\nALL = [{made} for _ in range(200)]\n"
            "def f(): return sum(len(it) > 0 for it in ALL)",
        )
        for name, made, change in [
            ("deque", "deque([0], 2)", "it.append(at)"),
            ("set", "{0}", "it ^= {1}"),
        ]
    ),
    *(
        program(
            f"table of {count} {name} that the client loads again",
            "import m\n'plain' in sys.argv or hopstep.init()\nhopstep.remote(m.f)\n"
            f"m.TABLE = m.load({count}, 'new')\nprint(call(m.f))",
            m=f"def load(count, tag): return {{at: {row} for at in range(count)}}\n"
            "TABLE = load(1000, 'old')\ndef f(): return TABLE",
        )
        for name, row in [("lists", "[at, tag]"), ("dicts", "{'id': at, 'tags': [tag]}")]
        for count in (50, 1000)
    ),
    program(
        "dict that is reached only through a library's object",
        "import m\nm.RATES['vat'] = 20\nprint(call(m.f))",
        m="import sqlite3, string\nRATES, APP = {'vat': 5}, string.Template('$vat')\n"
        "vars(APP).update(db=sqlite3.connect(''), table=RATES)\n"
        "def f(): return APP.substitute(APP.table)",
    ),
    program(
        "many random arrays that fit in the state",
        "import m\nprint(call(m.f) == m.f())",
        m="import numpy\nLAYERS = [numpy.random.rand(1 << 19) for _ in range(42)]\n"
        "def f(): return sum(it[0] for it in LAYERS)",
    ),
    program(
        "variables that an import sets",
        "import m\nos.environ['TARIFF'] = 'night'\nprint(call(m.f))",
        m="import os\nos.environ['TARIFF'] = 'day'\n"
        "os.environ['FLAGS'] = os.environ.get('FLAGS', '') + '-x'\n"
        "def f(): return os.environ['TARIFF'], os.environ['FLAGS']",
    ),
    program(
        "import before a change of folder",
        "os.chdir('/etc')\nimport m\nos.chdir('/usr')\nprint(call(m.f))",
        m="import os\nopen('passwd').close()\ndef f(): return os.getcwd()",
    ),
    program(
        "module that is handed on",
        "import c, m\nc.RATE = 9\nprint(call(m.f, 'rate'))",
        c="RATE = 1",
        m="import c\ndef look(module, name): return vars(module)[name.upper()]\n"
        "def f(name): return look(c, name)",
    ),
    program(
        "function that pydantic checks",
        "import m\nprint(call(m.f), call(lambda: m.price('4')))",
        m="import pydantic\n@pydantic.validate_call\ndef price(km: int): return 120 * km\n"
        "def f(): return price(3)",
    ),
    program(
        "model with a forward reference",
        LOOK,
        m="import pydantic\nfrom typing import Optional\n"
        "class Tree(pydantic.BaseModel):\n    leaf: Optional['Leaf'] = None\n"
        "class Leaf(pydantic.BaseModel):\n    tree: Optional[Tree] = None\n"
        "def f(): return Tree.model_json_schema()",
    ),
    program(
        "module that launches as it is imported",
        "import c\nc.RATE = 2\nimport m\nprint(call(m.f))",
        c="RATE = 1\ndef rate(): return RATE",
        m="import c, hopstep\nFIRST = hopstep.get(hopstep.remote(c.rate).remote())\n"
        "def f(): return FIRST",
    ),
    program(
        "cached set-up",
        "import m\nm.f()\nprint(call(m.f))",
        m="import functools, mimetypes\n@functools.cache\n"
        "def add(end): mimetypes.add_type('text/rate', end)\n"
        "def f(): return add('.rate'), mimetypes.guess_type('a.rate')",
    ),
    *(
        program(
            f"cached set-up that {name}",
            "import m\nm.f()\nm.ALL['mode'] = 'live'\nprint(call(m.f))",
            m="import functools, mimetypes, sqlite3\nRULES, ALL, it = [], {}, None\n"
            "DB = sqlite3.connect(':memory:')\ndef add(): RULES.append(1)\n"
            f"@functools.cache\ndef set_up(): {body}\n"
            f"def f(): return set_up(), RULES, ALL, {look}",
        )
        for name, body, look in [
            ("adds to a list", "add(); print(end='')", "0"),
            (
                "also adds to a library's list",
                "RULES.append(1); del RULES[1:]; mimetypes.knownfiles.append('a')",
                "mimetypes.knownfiles[-1]",
            ),
            ("gives a word", "ALL['mode'] = 'test'; mimetypes.init(); return 'ok'", "0"),
            ("sets defaults", "ALL.update(mode='test'); return True", "0"),
            (
                "makes a table",
                "DB.executescript('create table t (x); insert into t select 1')",
                "0",
            ),
            ("connects", "global it; it = sqlite3.connect(''); RULES.clear()", "it.total_changes"),
            (
                "also sets a library",
                "ALL['done'] = 1; mimetypes.add_type('text/rate', '.rate')",
                "mimetypes.guess_type('a.rate')",
            ),
        ]
    ),
    program(
        "cached predicate",
        "import m\nm.is_live(), m.has('RATE')\nprint(call(lambda: (m.is_live(), m.has('RATE'))))",
        m="import functools, os\n@functools.cache\ndef is_live(): return os.getenv('RATE') == '7'\n"
        "@functools.cache\ndef has(name): return name in os.environ",
    ),
    program(
        "function that pydantic checks, after a change",
        "import m\nm.RATE = 5\nprint(call(m.price, '4'))",
        m="import pydantic\nRATE = 1\n@pydantic.validate_call\n"
        "def price(km: int): return RATE * km",
    ),
    *(
        program(
            f"database in memory that {name} opens",
            "import m\nfor _ in range(2):\n    m.db().execute('insert into t values (2)')\n"
            "    print(call(m.f))",
            m="import functools, sqlite3\ndef new():\n    it = sqlite3.connect(':memory:')\n"
            "    it.create_function('one', 0, lambda: 1)\n    it.execute('create table t (x)')\n"
            f"    return it\n{opener}\n"
            "def f(): return db().execute('select sum(x), one() from t').fetchone()",
        )
        for name, opener in [
            (
                "a function",
                "_db = None\ndef db():\n    global _db\n    _db = _db or new()\n    return _db",
            ),
            ("a cached function", "@functools.cache\ndef db(): return new()"),
            (
                "a method",
                "class S:\n    def db(self):\n        if not hasattr(self, 'it'):\n"
                "            self.it = new()\n        return self.it\nONE = S()\n"
                "def db(): return ONE.db()",
            ),
        ]
    ),
    *(
        program(
            f"connection that is opened with {argument}",
            f"import m\nm.db({argument})\nprint(call(m.f))",
            m="import sqlite3\nPATH, _db = '', None\ndef db(path=PATH):\n    global _db\n"
            "    _db = _db or sqlite3.connect(path)\n    return _db\n"
            f"def f(): return db({in_task}).execute('select 1').fetchone()",
        )
        for argument, in_task in [("m.PATH", ""), ("str()", "''")]
    ),
    program(
        "variable that is set again after an import",
        "os.environ['TABLE'] = 'north'\nimport m\nos.environ['TABLE'] = 'south'\nprint(call(m.f))\n"
        "del os.environ['TABLE']\nprint(call(m.f))",
        m="import os, sqlite3\nDB = sqlite3.connect('')\n"
        "DB.execute(f'create table {os.environ[\"TABLE\"]} (x)')\n"
        "def f(): return DB.execute('select name from sqlite_master').fetchall(), "
        "os.getenv('TABLE')",
    ),
    program(
        "cached logger",
        "import m\nm.log().setLevel(5)\nprint(call(m.f))",
        m="import functools, logging\n@functools.cache\ndef log():\n"
        "    it = logging.getLogger('m')\n"
        "    it.addHandler(logging.FileHandler('/dev/null'))\n    it.setLevel(20)\n    return it\n"
        "def f(): return repr(log().handlers[-1]), log().level",
    ),
    program(
        "cached set-up that gives a name",
        "import m\nm.f()\nprint(call(m.f))",
        m="import csv, functools\n@functools.cache\ndef dialect():\n"
        "    csv.register_dialect('bars', delimiter='|')\n    return 'bars'\n"
        "def f(): return [*csv.reader(['a|b'], dialect())]",
    ),
    *(
        program(
            f"flag that is set after {name}",
            "import m\nm.f()\nprint(call(m.f))",
            m="import mimetypes, os, threading\nROWS, done = [], False\ndef f():\n    global done\n"
            f"    if not done:\n        {body}\n        done = True\n    return {look}",
        )
        for name, body, look in [
            (
                "a thread starts",
                "threading.Thread(target=threading.Event().wait, name='own', daemon=True).start()",
                "'own' in [it.name for it in threading.enumerate()]",
            ),
            (
                "a library is set up",
                "mimetypes.add_type('a/b', '.r')",
                "mimetypes.guess_type('a.r')",
            ),
            ("rows are added", "mimetypes.init(); ROWS.append(1)", "ROWS"),
        ]
    ),
    program(
        "database behind its cursor",
        "import m\nfor _ in range(2):\n    m.C.execute('insert into t values (4)')\n"
        "    print(call(m.f))",
        m="import sqlite3\nC = sqlite3.connect(':memory:').execute('create table t (x)')\n"
        "def f(): return C.execute('select sum(x) from t').fetchone()",
    ),
    program(
        "cached number of numpy's",
        "import m\nm.rate('north')\nm.RATE = 9\nprint(call(lambda: m.rate('north')))",
        m="import functools, numpy\nRATE = 1\n@functools.cache\n"
        "def rate(lane): return numpy.float64(RATE)",
    ),
    program(
        "address from the import",
        LOOK,
        m="import ctypes\nBUFFER = ctypes.create_string_buffer(8)\nAT = ctypes.addressof(BUFFER)\n"
        "def f(): return AT == ctypes.addressof(BUFFER)",
    ),
    program(
        "keys that are addresses",
        "import m\nm.ALL.append([])\nm.NAMES[id(m.ALL[1])] = 'two'\nprint(call(m.f))",
        m="ALL = [[]]\nNAMES, SEEN = {id(ALL[0]): 'one'}, {id(ALL[0])}\n"
        "def f(): return [(NAMES.get(id(it)), id(it) in SEEN) for it in ALL]",
    ),
    program(
        "addresses that serve as numbers",
        "import m\nprint(call(m.f, id(m.ONE)))",
        m="ONE, ALL = [5], {}\nALL[id(ONE)] = ONE\ndef f(number): return ALL[number]",
    ),
    program(
        "object that is let go of and collected",
        "import gc, m\ncall(lambda: m.ONE is None)\nm.ONE = None\ngc.collect()\nprint('after')\n"
        "print(call(lambda: m.ONE))",
        m="import os\nclass A:\n    def __del__(self):\n"
        "        if 'RATE' in os.environ:\n            print('ended')\nONE = A()",
    ),
    program(
        "setting that is set like such a flag",
        "import m\nm.ONE.debug()\nprint(call(m.f), call(m.f, True))",
        m="import logging\nclass Config:\n    is_loud = False\n    def debug(self):\n"
        "        if not self.is_loud:\n"
        "            logging.addLevelName(5, 'LOUD')\n            self.is_loud = True\n"
        "ONE = Config()\ndef f(more=False): return more and ONE.debug(), ONE.is_loud",
    ),
    program(
        "set-up with a flag that also sets defaults",
        "import m\nm.init(7)\nprint(call(m.f))",
        m="import mimetypes\nALL, done = {}, False\ndef init(rate=1):\n    global done\n"
        "    if not done:\n        mimetypes.init()\n        ALL['rate'] = rate\n"
        "        done = True\ndef f(): return init(), ALL",
    ),
    program(
        "cached set-up of a library's list",
        "import m\nm.f()\nprint(call(m.f))",
        m="import functools, urllib.parse\n@functools.cache\n"
        "def set_up(): urllib.parse.uses_netloc.append('s3')\n"
        "def f(): return set_up(), 's3' in urllib.parse.uses_netloc",
    ),
    program(
        "task that connects on first use",
        "import m\nm.price(1, 2)\nprint(call(lambda: [*map(m.f, [3])]), call(m.price, 2))",
        m="import sqlite3\n_db = None\ndef price(kg, rate=1, path=''):\n    global _db\n"
        "    _db = _db or sqlite3.connect(path)\n"
        "    return _db.execute('select ?', [kg * rate]).fetchone()\nf = price",
    ),
    program(
        "cached set-up of a getter's database",
        "import m\nm.f()\nprint(call(m.f))",
        m="import functools, sqlite3\n@functools.cache\n"
        "def db(): return sqlite3.connect(':memory:')\n@functools.cache\n"
        "def load(): db().execute('create table t as select 1 as x')\n"
        "def f(): return load(), db().execute('select x from t').fetchall()",
    ),
    program(
        "opener with a common name",
        "import m\nm.f(), {}.get('zone')\nprint(call(m.f))",
        m="import sqlite3\n_db = None\ndef get(path=''):\n    global _db\n"
        "    _db = _db or sqlite3.connect(path)\n    return _db\n"
        "def f(): return get().total_changes",
    ),
    *(
        program(
            f"addresses that are also kept as {name}",
            "import m\nm.link(['a'], ['b'])\nprint(call(m.f))",
            m="NODES, EDGES = {}, []\ndef link(a, b):\n    for it in a, b:\n"
            "        if id(it) not in NODES: NODES[id(it)] = it\n"
            f"    EDGES.append((id(a), id(b)))\ndef f(): return {read}",
        )
        for name, read in [
            ("edges", "[(NODES[a], NODES[b]) for a, b in EDGES]"),
            ("ends", "[it for key, it in NODES.items() if key == EDGES[0][1]]"),
        ]
    ),
    program(
        "keys that are addresses, and a parameter with their table's name",
        LOOK,
        m="ONE = []\nnames = {id(ONE): 'one'}\ndef join(names): return ' '.join(names)\n"
        "def f(): return names.get(id(ONE)) if names else None",
    ),
    program(
        "cached files",
        "import m\nm.read(270 << 20)\nprint(call(lambda: len(m.read(3))))",
        m="import functools\n@functools.cache\ndef read(size): return bytes(size)",
    ),
    program(
        "other variable in a class of settings",
        LOOK,
        m="import os, sqlite3\nclass C:\n    PATH, LEVEL = '', 0\n    OTHER = os.getenv('RATE')\n"
        "DB = sqlite3.connect(C.PATH)\ndef f(): return DB.execute('select 1').fetchall()",
    ),
    program(
        "patches that wrap the originals",
        "import builtins, functools, json, m\nsize, dumps = builtins.divmod, json.dumps\n"
        "builtins.divmod = lambda *it: size(*it)[::-1]\n"
        "json.dumps = functools.wraps(dumps)(lambda it: dumps(it, indent=1))\nprint(call(m.f))",
        m="import json\ndef f(): return json.dumps(divmod(7, 2))",
    ),
    program(
        "new seed beside a lazy table",
        "import m\nfor seed in range(6):\n    m.R.bit_generator.state = m.PCG64(seed).state\n"
        "    m.ALL = None\n    print(call(m.f))",
        m="from numpy.random import PCG64, default_rng\nR, ALL = default_rng(0), None\n"
        "def f():\n    global ALL\n"
        "    ALL = ALL or [R.random()]\n    return ALL",
    ),
    program(
        "file of a module that only the client imports",
        "import m, report\nm.c.RATE = 2\nreport.OUT.write('row')\nreport.OUT.flush()\n"
        "print(call(m.f), open(report.OUT.name).read())",
        c="RATE = 1\ndef path(): return __file__ + '.out'",
        report="import c\nOUT = open(c.path(), 'w')",
        m="import c\ndef main():\n    import report\ndef f(): return c.RATE",
    ),
    program(
        "counters",
        "import m\nfor km in range(5):\n    m.Order()\n    m.REQUEST.set(km)\n"
        "    print(call(m.f))\nm.Order.made = 0.5\nprint(call(m.f))\n"
        "m.Order.made = True\nprint(call(m.f))",
        m="import contextvars, itertools, random\nIDS, R = itertools.count(), random.Random(1)\n"
        "REQUEST = contextvars.ContextVar('request')\nclass Order:\n    made = 0\n"
        "    def __init__(self):\n        Order.made += 1\n        next(IDS), R.random()\n"
        "def f():\n    Order.made += 0\n"
        "    return Order.made, repr(IDS), R.getstate()[1][-1], REQUEST.get()",
    ),
]
# The rest give what plain calls give.
OTHERWISE = {
    **dict.fromkeys(
        ["cache with parameters", "lru_cache(typed=True) with parameters"],
        needs("share", "m.rate")._replace(printed="({'km': 9}, {'km': 9})\n"),
    ),
    "queue of a writer's thread": needs("share", "m.ROWS"),
    "module that is handed on": needs("share", "c.RATE"),
    "cached set-up that gives a word": needs("share", "m.ALL", "m.set_up"),
    "cached set-up that sets defaults": needs("share", "m.ALL", "m.set_up"),
    "cached set-up that also sets a library": Refused("the client has set m.ALL"),
    "cached predicate": needs("share", "m.is_live", "m.has"),
    "database in memory that a function opens": Refused("the client has set m._db"),
    "database in memory that a cached function opens": Refused("the client has set m.db"),
    "database in memory that a method opens": Refused("the client has set m.ONE.it"),
    "connection that is opened with str()": needs("per_worker", "m._db"),
    "cached number of numpy's": needs("share", "m.rate"),
    "setting that is set like such a flag": DIFFERS,
    "set-up with a flag that also sets defaults": needs("share", "m.ALL", "m.done"),
    "task that connects on first use": needs("per_worker", "m._db"),
    "counters": needs("share", "m.Order.made"),
}


@pytest.mark.parametrize(("script", "before", "modules"), PROGRAMS)
def test_tasks_follow_the_rule(check, request, script, before, modules):
    check(script, before, modules, outcome_of(request, OTHERWISE))


def test_a_counter_that_moves_needs_no_new_process(run):
    module = "import os\nclass Order:\n    made = 0\n    def __init__(self): Order.made += 1\n"
    module += "def f(order): return os.getpid()"
    script = "import m\nprint(len({call(m.f, m.Order()) for _ in range(40)}))"
    assert int(run(script, "", {"m": module})) < 20


@pytest.mark.parametrize(
    ("module", "wanted"),
    [
        ("ALL = {'db': os.environ.get('DB'), 'loud': False}", "{'db': 'prod', 'loud': True}"),
        ("ALL = {'db': os.environ.get('RATE')}\nlater = lambda: os.environ['DB']", "{'db': '7', "),
    ],
)
def test_env_vars_change_only_what_imports_make_of_them(run, module, wanted):
    script = "import m\nm.ALL['loud'] = True\nlook = hopstep.remote(lambda: m.ALL)\n"
    script += "print(hopstep.get(look.options(runtime_env={'env_vars': {'DB': 'prod'}}).remote()))"
    assert run(script, "", {"m": f"import os\n{module}"}).startswith(wanted)


ENDING = """
import time, m
{}
pid = hopstep.get(hopstep.remote(max_calls=1)(lambda: (m.f(), os.getpid())[1]).remote())
while os.path.exists(f"/proc/{{pid}}"):
    time.sleep(0.01)
print(m.look())
"""


@pytest.mark.parametrize("change", ["", "m.ONE = m.Scratch()"])
def test_a_worker_leaves_the_clients_folder(run, tmp_path, change):
    module = f"""import atexit, os, tempfile
new = lambda: tempfile.mkdtemp(dir={str(tmp_path)!r})
class Scratch:
    def __init__(self): self.path = new()
    def __del__(self, remove=os.rmdir): remove(self.path)
ONE, OTHER = Scratch(), new()
atexit.register(lambda: os.rmdir(OTHER))
def look(): return os.path.isdir(ONE.path), os.path.isdir(OTHER)
f = look"""
    assert run(ENDING.format(change), "", {"m": module}) == "(True, True)\n"


def test_a_worker_writes_only_its_tasks_rows_at_its_exit(run, tmp_path):
    module = f"""import atexit
PENDING, PATH = [], {str(tmp_path / "rows")!r}
@atexit.register
def flush():
    with open(PATH, "a") as file:
        file.writelines(PENDING)
def f(): PENDING.append("task")
def look(): return open(PATH).read()"""
    script = ENDING.format("m.PENDING.append('client'); hopstep.per_worker('m.flush')")
    assert run(script, "", {"m": module}) == "task\n"


def test_a_worker_saves_a_whole_table_where_the_client_would(run, tmp_path):
    module = """import atexit, json, os
PATH = os.path.abspath("table.json")
ROWS = json.load(open(PATH)) if os.path.exists(PATH) else []
atexit.register(lambda: json.dump(ROWS, open(PATH, "w")))
def f(): return ROWS.append("task"), PATH
def look(): return open(PATH).read()"""
    (tmp_path / "table.json").write_text('["old"]')
    script = ENDING.format(
        "m.ROWS.append('client'); hopstep.share('m.ROWS'); hopstep.per_worker('m.atexit')"
    )
    before = f"os.chdir({str(tmp_path)!r})"
    assert run(script, before, {"m": module}) == '["old", "client", "task"]\n'


def test_a_cached_helper_that_fills_needs_no_new_process(run):
    module = "import functools, os\n@functools.cache\ndef info(km): return {'km': km}\n"
    module += "def f(): return info and os.getpid()"
    script = "import m\nprint(len({call(m.f) for km in range(60) if m.info(km)}))"
    assert int(run(script, "", {"m": module})) < 30


def test_paths_in_a_large_program_do_not_slow_each_state(run):
    def seconds(start):
        modules = {
            f"m{at}": f"import m{max(at - 4, 0)} as a, m{max(at - 1, 0)} as b\n"
            f"class R:\n    path = '{start}v{at}'\n    def get(self): return a.R, b.R"
            for at in range(150)
        }
        script = "import time\nfor at in range(150):\n    m = __import__(f'm{at}')\n"
        script += "for m.RATE in 1, 2:\n    began = time.thread_time()\n"
        script += "    call(lambda: m.R and m.RATE)\nprint(time.thread_time() - began)"
        return float(run(script, "", modules))

    assert seconds("/") < 5 * seconds("")


def test_a_url_of_a_shipped_file_is_in_the_nodes_copy(run):
    module = "import os\nHERE = os.path.dirname(__file__)\nURL = f'sqlite:///{HERE}/rates.db'"
    script = "import m\nhopstep.init(runtime_env={'working_dir': m.HERE})\n"
    script += "print(call(lambda here=m.HERE: (m.HERE != here, m.HERE in m.URL)))"
    assert run(script, "", {"m": module}) == "(True, True)\n"


@pytest.mark.parametrize(
    ("made", "read"),
    [
        ("ALL = {'path': '', 'rate': getenv('RATE', '')}", "ALL['%s']"),
        ("ALL = dict(path='', rate=getenv('RATE', ''))", "ALL.get('%s')"),
        ("def load(): return {'path': '', 'rate': getenv('RATE', '')}\nALL = load()", "ALL['%s']"),
        ("import argparse\nALL = argparse.Namespace(path='', rate=getenv('RATE', ''))", "ALL.%s"),
        (
            "import dataclasses\n@dataclasses.dataclass(frozen=True)\nclass All:\n    path: str\n"
            "    rate: str\nALL = All(path='', rate=getenv('RATE', ''))",
            "ALL.%s",
        ),
        (
            "class All:\n    def __init__(self):\n        self.path = ''\n"
            "        self.rate = getenv('RATE', '')\nALL = All()",
            "ALL.%s",
        ),
    ],
)
def test_only_the_variable_that_a_connection_is_made_from_refuses_it(run, made, read):
    connect = "sqlite3.connect({}[:0])".format
    module = f"import sqlite3\nfrom b import ALL\nONE = {connect(read % 'path')}\n"
    module += f"OTHER = {connect(read % 'rate')}"
    module += f"\nWHOLE = {connect('str([ALL])')}"
    script = "import m\nprint(call(lambda: m.ONE.total_changes))\n"
    script += "for look in lambda: m.OTHER.total_changes, lambda: m.WHOLE.total_changes:\n"
    script += "    try:\n        call(look)\n    except RuntimeError as error:\n"
    script += "        print('variable RATE' in str(error))"
    modules = {"a": f"from os import getenv\n{made}", "b": "from a import ALL", "m": module}
    assert run(script, "", modules) == "0\nTrue\nTrue\n"


def test_a_temporary_directory_and_its_path_are_one_folder(run):
    module = """import atexit, pathlib, tempfile
TMP = tempfile.TemporaryDirectory()
FILE = pathlib.Path(TMP.name, "rows")
atexit.register(TMP.cleanup)
def f(): pathlib.Path(TMP.name, "rows").write_text(FILE.read_text() + " task")
def look(): return FILE.read_text()"""
    assert run(ENDING.format("m.FILE.write_text('client')"), "", {"m": module}) == "client task\n"


@pytest.mark.parametrize(
    ("module", "wanted"),
    [
        ("DB = getenv('DB')\nRATE = getenv('RATE')\ndef f(): return DB, RATE", "('prod', '7')"),
        (
            "ALL = {'db': getenv('DB'), 'rate': getenv('RATE')}\nf = lambda: [*ALL.values()]",
            "['prod', '7']",
        ),
        (
            "class C:\n    DB = getenv('DB')\n    RATE = getenv('RATE')\n"
            "f = lambda: (C.DB, C.RATE)",
            "('prod', '7')",
        ),
        ("URL = getenv('DB', '') + getenv('RATE', '')\ndef f(): return str(URL)", "and from RATE"),
        (
            "DB, ALL = getenv('DB'), {}\nRATE = getenv('RATE', '')\nURL = f'{DB}/{RATE}'\n"
            "def f(): return str(URL)",
            "and from RATE",
        ),
        (
            "def load(): return {'db': getenv('DB', ''), 'rate': getenv('RATE')}\nALL = load()\n"
            "TABLE, COST = 'orders_' + ALL['db'], 2\nRATE = ALL['rate']\n"
            "def f(): return TABLE, RATE, ALL['rate']",
            "('orders_prod', '7', '7')",
        ),
        (
            "def load(it): return {'db': getenv('DB', it), 'rate': getenv('RATE')}\n"
            "ALL = load('')\nTABLE = 'orders_' + ALL['db']\ndef f(): return str(TABLE)",
            "orders_prod",
        ),
        ("URL = 'at ' + (getenv('DB') or getenv('RATE'))\ndef f(): return str(URL)", "at prod"),
        ("URL = 'at ' + getenv('DB', getenv('RATE'))\ndef f(): return str(URL)", "at prod"),
    ],
)
def test_beside_env_vars_other_variables_are_still_the_clients(run, module, wanted):
    script = (
        "import m\nf = hopstep.remote(runtime_env={'env_vars': {'DB': 'prod'}})(lambda: m.f())\n"
    )
    script += "try:\n    print(hopstep.get(f.remote()))\nexcept RuntimeError as it:\n    print(it)"
    assert wanted in run(script, "", {"m": f"from os import getenv\n{module}"})


@pytest.mark.parametrize(
    "opened",
    [
        "open(PATH, 'w')",
        "pathlib.Path(PATH).open('w')",
        "logging.FileHandler(PATH, mode='w').stream",
    ],
)
def test_a_workers_import_does_not_empty_the_clients_file(run, opened):
    module = f"import logging, pathlib\nPATH = __file__ + '.out'\nOUT = {opened}\n"
    module += "def f(row='task'): print(row, file=OUT, flush=True)\nprint('head', file=OUT)\n"
    module += "def look(): return open(PATH).read().split()"
    script = ENDING.format("m.f('client')")
    assert run(script, "", {"m": module}) == "['head', 'client', 'task']\n"
