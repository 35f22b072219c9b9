"""Open bugs: a task misses how far the client has come, or what it has since changed."""

import pytest
from open_bugs import expect, known

from support import run_script

HEAD = """
import hopstep, m
def call(f, *args):
    try: return hopstep.get(hopstep.remote(f).remote(*args))
    except hopstep.exceptions.StateError: print("StateError"), exit()
hopstep.init(num_cpus=1)
"""


@pytest.fixture
def run(write_script):
    def run(module, script):
        write_script(module, "m.py")
        return run_script(write_script(HEAD + script)).stdout.splitlines()[-1]

    return run


@known("a file's position is the worker's own, so a new worker hides this", always=False)
def test_a_task_that_seeks_from_its_position_leaves_the_clients_rows(run):
    module = """
        PATH = __file__ + ".rows"
        open(PATH, "a").close()
        file = open(PATH, "r+b", buffering=0)
        file.seek(0, 2)
        def add(row):
            file.seek(max(0, file.tell() - 1))
            file.write(row + b".")
    """
    script = """
call(m.add, b"1")
m.file.seek(0, 2), m.add(b"2")
call(m.add, b"3")
print(open(m.PATH).read())
"""
    expect(run(module, script), "123.", "StateError")


@known("each worker counts from where the client stands")
def test_no_two_workers_take_one_number_from_a_count(run):
    module = "import itertools\nIDS = itertools.count(1)\ndef take(): return next(IDS)"
    script = """
m.take()
take = hopstep.remote(max_calls=1)(m.take)
print(len({hopstep.get(take.remote()) for _ in range(2)}))
"""
    expect(run(module, script), "2")


@known("only modules travel, and not a bar on one")
def test_an_import_that_the_client_has_barred_fails_in_a_task(run):
    module = """
        def f():
            try: import colorsys
            except ImportError: return "barred"
    """
    script = "import sys\nsys.modules['colorsys'] = None\nprint(call(m.f))"
    expect(run(module, script), "barred", "StateError")
