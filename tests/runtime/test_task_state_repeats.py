"""Programs whose client has run a set-up. Their printing and their files follow the rule."""

import shutil
import textwrap

import pytest
from state_scripts import Refused, after_import, judge, needs, outcome_of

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


def program(name, script, **modules):
    return pytest.param(script, modules, id=name)


PROGRAMS = [
    program(
        "cached loader doubles its rows",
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
        """
        import service
        service.start()
        print(call(service.start))
        """,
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
# The rest do what plain calls do.
OTHERWISE = {
    "scripts getter doubles its rows": needs("share", "__main__.settings"),
    "computed plugin reads an old table": needs("share", "plug.RATES"),
    "computed plugin misses a flag": needs("share", "billing.DRY"),
    "getter of a mapped file loses a change": needs("share", "model.get"),
    "changed object loses an attribute": Refused("leaves out its timeout"),
    "getter repeats its command": needs("share", "boot.settings"),
    "native object with a random key": Refused("signing.KEYED has other contents"),
}


@pytest.mark.parametrize(("script", "modules"), PROGRAMS)
def test_tasks_follow_the_rule(shared_cluster, tmp_path, request, script, modules):
    cluster, folder = shared_cluster, tmp_path / "program"

    def run(statement, *args):
        folder.mkdir()
        for name, source in modules.items():
            (folder / f"{name}.py").write_text(textwrap.dedent(source))
        path = folder / "main.py"
        path.write_text(after_import(HEAD, statement) + textwrap.dedent(script))
        done = run_script(path, *args, cluster=cluster, env={"AUTHOR": "ann"}, check=False)
        written = {file.name: file.read_text() for file in folder.glob("out.*")}
        shutil.rmtree(folder)
        return done, written

    judge(run, outcome_of(request, OTHERWISE))
