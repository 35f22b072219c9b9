"""A task finds files, folders and modules where the plain call would."""

import contextlib

import pytest

from known_issues.open_bugs import expect, known
from support import run_script
from support.untraceable import UnwatchedCluster

HEAD = """
import os, subprocess, sys, hopstep
sys.dont_write_bytecode = True
def init(**runtime_env): hopstep.init(runtime_env=runtime_env)
def call(function): return hopstep.get(hopstep.remote(function).options(node="n0").remote())
"""


@pytest.fixture
def run(shared_cluster, write_script):
    def run(script, files, cluster=shared_cluster):
        for name, text in files.items():
            write_script(text, name)
        path = write_script(f"{HEAD}{script}\n", "main.py")
        return run_script(path, cluster=cluster, cwd=path.parent).stdout.split()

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


@pytest.mark.parametrize("before", ["", "call(read)", "os.chdir('/'), call(read)"])
def test_a_change_to_the_folder_that_the_script_began_in_travels(run, before):
    script = f"HOME, read = os.getcwd(), lambda: os.getcwd()\n{before}\nos.chdir(HOME)\n"
    assert run(script + "print(call(read) == HOME)", {}) == ["True"]


TRIED = """
def tried(function):
    try: return call(function)
    except hopstep.exceptions.StateError: return "StateError"
"""
OWN_FOLDER = "import sys\ndef f():\n    sys.path.insert(0, __file__[:-4] + 'v2')\n"
OWN_FOLDER += "    import rates\n    return rates.RATE"


@pytest.mark.parametrize(("change", "said"), [("", "2"), ("os.rename('v2', 'far')", "StateError")])
def test_a_late_import_follows_the_tasks_own_folder_or_raises(run, change, said):
    files = {"m.py": OWN_FOLDER, "rates.py": "RATE = 1", "v2/rates.py": "RATE = 2"}
    assert run(f"{TRIED}import m\ninit()\n{change}\nprint(tried(m.f))", files) == [said]


@pytest.mark.parametrize(("files", "rate"), [({"rates.py": "RATE = 2"}, "2"), ({}, "1")])
def test_a_working_dir_does_not_hide_the_module_beside_the_script(run, files, rate):
    script = "init(working_dir='work')\ndef f():\n    import rates\n"
    script += "    return rates.RATE, open('rates.py').read()[-1]\nprint(*call(f))"
    assert run(script, files | {"work/rates.py": "RATE = 1"}) == [rate, "1"]


@pytest.mark.parametrize("start", ["", "init(py_modules=['rules'])"])
def test_a_packages_listing_has_a_module_with_a_hyphen(run, start):
    rules = "import importlib, pkgutil\ndef f():\n    [it] = pkgutil.iter_modules(__path__)\n"
    rules += "    return it.name, importlib.import_module(f'rules.{it.name}').FEE"
    files = {"rules/__init__.py": rules, "rules/fuel-fee.py": "FEE = 3"}
    assert run(f"import rules\n{start}\nprint(*call(rules.f))", files) == ["fuel-fee", "3"]


@pytest.mark.parametrize(
    ("folder", "is_used"), [("os.getcwd()", "True"), ("'/tmp/no one'", "False")]
)
def test_a_task_has_the_scripts_tempdir_if_its_node_has(run, folder, is_used):
    script = f"""import tempfile
def f():
    with tempfile.NamedTemporaryFile() as it: return os.path.dirname(it.name)
call(f)
tempfile.tempdir = {folder}
print(call(f) == tempfile.tempdir)"""
    assert run(script, {}) == [is_used]


BARRED = """
def f():
    try: import colorsys
    except ImportError: return "barred"
    return "there"
AT_IMPORT = f()
"""


@pytest.mark.parametrize(
    ("script", "said"),
    [
        ("import m\nprint(call(m.f)), bar(), print(call(m.f))", "there barred"),
        ("bar()\nimport m\nprint(call(m.f)), lift(), print(call(m.f))", "barred there"),
        ("import needs\nbar(), print(call(needs.f))", "there"),
    ],
)
def test_an_import_that_the_client_has_barred_fails_in_a_task(run, script, said):
    head = "def bar(): sys.modules['colorsys'] = None\ndef lift(): del sys.modules['colorsys']\n"
    needs = "import colorsys\ndef f(): return colorsys and 'there'"
    assert run(head + script, {"m.py": BARRED, "needs.py": needs}) == said.split()


@pytest.mark.parametrize(("rate", "said"), [(1, "1"), (22, "StateError")])
def test_a_reload_gives_no_class_with_a_metaclass_another_base(run, rate, said):
    base = "import pydantic\nclass Base(pydantic.BaseModel):\n    def rate(self): return {}"
    module = "from base import Base\nclass Sea(Base): pass\ndef f(): return Sea().rate()"
    script = f"""{TRIED}import base, importlib, m
os.replace("edited", "base.py"), importlib.reload(base), print(tried(m.f))
importlib.reload(m), print(tried(m.f))"""
    files = {"base.py": base.format(1), "edited": base.format(rate), "m.py": module}
    assert run(script, files) == [said, str(rate)]


def test_a_librarys_function_can_be_a_patch_of_a_built_in(run):
    script = "import builtins, m, pprint\nbuiltins.print = pprint.pp\ncall(m.f)"
    assert run(script, {"m.py": "def f(): print('row')"}) == ["'row'"]


@pytest.mark.parametrize("callback", ["lambda kind, _: print(kind)", "m.say"])
def test_a_task_has_numpys_callback_for_errors(run, callback):
    script = f"import m, numpy\nnumpy.seterrcall({callback}), numpy.seterr(all='call')\n"
    files = {"m.py": "def say(kind, _): print(kind)"}
    assert run(script + "call(lambda: numpy.exp(1e4))", files) == ["overflow"]


# Without its folder, the client is as on another machine.
FAR = "os.rename('shop', 'far'), print(tried({})), os.rename('far', 'shop')\n"
ORDERS = """
import sqlite3
db = sqlite3.connect(f"{{__file__}}.db", isolation_level=None)
db.executescript("pragma journal_mode={}; create table if not exists orders (n)")
db.execute("pragma wal_checkpoint(truncate)")
def orders(): return db.execute("select count(*) from orders").fetchone()[0]
"""


@pytest.mark.parametrize(("mode", "said"), [("delete", "1"), ("wal", "StateError")])
def test_a_database_in_the_nodes_copy_has_the_clients_rows_or_raises(run, mode, said):
    script = f"{TRIED}{SHIPS}shop.db.execute('insert into orders values (1)'), call(lambda: 0)\n"
    files = {"shop/__init__.py": ORDERS.format(mode)}
    assert run(script + FAR.format("shop.orders"), files) == [said]


@pytest.mark.parametrize(
    "edit", ["shop.RATES.write_text(it)", "os.system(f'echo {it} > new; mv new {shop.RATES}')"]
)
def test_an_edit_of_data_in_py_modules_reaches_the_nodes_copy_or_raises(run, edit):
    script = f"{TRIED}{SHIPS}for it in 'abbcd':\n    {edit}, call(lambda: 0)\n    "
    said = run(script + FAR.format("shop.read"), FILES)
    assert said == ["a", "b", "b", "c", "StateError"]


# A filter refuses this process `inotify_init1`.
NO_INOTIFY = """
import ctypes, struct
steps = (0x20, 0, 0, 0), (0x15, 0, 1, 294), (6, 0, 0, 0x5_0018), (6, 0, 0, 0x7FFF_0000)
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in steps))
libc, long = ctypes.CDLL(None), ctypes.c_long
libc.prctl(38, long(1), long(0), long(0), long(0))
libc.prctl(22, long(2), struct.pack("HP", len(steps), ctypes.addressof(code)))
assert libc.inotify_init1(0) < 0
"""
EDITS = "for it in {!r}:\n    shop.RATES.write_text(it), call(lambda: 0)\n    "
LINKS = "os.rename('shop/rates.txt', 'rates.txt'), os.symlink('../rates.txt', 'shop/rates.txt')\n"


@pytest.mark.parametrize("before", [NO_INOTIFY, LINKS], ids=["no inotify", "link"])
def test_an_edit_that_no_event_tells_of_reaches_the_nodes_copy(run, before):
    script = TRIED + before + SHIPS + EDITS.format("ab")
    assert run(script + FAR.format("shop.read"), FILES) == ["a", "b"]


def test_native_code_that_reads_an_outdated_copy_raises(run):
    shop = SHOP + "import ctypes\ndef native():\n    libc = ctypes.CDLL(None)\n"
    shop += "    return libc.close(libc.open(bytes(RATES), 0))"
    script = TRIED + SHIPS + EDITS.format("abcd")
    said = run(script + FAR.format("shop.native"), FILES | {"shop/__init__.py": shop})
    assert said == ["0", "0", "0", "StateError"]


@known("only fanotify sees what native code reads")
def test_native_code_reads_no_outdated_copy_where_fanotify_is_refused(run, tmp_path_factory):
    shop = SHOP + "import ctypes\ndef native():\n    libc = ctypes.CDLL(None)\n"
    shop += "    with open(libc.open(bytes(RATES), 0)) as file: return file.read()"
    script = TRIED + SHIPS + EDITS.format("abcd") + FAR.format("shop.native")
    with contextlib.closing(UnwatchedCluster(tmp_path_factory.mktemp("bare"), 1, 2)) as cluster:
        cluster.up()
        *first, last = run(script, FILES | {"shop/__init__.py": shop}, cluster)
    assert first == ["a", "b", "c"]
    expect(last, "d", "StateError")


def test_a_shipped_log_that_keeps_growing_fails_no_task_and_costs_few_workers(run):
    shop = "import logging, os\nlogging.basicConfig(filename=__file__ + '.log')\n"
    script = f"""{TRIED}{SHIPS}pids = [shop.logging.error('a') or call(shop.f) for _ in range(20)]
print(len({{*pids[5:]}}) < 10)
{FAR.format("lambda: shop.f() > 0")}"""
    assert run(script, {"shop/__init__.py": shop + "def f(): return os.getpid()"}) == ["True"] * 2
