"""Open bugs: code, files, seeds and errors that change on their way, with no error."""

import pytest
from open_bugs import expect, known

from support import run_script

HEAD = """
import os, sys, hopstep
PLAIN = "plain" in sys.argv

def init(**runtime_env):
    PLAIN or hopstep.init(runtime_env=runtime_env)

def call(function):
    task = hopstep.remote(function).options(node="n0")
    return function() if PLAIN else hopstep.get(task.remote())
"""


@pytest.fixture
def compare(shared_cluster, write_script):
    def compare(script, files, runs=1):
        said = []
        for mode in "plain", *["tasks"] * runs:
            for name, text in files.items():
                write_script(text, f"{mode}/{name}")
            path = write_script(f"{HEAD}{script}\n", f"{mode}/main.py")
            done = run_script(
                path, mode, cluster=shared_cluster, cwd=path.parent, check=mode == "plain"
            )
            assert not done.returncode or "StateError" in done.stderr
            said.append("StateError" if done.returncode else done.stdout)
        expect(said[-1], said[0], "StateError")

    return compare


@known("a seed of 128 bits that nothing holds is taken for the system's")
def test_a_generator_keeps_a_computed_seed(compare):
    script = """
import hashlib, numpy
rng = numpy.random.default_rng(int(hashlib.sha256(b"run-7").hexdigest()[:32], 16))
print(call(lambda: rng.integers(10**15)))
"""
    compare(script, {})


@known("a worker makes every class from the newest text")
def test_a_reload_leaves_another_modules_class_its_old_base(compare):
    base = "class Base:\n    def rate(self): return {}"
    module = "from base import Base\nclass Sea(Base): pass\ndef f(): return Sea().rate()"
    script = """
import base, importlib, m
os.replace("edited", "base.py")
importlib.reload(base)
print(call(m.f))
"""
    compare(script, {"base.py": base.format(1), "edited": base.format(22), "m.py": module})
