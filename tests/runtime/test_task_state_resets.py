"""Clearing a container in the client also clears what earlier tasks have put in theirs."""

import pytest
from state_scripts import runner

run = pytest.fixture(runner)


@pytest.mark.parametrize(
    ("made", "added"),
    [
        ("[]", "append(1)"),
        ("{}", "setdefault(len(SEEN))"),
        ("set()", "add(len(SEEN))"),
        ("deque()", "append(1)"),
        ("OrderedDict()", "setdefault(len(SEEN))"),
        ("Counter()", "update([len(SEEN)])"),
    ],
)
def test_an_empty_container_is_cleared(run, made, added):
    module = f"from collections import *\nSEEN = {made}\n"
    module += f"def f():\n    SEEN.{added}\n    return len(SEEN)"
    script = "import m\nprint([(m.SEEN.clear(), call(m.f))[1] for _ in range(6)])"
    assert run(script, "", {"m": module}) == f"{[1] * 6}\n"


@pytest.mark.parametrize("argument", ["", "0"])
def test_a_cache_that_only_tasks_have_filled_is_cleared(run, tmp_path, argument):
    module = f"import functools, pathlib\nFILE = pathlib.Path({str(tmp_path / 'rate')!r})\n"
    module += f"@functools.cache\ndef rate({argument and '_'}): return FILE.read_text()"
    script = "import m\nfor it in 'abcdef':\n    m.FILE.write_text(it)\n    m.rate.cache_clear()\n"
    script += f"    print(call(lambda: m.rate({argument})), end='')"
    assert run(script, "", {"m": module}) == "abcdef"


def test_a_writers_thread_that_clears_its_buffer_costs_no_process(run):
    module = "import os\nROWS = []\ndef f(): return ROWS or os.getpid()"
    script = """
import m
from concurrent.futures import ThreadPoolExecutor
writer = ThreadPoolExecutor(1)
print(len({writer.submit(lambda: m.ROWS.clear()).result() or call(m.f) for _ in range(40)}))
"""
    assert int(run(script, "", {"m": module})) < 20


def test_a_clear_that_tasks_make_too_costs_no_process(run):
    module = "import os\nERRORS = []\ndef f(): return ERRORS.clear() or os.getpid()"
    script = "import m\nprint(len({m.f() and call(m.f) for _ in range(40)}))"
    assert int(run(script, "", {"m": module})) < 20


def test_a_class_clears_its_own_container(run):
    module = "class Seen:\n    rows = []\n    def clear(self): self.rows.clear()\n"
    module += "ONE = Seen()\ndef f(): return ONE.rows.append(1) or len(ONE.rows)"
    script = "import m\nprint([m.ONE.clear() or call(m.f) for _ in range(6)])"
    assert run(script, "", {"m": module}) == f"{[1] * 6}\n"
