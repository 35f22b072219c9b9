"""A task finds files, folders and modules where the plain call would."""

import pytest

from known_issues.open_bugs import expect, known
from support import run_script

HEAD = """
import os, subprocess, sys, hopstep
sys.dont_write_bytecode = True
def init(**runtime_env): hopstep.init(runtime_env=runtime_env)
def call(function): return hopstep.get(hopstep.remote(function).options(node="n0").remote())
"""


@pytest.fixture
def run(shared_cluster, write_script):
    def run(script, files):
        for name, text in files.items():
            write_script(text, name)
        path = write_script(f"{HEAD}{script}\n", "main.py")
        return run_script(path, cluster=shared_cluster, cwd=path.parent).stdout.split()

    return run


SHOP = """
import pathlib
LEDGER = pathlib.Path(__file__).parent.parent / "ledger.csv"
RATES = pathlib.Path(__file__).with_name("rates.txt")
def add():
    with open(LEDGER, "a") as file: file.write("row")
def read(): return RATES.read_text()
def write(): RATES.write_text("trial")
"""
FILES = {"shop/__init__.py": SHOP, "shop/rates.txt": "real"}
SHIPS = "import shop\ninit(py_modules=[shop])\n"


def test_py_modules_keeps_the_rows_that_a_task_writes_beside_the_package(run):
    assert run(SHIPS + "call(shop.add)\nprint(shop.LEDGER.read_text())", FILES) == ["row"]


def test_a_client_does_not_find_what_another_wrote_in_py_modules(run):
    script = SHIPS + "print(call(shop.read))\ncall(shop.write)"
    assert run(script, FILES) + run(script, FILES) == ["real", "real"]


@pytest.mark.parametrize("more", ["", "os.mkdir('shop')"], ids=["removed", "made anew"])
def test_a_task_reads_shipped_data_once_its_folder_has_gone(run, more):
    script = f"{SHIPS}call(shop.read)\nos.rename('shop', 'old')\n{more}\nprint(call(shop.read))"
    assert run(script, FILES) == ["real"]


LATE = {"rates.py": "RATE = 1", "v2/rates.py": "RATE = 2", "v3/rates.py": "RATE = 3"}
LATE["m.py"] = "def f():\n    import rates\n    return rates.RATE"


@pytest.mark.parametrize("before", ["", "call(m.f)"], ids=["at first", "after a launch"])
@pytest.mark.parametrize(
    "change",
    [
        "os.replace('v2/rates.py', 'rates.py')",
        "open('rates.py', 'w').write('RATE = 2')",
        "subprocess.run(['cp', 'v2/rates.py', '.'])",
    ],
    ids=["moved", "written", "command"],
)
def test_a_late_import_gets_the_module_that_the_client_would(run, change, before):
    assert run(f"import m\ninit()\n{before}\n{change}\nprint(call(m.f), m.f())", LATE) == ["2"] * 2


@pytest.mark.parametrize(
    ("before", "rate"),
    [
        ("", "2"),
        ("call(lambda: 0)", "2"),
        ("call(m.f)", "1"),
        ("sys.path[:0] = ['v3']; call(m.f), sys.path.pop(0), sys.modules.pop('rates', 0)", "2"),
    ],
    ids=["at first", "after another task", "after its import", "in place of the old"],
)
def test_a_new_folder_on_the_path_counts_until_a_task_has_imported_the_module(run, before, rate):
    script = f"import m\ninit()\n{before}\nsys.path.insert(0, os.path.abspath('v2'))\n"
    assert run(script + "print(call(m.f))", LATE) == [rate]


@pytest.mark.parametrize("name", ["rates", "pack.rates"])
def test_a_late_import_finds_a_module_that_was_generated_after_init(run, name):
    files = {"pack/__init__.py": f"def f():\n    import {name}\n    return {name}.RATE"}
    script = f"import pack\ninit()\nopen('{name.replace('.', '/')}.py', 'w').write('RATE = 2')\n"
    assert run(script + "print(call(pack.f))", files) == ["2"]


@pytest.mark.parametrize(
    ("folder", "name", "rate"), [("v2", "rates", "2"), ("v2/..", "rates", "1")]
)
def test_a_late_import_follows_pythons_order(run, folder, name, rate):
    module = f"import sys\ndef f():\n    sys.path.insert(0, __file__[:-4] + {folder!r})\n"
    module += f"    import {name}\n    return {name}.RATE, {name}.__file__.count('..')"
    files = {"m.py": module, f"{name}.py": "RATE = 1", "v2/rates.py": "RATE = 2"}
    assert run("import m\nprint(*call(m.f), *m.f()[:1])", files) == [rate, "0", rate]


def test_a_late_import_prefers_the_programs_module_to_a_standard_one(run):
    files = {"m.py": "def f():\n    import wave\n    return wave.RATE", "wave.py": "RATE = 1"}
    assert run("import m\nprint(call(m.f))", files) == ["1"]


def test_a_reload_leaves_another_modules_class_its_old_base(run):
    base = "class Base:\n    def rate(self): return {}"
    module = "from base import Base\nclass Sea(Base): pass\n"
    module += "def f(): return Sea().rate(), issubclass(Sea, Base)"
    script = """
import base, importlib, m
os.replace("edited", "base.py")
for it in base, m:
    importlib.reload(it)
    print(*call(m.f))
"""
    files = {"base.py": base.format(1), "edited": base.format(22), "m.py": module}
    assert run(script, files) == ["1", "True", "22", "True"]


RATES = {"app/rates.txt": "default", "app/eu/rates.txt": "eu", "far/rates.txt": "far"}


@pytest.mark.parametrize(
    ("script", "found"),
    [
        ("init(working_dir='app')\nos.chdir('app/eu')", "eu"),
        ("init(working_dir='app')\nos.chdir('far')", "far"),
        ("os.chdir('app/eu')\ninit(working_dir='..')", "default"),
    ],
    ids=["inside", "outside", "before init"],
)
def test_a_change_of_folder_after_init_travels_beside_working_dir(run, script, found):
    assert run(script + "\nprint(call(lambda: open('rates.txt').read()))", RATES) == [found]


@known("a folder travels only if it differs from the first")
@pytest.mark.parametrize("before", ["", "call(read)", "os.chdir('/'), call(read)"])
def test_a_change_to_the_folder_that_the_script_began_in_travels(run, before):
    script = f"HOME, read = os.getcwd(), lambda: os.getcwd()\n{before}\nos.chdir(HOME)\n"
    expect(run(script + "print(call(read) == HOME)", {}), ["True"])
