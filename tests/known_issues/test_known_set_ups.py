"""Open bugs: what a worker does again, or in the client's place, as it takes the client's state."""

import shutil
import sys
import textwrap

import pytest
from open_bugs import expect, known

from support import run_script

HEAD = """
import os, sys
sys.dont_write_bytecode = True
os.chdir(os.path.dirname(__file__))
import hopstep
PLAIN = "plain" in sys.argv

def call(function, *args):
    return function(*args) if PLAIN else hopstep.get(hopstep.remote(function).remote(*args))
"""


def program(name, reason, script, always=True, **modules):
    return pytest.param(script, modules, id=name, marks=known(reason, always=always))


PROGRAMS = [
    program(
        "cached loader doubles its rows",
        "a change to a local passes for a library's set-up",
        """
        import rules
        rules.load()
        print(call(rules.total))
        """,
        rules="""
        import functools
        RULES = []
        @functools.cache
        def load():
            for zone in "north", "south":
                rule = {"zone": zone, "fee": 5}
                rule['fee'] = 7
                RULES.append(rule)
        def total(): load(); return sum(it["fee"] for it in RULES)
        """,
    ),
    program(
        "scripts getter doubles its rows",
        "it runs again, as it may set a library up",
        """
        import functools
        ROWS = []
        @functools.cache
        def settings():
            ROWS.append(1)
            return {}
        settings()
        print(call(lambda: (settings(), ROWS)))
        """,
    ),
    program(
        "computed plugin reads an old table",
        "a computed name reaches only constants",
        """
        import importlib, plug
        plug.RATES["north"] = 7
        def by_name(module, name): return getattr(importlib.import_module(module), name)(2)
        print(call(by_name, "plug", "price"))
        """,
        plug="""
        RATES = {"north": 1}
        def price(kg): return RATES["north"] * kg
        """,
    ),
    program(
        "computed plugin misses a flag",
        "the flag may stand for rows that stay at home",
        """
        import importlib, billing
        billing.go_dry()
        def by_name(module, name): return getattr(importlib.import_module(module), name)()
        print(call(by_name, "billing", "is_dry"))
        """,
        billing="""
        DRY, HISTORY = False, []
        def go_dry():
            global DRY
            if not DRY:
                DRY = True
                HISTORY.append("dry")
        def is_dry(): return DRY
        """,
    ),
    program(
        "cached download is missing",
        "the path travels, and the file does not",
        """
        import data
        data.rate()
        print(call(data.rate))
        """,
        data="""
        import functools, os
        @functools.cache
        def fetch():
            # Like a file on the client's machine, it is there only for who has made it.
            return f"/proc/self/fd/{os.dup2(os.open(__file__, os.O_RDONLY), 700)}"
        def rate(): return open(fetch()).read(7)
        """,
    ),
    program(
        "flagged log lacks tasks records",
        "the flag travels, and the handler does not",
        """
        import audit
        audit.charge(0)
        call(audit.charge, 1)
        """,
        audit="""
        import logging, os
        LOG, _ready = logging.getLogger("audit"), False
        def charge(order):
            global _ready
            if not _ready:
                LOG.addHandler(logging.FileHandler(os.path.dirname(__file__) + "/out.log"))
                _ready = True
            LOG.warning("charged %s", order)
        """,
    ),
    program(
        "flagged setup that writes is skipped",
        "a second run might empty the client's file",
        """
        import boot
        boot.kind()
        print(call(boot.kind))
        """,
        boot="""
        import mimetypes, os
        _ready = False
        def kind():
            global _ready
            if not _ready:
                with open(os.devnull, "w"): mimetypes.add_type("text/x-lane", ".lane")
                _ready = True
            return mimetypes.guess_type("a.lane")
        """,
    ),
    program(
        "getter of a mapped file loses a change",
        "the worker makes all of such a value itself",
        """
        import model, numpy
        numpy.save("w.npy", numpy.ones(1))
        model.get()["scale"] = 100
        print(call(model.scale))
        """,
        model="""
        import functools, numpy, os
        @functools.cache
        def get(): return {"w": numpy.load(os.path.dirname(__file__) + "/w.npy", "r"), "scale": 1}
        def scale(): return get()["scale"]
        """,
    ),
    program(
        "cached method doubles its rows",
        "a change to its own object is not seen",
        """
        import rules
        rules.ALL.load()
        print(call(rules.total))
        """,
        rules="""
        import functools
        class Rules:
            def __init__(self): self.fees = []
            @functools.cache
            def load(self): self.fees.append(7)
        ALL = Rules()
        def total(): ALL.load(); return sum(ALL.fees)
        """,
    ),
    program(
        "cached loader needs the clients file",
        "a call on a local may set a library up",
        """
        import rates
        with open("r.json", "w") as file: file.write('{"north": 7}')
        rates.load()
        print(call(rates.price))
        """,
        rates="""
        import functools, json
        RATES = {}
        @functools.cache
        def load():
            file = open("r.json")
            RATES.update(json.load(file))
            file.close()
        def price(): load(); return RATES
        """,
    ),
    program(
        "getters library is not set up",
        "a getter that gives a value runs again only if its set-up is plain",
        """
        import rules
        rules.settings()
        print(call(rules.is_quiet))
        """,
        rules="""
        import functools, warnings
        @functools.cache
        def settings():
            warnings.filterwarnings("ignore", "late")
            return {"rate": 7}
        def is_quiet(): return settings(), "late" in str(warnings.filters)
        """,
    ),
    program(
        "changed object loses an attribute",
        "a changed object gives way to a copy, which has only what its pickle has",
        """
        import api
        api.SESSION.auth = "ann"
        print(call(api.look))
        """,
        api="""
        import asyncio
        # A library's class, as requests.Session is.
        exec("class Session:\\n def __getstate__(self): return dict(auth=self.auth)", vars(asyncio))
        SESSION = asyncio.Session()
        SESSION.auth, SESSION.timeout = None, 5
        def look(): return SESSION.auth, getattr(SESSION, "timeout", None)
        """,
    ),
    program(
        "closed flag has no connection",
        "the flag travels, and the connection cannot",
        """
        import db
        db.count()
        print(call(db.count))
        """,
        db="""
        import sqlite3
        class Db:
            def __init__(self): self.it, self.closed = None, True
            def open(self): self.it, self.closed = sqlite3.connect(""), False
        DB = Db()
        def count():
            if DB.closed: DB.open()
            return DB.it.total_changes
        """,
    ),
    program(
        "getters native library is not set up",
        "a native function does not count as a set-up",
        """
        import feed
        feed.settings()
        print(call(feed.read))
        """,
        feed="""
        import csv, functools
        @functools.cache
        def settings():
            csv.register_dialect("bars", delimiter="|")
            return {"dialect": "bars"}
        def read(): return [*csv.reader(["a|b"], settings()["dialect"])]
        """,
    ),
    program(
        "getters thread is not started",
        "a path's join passes for the thread's",
        """
        import service
        service.work()
        print(call(service.is_served))
        """,
        service="""
        import functools, os, threading
        @functools.cache
        def work():
            threading.Thread(target=threading.Event().wait, name="server", daemon=True).start()
            return [os.path.join("a", "b")]
        def is_served(): return work(), "server" in str(threading.enumerate())
        """,
    ),
    program(
        "getter repeats its command",
        "it runs again, as it sets a library up",
        """
        import boot
        boot.settings()
        call(lambda: boot.settings())
        """,
        boot="""
        import functools, mimetypes, os
        @functools.cache
        def settings():
            mimetypes.init()
            os.system(f"echo started >> {os.path.dirname(__file__)}/out.log")
            return {"rate": 7}
        """,
    ),
    program(
        "getters value fails to load",
        "it travels if it can be pickled, and the worker has nothing to fall back on",
        """
        import fonts
        fonts.default()
        print(call(fonts.size))
        """,
        fonts="""
        import functools, io
        class Font:
            def __init__(self, file): self.file, self.size = file, ord(file.read(1))
            def __getstate__(self): return [self.file]
            def __setstate__(self, state): self.__init__(*state)
        @functools.cache
        def default(): return Font(io.BytesIO(b"a"))
        def size(): return default().size
        """,
    ),
    program(
        "thread that is its own flag",
        "a copy of the thread travels, and never runs",
        """
        import service
        service.start()
        print(call(service.start))
        """,
        always=sys.version_info < (3, 13),
        service="""
        import threading
        _thread = None
        def start():
            global _thread
            if _thread is None:
                _thread = threading.Thread(target=threading.Event().wait, daemon=True)
                _thread.start()
            return _thread in threading.enumerate()
        """,
    ),
    program(
        "native object with a random key",
        "what cannot be pickled is the worker's own",
        """
        import signing
        print(call(signing.digest) == signing.digest())
        """,
        signing="""
        import hashlib, os
        KEYED = hashlib.blake2b(key=os.urandom(16))
        def digest(): return KEYED.hexdigest()
        """,
    ),
]


@pytest.mark.parametrize(("script", "modules"), PROGRAMS)
def test_tasks_print_and_write_what_plain_calls_do(make_cluster, tmp_path, script, modules):
    cluster, folder = make_cluster(1, 1, connect=False), tmp_path / "program"

    def run(*args):
        folder.mkdir()
        for name, source in modules.items():
            (folder / f"{name}.py").write_text(textwrap.dedent(source))
        path = folder / "main.py"
        path.write_text(HEAD + textwrap.dedent(script))
        done = run_script(path, *args, cluster=cluster, env={"AUTHOR": "ann"}, check=False)
        written = {file.name: file.read_text() for file in folder.glob("out.*")}
        shutil.rmtree(folder)
        return done.returncode, done.stdout, written

    plain = run("plain")
    assert plain[0] == 0
    expect(run(), plain)


OF_LIBRARIES = {
    "mpmath": "from mpmath import mp\nprint(call(lambda: int(mp.sqrt(4))))",
    "marshmallow": "import marshmallow as m\nclass S(m.Schema):\n    a = m.fields.Int()\n"
    "ONE = S()\nprint(call(lambda: len(ONE.dump({})) + 2))",
    "cachetools": "import cachetools\n@cachetools.cached(cachetools.TTLCache(9, 600))\n"
    "def two(): return 2\nprint(call(lambda: two()))",
}


@pytest.mark.parametrize("library", OF_LIBRARIES)
def test_a_scripts_task_can_use_a_librarys_object(make_cluster, write_script, request, library):
    pytest.importorskip(library)
    request.applymarker(known("its own pickle does not work in a task"))
    script = write_script(HEAD + OF_LIBRARIES[library])
    assert run_script(script, "plain").stdout == "2\n"
    done = run_script(script, cluster=make_cluster(1, 1, connect=False), check=False)
    expect(done.stdout, "2\n")
