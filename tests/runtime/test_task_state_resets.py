"""Clearing a container in the client also clears what earlier tasks have put in theirs."""

import pytest
from state_scripts import HEAD, runner

from support import run_script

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


def test_a_clear_in_the_decorator_of_a_function_that_tasks_call_too_costs_no_process(run):
    module = "import os, tenacity\n@tenacity.retry\ndef f(): return os.getpid()"
    script = "import m\nprint(len({m.f() and call(lambda: m.f()) for _ in range(40)}))"
    assert int(run(script, "", {"m": module})) < 20


def test_the_clients_own_clear_of_a_decorators_cache_counts(run, tmp_path):
    module = f"import cachetools, pathlib\nFILE = pathlib.Path({str(tmp_path / 'rate')!r})\n"
    module += "@cachetools.cached({})\ndef rate(): return FILE.read_text()"
    script = "import m\nfor it in 'abcd':\n    m.FILE.write_text(it)\n    m.rate.cache_clear()\n"
    script += "    print(call(lambda: m.rate()), end='')"
    assert run(script, "", {"m": module}) == "abcd"


def test_each_state_that_keeps_costing_processes_is_named_once(shared_cluster, write_script):
    module = """
import os
RATE, LIMITS, SEEN, _table = 0, {}, [], None
class Settings: level = 0
def table(refresh=False):
    global _table
    if refresh or _table is None: _table = [1]
    return _table
def f(): return SEEN.append(RATE + len(LIMITS) + Settings.level + table()[0])
"""
    script = """
import m
for m.RATE in range(12): call(m.f)
print("few", file=sys.stderr)
for m.RATE in range(16): call(m.f)
for n in range(7): m.LIMITS[n] = call(m.f)
for n in range(7): m.SEEN.clear(), call(m.f)
for m.Settings.level in range(7): call(m.f)
for n in range(7): m.table(refresh=True), call(m.f)
for os.environ["TURN"] in "abcdefg": call(m.f)
"""
    write_script(module, "m.py")
    done = run_script(write_script(HEAD.format(before="") + script), cluster=shared_cluster)
    first, *notices = done.stderr.splitlines()
    named = [it.partition("keeps changing ")[2].split()[0].rstrip(".") for it in notices]
    assert first == "few"
    assert named == ["m.RATE", "m.LIMITS", "m.SEEN", "m.Settings.level", "m._table", "an"]
    assert "environment variable" in notices[-1]


def test_a_class_clears_its_own_container(run):
    module = "class Seen:\n    rows = []\n    def clear(self): self.rows.clear()\n"
    module += "ONE = Seen()\ndef f(): return ONE.rows.append(1) or len(ONE.rows)"
    script = "import m\nprint([m.ONE.clear() or call(m.f) for _ in range(6)])"
    assert run(script, "", {"m": module}) == f"{[1] * 6}\n"
