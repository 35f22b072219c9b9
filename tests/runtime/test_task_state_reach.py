"""Tasks that come to a module's globals by an indirect way print what plain calls do."""

import pytest
from state_scripts import program, runner

run = pytest.fixture(runner)

RATE = "RATE = 1\ndef rate(): return RATE"
SAME = [
    program(
        "folders with no __init__.py",
        "import app.rules.fees, m\napp.rules.fees.RATE = 5\nprint(call(m.f))",
        m="import app.rules.fees\ndef f(): return app.rules.fees.rate()",
        **{"app/rules/fees": RATE},
    ),
    program(
        "import from such a folder in a task",
        "import app.fees\napp.fees.RATE = 5\n"
        "def f():\n    from app import fees\n    return fees.rate()\nprint(call(f))",
        **{"app/fees": RATE},
    ),
    *(
        program(
            f"module that {look} finds",
            "import importlib, m, operator, pkgutil\nfor m.RATE in 5, 6:\n"
            f"    print(call(lambda name: {look}, 'm'))",
            m=RATE,
        )
        for look in (
            "importlib.import_module(name).rate()",
            "getattr(__import__(name), 'rate'.upper())",
            "pkgutil.resolve_name('m:rate')()",
            "operator.attrgetter('rate'.upper())(m)",
        )
    ),
    *(
        program(
            f"{name} behind two computed names",
            f"import importlib, m\n{change}\n"
            "print(call(lambda *it: getattr(importlib.import_module(it[0]), it[1])(), 'm', 'f'))",
            m=module,
        )
        for name, change, module in [
            (
                "index and its rows",
                "m.f()",
                "AT, ROWS = {}, []\ndef f():\n    if 'a' not in AT:\n"
                "        AT['a'] = len(ROWS)\n        ROWS.append(1)\n    return ROWS[AT['a']]",
            ),
            (
                "flag and its rows",
                "m.f()",
                "ROWS, done = [], False\ndef f():\n    global done\n    if not done:\n"
                "        ROWS.append(1)\n        done = True\n    return ROWS",
            ),
        ]
    ),
    program(
        "library whose module has a class of its own",
        "import json, types\njson.__class__ = type('Lazy', (types.ModuleType,), {})\n"
        "print(call(lambda: json.dumps(1)))",
    ),
    program(
        "cached function that is imported by its name",
        "import m\nfrom m import price\nm.RATE = 5\nprint(call(lambda: price(2)))",
        m="import functools\nRATE = 1\n@functools.cache\ndef price(km): return km * RATE",
    ),
    program(
        "function that a library holds",
        "import m\nm.RATE, m.FEE = 5, 6\nprint(call(m.f))",
        m=f"import sqlite3\n{RATE}\nFEE, DB = 1, sqlite3.connect('')\n"
        "DB.create_function('rate', 0, rate)\n"
        "def more(): DB.create_function('fee', 0, lambda: FEE)\n"
        "more()\ndef f(): return DB.execute('select rate(), fee()').fetchone()",
    ),
    program(
        "accessor that pandas holds",
        "import m\nm.RATE = 5\nprint(call(m.f))",
        m="import pandas\nRATE = 1\n@pandas.api.extensions.register_series_accessor('cost')\n"
        "class Cost:\n    def __init__(self, _): self.rate = RATE\n"
        "def f(): return pandas.Series().cost.rate",
    ),
    program(
        "filter of a logger",
        "import logs, m\nlogs.RUN = 'second'\nprint(call(m.f))",
        logs="import logging\nRUN = 'first'\ndef add(record):\n    record.run = RUN\n"
        "    return True\n"
        "logging.getLogger('m').addFilter(add)",
        m="import logging, logs\ndef f():\n    record = logging.makeLogRecord({})\n"
        "    logging.getLogger('m').filter(record)\n    return record.run",
    ),
    program(
        "filter that gives a format its field",
        "import logging\nhandler = logging.StreamHandler(sys.stdout)\n"
        "handler.addFilter(lambda it: vars(it).update(run='first') or True)\n"
        "logging.basicConfig(level='INFO', handlers=[handler], format='%(run)s %(message)s')\n"
        "call(lambda: logging.info('priced'))",
    ),
]


@pytest.mark.parametrize(("script", "before", "modules"), SAME)
def test_tasks_give_what_plain_calls_give(run, script, before, modules):
    plain = run(script, before, modules, "plain")
    assert plain
    assert run(script, before, modules) == plain


def test_dispatch_by_name_costs_no_process_for_what_only_the_client_uses(run):
    script = "import importlib, m, report\n"
    script += "look = lambda name: getattr(importlib.import_module(name), 'f')()\n"
    script += "print(len({report.ROWS.append(1) or call(look, 'm') for _ in range(40)}))"
    modules = {"m": "import os\ndef f(): return os.getpid()", "report": "ROWS = []"}
    assert int(run(script, "", modules)) < 20


def test_dispatch_by_name_costs_no_process_for_rows_that_a_module_gathers(run):
    script = "import importlib, m, report\n"
    script += "look = lambda name: getattr(importlib.import_module(name), 'f')()\n"
    script += "print(len({report.add(1) or call(look, 'm') for _ in range(40)}))"
    report = "ROWS = []\ndef add(row): ROWS.append(row)"
    modules = {"m": "import os\ndef f(): return os.getpid()", "report": report}
    assert int(run(script, "", modules)) < 20


def test_dispatch_by_name_imports_no_other_module_in_a_worker(run):
    script = "import importlib, m, report\nm.RATE = 5\n"
    script += "print(call(lambda name: importlib.import_module(name).rate(), 'm'))"
    assert run(script, "", {"m": RATE, "report": "import m\nprint(m.rate())"}) == "1\n5\n"


def test_a_command_that_only_the_clients_parser_holds_costs_no_process(run):
    module = "import argparse, os\nDONE, P = [], argparse.ArgumentParser()\n"
    module += "def f(): return os.getpid()\n"
    module += "def main(): DONE.append(1)\nP.set_defaults(command=main)"
    script = "import m\nprint(len({m.main() or call(m.f) for _ in range(40)}))"
    assert int(run(script, "", {"m": module})) < 20


def test_a_log_filters_global_costs_no_process_if_no_task_logs(run):
    module = "import logging\nRUN = 0\ndef add(_): return RUN\nlogging.root.addFilter(add)"
    script = "import m\nprint(len({call(lambda: os.getpid()) for m.RUN in map(str, range(40))}))"
    assert int(run(script, "", {"m": module})) < 20
