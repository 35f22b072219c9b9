"""A task runs the code and settings that its client has."""

import json

import pytest

from support import run_script

HEAD = """
import hopstep

def plain():
    return {reads}

task = hopstep.remote(plain)

@hopstep.remote
def parent():
    return hopstep.get(task.options(node="n1").remote())
"""
CLIENT = """
import importlib, json, os, pathlib, sys
import hopstep

sys.dont_write_bytecode = True
home = pathlib.Path(__file__).parent / "home"
sys.path.insert(0, str(home))
{before}
import app

def compare():
    here = repr(app.plain())
    refs = [app.task.remote(), app.parent.remote()]
    job = hopstep.submit(app.task)
    return [here, *map(repr, hopstep.get(refs)), repr(job.result())]

{change}
first = compare()
{again}
print(json.dumps([first, compare()]))
"""


def case(name, module, reads, change="", again="", before="", **files):
    return pytest.param(module, reads, (before, change, again), files, id=name)


CASES = [
    case("a global", "RATE = 1", "RATE", "app.RATE = 2", "app.RATE = 3"),
    case("a global that is set back", "RATE = 1", "RATE", "app.RATE = 2", "app.RATE = 1"),
    case("an equal of another type", "RATE = 1", "RATE", "app.RATE = 1.0", "app.RATE = True"),
    case("a new global", "", "globals().get('RATE')", "app.RATE = 2", "del app.RATE"),
    case("a dict", "RATES = {'a': 1}", "RATES", "app.RATES['a'] = 2", "app.RATES['b'] = 3"),
    case("a nested list", "R = {'a': []}", "R", "app.R['a'].append(2)", "app.R['a'].append(3)"),
    case(
        "a setter",
        "RATE = 1\ndef configure(rate):\n    global RATE\n    RATE = rate",
        "RATE",
        "app.configure(2)",
        "app.configure(3)",
    ),
    case(
        "a class attribute",
        "class Settings:\n    rate = 1",
        "Settings.rate",
        "app.Settings.rate = 2",
        "app.Settings.rate = 3",
    ),
    case(
        "a pydantic object",
        "import pydantic\nclass S(pydantic.BaseModel):\n    rate: int = 1\nsettings = S()",
        "settings.rate",
        "app.settings.rate = 2",
        "app.settings.rate = 3",
    ),
    case(
        "an array",
        "import numpy\nRATES = numpy.zeros(3)",
        "RATES.tolist()",
        "app.RATES[0] = 2",
        "app.RATES[1] = 3",
    ),
    case(
        "a helper's global",
        "import helper",
        "helper.rate()",
        "app.helper.RATE = 2",
        "app.helper.RATE = 3",
        helper="RATE = 1\ndef rate():\n    return RATE",
    ),
    case(
        "a patched function",
        "def rate():\n    return 1",
        "rate()",
        "app.rate = lambda: 2",
        "app.rate = lambda: 3",
    ),
    case(
        "a registry that the script fills",
        "RULES = []",
        "[rule() for rule in RULES]",
        "app.RULES.append(lambda: 2)",
        "app.RULES.append(lambda: 3)",
    ),
    case(
        "beside a lock and a connection",
        "import sqlite3, threading\nL = threading.Lock()\nD = sqlite3.connect(':memory:')\nR = 1",
        "L.locked(), D.execute('select ?', [R]).fetchall()",
        "app.R = 2",
        "app.R = 3",
    ),
    case(
        "a global from the environment",
        "import os\nRATE = os.environ.get('TARIFF_RATE')",
        "RATE",
        before="os.environ['TARIFF_RATE'] = '2'",
    ),
    case("a global that the import draws", "import uuid\nRUN = uuid.uuid4().hex", "RUN"),
    case(
        "an edit that is not reloaded",
        "import helper",
        "helper.rate()",
        "(home / 'helper.py').write_text('def rate(): return 22')",
        "importlib.reload(app.helper)",
        helper="def rate(): return 1",
    ),
    case(
        "an import inside the task",
        "def rate():\n    import helper\n    return helper.RATE",
        "rate()",
        again="sys.modules['helper'].RATE = 3",
        helper="RATE = 1",
    ),
    case(
        "a sentinel keeps its identity",
        "MISSING = object()\nRATES = {'a': MISSING}\ndef get(x=MISSING):\n    return x is MISSING",
        "get(), RATES['a'] is MISSING, len(RATES)",
        "app.RATES['b'] = 2",
    ),
    case(
        "two names for one dict",
        "import helper\nfrom helper import RATES",
        "RATES is helper.RATES, RATES",
        "app.RATES['a'] = 2",
        "app.helper.RATES['a'] = 3",
        helper="RATES = {}",
    ),
    case(
        "an enum",
        "import enum\nclass Mode(enum.Enum):\n    DRY = 1\n    LIVE = 2\nMODE = Mode.LIVE",
        "MODE is Mode.DRY",
        "app.MODE = app.Mode.DRY",
        "app.MODE = app.Mode.LIVE",
    ),
]


@pytest.mark.parametrize(("module", "reads", "steps", "files"), CASES)
def test_a_task_gives_what_the_plain_call_gives(
    shared_cluster, write_script, module, reads, steps, files
):
    write_script(module + HEAD.format(reads=reads), "home/app.py")
    for name, source in files.items():
        write_script(source, f"home/{name}.py")
    before, change, again = steps
    client = write_script(CLIENT.format(before=before, change=change, again=again))
    for here, *there in json.loads(run_script(client, cluster=shared_cluster).stdout):
        assert there == [here] * 3
