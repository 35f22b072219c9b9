"""Open bugs: what a worker does again, or in the client's place, as it takes the client's state."""

import shutil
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


def program(name, reason, script, **modules):
    return pytest.param(script, modules, id=name, marks=known(reason))


PROGRAMS = [
    program(
        "flagged log setup empties the clients log",
        "the set-up runs again, and files are spared only in imports",
        """
        import logging, app
        app.ensure_logging()
        logging.info("booked order 7")
        print(call(app.price))
        """,
        app="""
        import logging, os
        _ready, PATH = False, os.path.dirname(__file__) + "/out.log"
        def ensure_logging():
            global _ready
            if _ready: return
            logging.basicConfig(level="INFO", filename=PATH, filemode="w", force=True)
            _ready = True
        def ensured(): ensure_logging(); return 1
        price = ensured
        """,
    ),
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
        "nested tasks draw the same numbers",
        "a new seed leaves out who launches",
        """
        import numpy as np
        def draw(rng): return int(rng.integers(1 << 60))
        def batch(rng):
            return [call(draw, rng) for _ in range(4)]
        rng = np.random.default_rng()
        print(len({it for _ in range(4) for it in call(batch, rng)}), "different numbers of 16")
        """,
    ),
    program(
        "flagged setup fails on the clients file",
        "a set-up of a library runs again in the worker",
        """
        import rates
        with open("r.json", "w") as file: file.write('{"north": 7}')
        rates.ensure()
        print(call(rates.price))
        """,
        rates="""
        import json, logging
        _ready, RATES = False, {}
        def fill(table, file): table.update(json.load(file))
        def ensure():
            global _ready
            if _ready: return
            logging.basicConfig(level=20)
            with open("r.json") as file: fill(RATES, file)
            _ready = True
        def price(): ensure(); return RATES
        """,
    ),
    program(
        "scripts getter needs the clients file",
        "a script's getter runs again in the worker",
        """
        import functools, json, os
        PATH = "settings.json"
        with open(PATH, "w") as file: file.write('{"rate": 7}')
        @functools.cache
        def settings():
            with open(PATH) as file: return json.load(file)
        def price(kg): return settings()["rate"] * kg
        settings()
        print(call(price, 2))
        """,
    ),
    program(
        "lazy thread is not started",
        "the flag travels, and the thread cannot",
        """
        import service
        service.ask(1)
        print(call(service.ask, 2))
        """,
        service="""
        import queue, threading
        class Service:
            def __init__(self): self.started, self.work = False, queue.Queue()
            def start(self):
                if not self.started:
                    thread = threading.Thread(target=self.loop, daemon=True)
                    self.thread = thread
                    thread.start()
                    self.started = True
            def loop(self):
                while True:
                    it, answer = self.work.get(); answer.put(it * 2)
            def ask(self, it):
                self.start(); answer = queue.Queue(); self.work.put((it, answer))
                return answer.get(timeout=3)
        SERVICE = Service()
        def ask(it): return SERVICE.ask(it)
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
