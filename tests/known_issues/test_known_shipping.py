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


@known("a path that is made from __file__ leads into the node's cache")
def test_py_modules_keeps_the_rows_that_a_task_writes_beside_the_package(compare):
    shop = """
import pathlib
LEDGER = pathlib.Path(__file__).parent.parent / "ledger.csv"
def add():
    with open(LEDGER, "a") as file: file.write("row")
"""
    script = "import shop\ninit(py_modules=[shop])\ncall(shop.add)\nprint(shop.LEDGER.read_text())"
    compare(script, {"shop/__init__.py": shop, "ledger.csv": ""})


@known("clients with equal code share one writable copy of it", always=False)
def test_a_client_does_not_find_what_another_wrote_in_py_modules(compare):
    shop = """
import pathlib
RATES = pathlib.Path(__file__).with_name("rates.txt")
def read(): return RATES.read_text()
def write(): RATES.write_text("trial")
"""
    script = "import shop\ninit(py_modules=[shop])\nprint(call(shop.read))\ncall(shop.write)"
    compare(script, {"shop/__init__.py": shop, "shop/rates.txt": "real"}, runs=2)


LATE = "def f():\n    import rates\n    return rates.RATE"


@known("a module that only a function imports is chosen and read once, at init")
@pytest.mark.parametrize(
    "change",
    ["sys.path.insert(0, os.path.abspath('v2'))", "os.replace('v2/rates.py', 'rates.py')"],
    ids=["path", "text"],
)
def test_a_late_import_gets_the_module_that_the_client_would(compare, change):
    files = {"m.py": LATE, "rates.py": "RATE = 1", "v2/rates.py": "RATE = 2"}
    compare(f"import m\ninit()\n{change}\nprint(call(m.f))", files)


@known("the client's folder does not travel beside working_dir")
def test_a_change_of_folder_travels_beside_working_dir(compare):
    script = "init(working_dir='.')\nos.chdir('eu')\nprint(call(lambda: open('rates.txt').read()))"
    compare(script, {"rates.txt": "default", "eu/rates.txt": "eu"})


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
