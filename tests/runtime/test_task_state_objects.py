"""Modules with objects that answer for others, whose tasks print what plain calls do."""

import pytest
from state_scripts import program, runner

run = pytest.fixture(runner)

SAME = [
    program(
        "dict that exec has had",
        "import m\nm.ALL['FEE'] = 4\nprint(call(m.f))",
        m="ALL = {}\nexec('RATE = 3', ALL)\ndef f(): return eval('abs(RATE - FEE)', ALL)",
    ),
    program(
        "dicts of modules",
        "import c, m\nfor c.RATE in 4, 5:\n    print(call(m.f, 'rate'))",
        c="RATE = 1",
        m="import c, json\nALL = [vars(c), vars(json)]\n"
        "def f(name): return ALL[0][name.upper()], ALL[1]['dumps'](1)",
    ),
    program(
        "dict that makes its keys",
        "import m\nm.ALL.db.host = 'live'\nprint(call(lambda: m.ALL['db']['host']), m.ALL)",
        m="class Tree(dict):\n"
        "    def __getattr__(self, name): return self.setdefault(name, Tree())\n"
        "    __setattr__ = dict.__setitem__\nALL = Tree()",
    ),
    program(
        "dict with dots",
        "import m\nm.ALL = m.Dots(north=m.Dots(rate=3))\nprint(call(lambda: m.ALL.north.rate))",
        m="class Dots(dict):\n    __getattr__ = dict.__getitem__\nALL = None",
    ),
    program(
        "proxy of the program's",
        "import m\nprint(call(lambda: m.ONE.rate), m.ASKED)",
        m="ASKED = []\nclass Proxy:\n    def __init__(self): self.rate = 3\n    @property\n"
        "    def __class__(self): return ASKED.append(1) or int\nONE = Proxy()",
    ),
    program(
        "proxy of a library's",
        "import m\nprint(call(lambda: m.ALL['one'] is m.ONE), m.ASKED)",
        m="import logging\nASKED = []\nclass Lazy:\n    __module__ = 'logging'\n"
        "    __class__ = property(lambda _: ASKED.append(1) or int)\n"
        "    def __reduce__(self): return ASKED.append(1) or (int, ())\n"
        "logging.Lazy, ONE = Lazy, Lazy()\nALL = {'one': ONE}",
    ),
    program(
        "modules with classes of their own",
        "import c, m\nc.RATE = 5\nprint(call(m.f))",
        c="import sys\nclass Own(type(sys)): pass\nsys.modules[__name__].__class__, RATE = Own, 1",
        m="import c\nfrom pygments import lexers\n"
        "def f(): return c.RATE, lexers.get_lexer_by_name('python').name",
    ),
    program(
        "settings that delegate",
        "import m\nm.ALL = m.Config({'rate': 3})\nprint(call(lambda: m.ALL.rate))",
        m="class Config:\n    def __init__(self, data): self._data = data\n"
        "    def __getattr__(self, name): return self._data[name]\nALL = None",
    ),
    program(
        "state of a FastAPI application",
        "import m\nm.app.state.rate = 4\nprint(call(lambda: m.app.state.rate))",
        m="import fastapi\napp = fastapi.FastAPI()",
    ),
]


@pytest.mark.parametrize(("script", "before", "modules"), SAME)
def test_tasks_give_what_plain_calls_give(run, script, before, modules):
    plain = run(script, before, modules, "plain")
    assert plain
    assert run(script, before, modules) == plain


def test_many_objects_of_a_library_cost_a_worker_no_more_each(run):
    def seconds(count):
        module = (
            f"import ipaddress\nALL = [[*map(ipaddress.ip_address, range({count}))] for _ in 'ab']"
        )
        return float(
            run(
                "import m, time\nprint(call(lambda: m.ALL and time.process_time()))",
                "",
                {"m": module},
            )
        )

    # A busy machine only adds time, and a slow small run must not excuse a large one.
    large, small = (min(seconds(count) for _ in range(3)) for count in (10_000, 1000))
    assert large < 20 * small


COUNTED = """
import ipaddress, sys
ALL = [[*map(ipaddress.ip_address, range({}))] for _ in 'ab']
def count(frame, event, _):
    sys.lines += 1
    return count
if sys.orig_argv[-1] != 'client':
    sys.lines = 0
    sys.settrace(count)
"""


def test_many_objects_of_a_library_cost_a_worker_no_more_lines_each(run):
    """From the module's last line to the task's first. Load changes no count, so one run tells."""
    script = "import m\nprint(call(lambda: m.ALL and (sys.settrace(None) or sys.lines)))"
    few, more, most = (
        int(run(script, "", {"m": COUNTED.format(count)}, "client")) for count in (200, 400, 1400)
    )
    assert 0 < (most - more) / 1000 < 1.2 * (more - few) / 200
