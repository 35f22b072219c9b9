"""Which of a client's files travel, and what tasks can do with them where its folder is missing."""

import textwrap

import pytest

from support import run_script

# The nodes share this host, so the script moves its folder away once `init` has read it.
START = """
import importlib, os, sys, hopstep
sys.dont_write_bytecode = True
{imports}
hopstep.init(runtime_env={runtime_env})
home = os.path.dirname(__file__)
os.rename(home, home + " moved")

def show(function, *args):
    try:
        print(hopstep.get(hopstep.remote(max_retries=0)(function).remote(*args)))
    except Exception as error:
        print(f"{{type(error.cause).__name__}}: {{error.cause}}")
"""


@pytest.fixture
def run(shared_cluster, write_script):
    def run(source, files, imports="", runtime_env=None, cluster=shared_cluster):
        for name, text in files.items():
            write_script(text, f"home/{name}")
        start = START.format(imports=imports, runtime_env=runtime_env)
        script = write_script(start + textwrap.dedent(source), "home/script.py")
        return run_script(script, cluster=cluster, cwd=script.parent).stdout.splitlines()

    return run


def test_a_package_lists_its_modules_and_reads_its_resources(run):
    rules = """
        import glob, importlib, importlib.resources, os, pkgutil
        def walk():
            return [found.name for found in pkgutil.walk_packages(__path__, "rules.")]
        def beside():
            return sorted(glob.glob("*.py", root_dir=os.path.dirname(__file__)))
        def read(name="data/rates.csv"):
            return (importlib.resources.files("rules") / name).read_text()
        def listed():
            folder = importlib.resources.files("rules") / "data"
            return sorted(file.name for file in folder.iterdir() if file.is_file())
        def get():
            return pkgutil.get_data("rules", "data/rates.csv")
    """
    files = {
        "rules/__init__.py": rules,
        "rules/fuel.py": "",
        "rules/tolls/__init__.py": "",
        "rules/tolls/bridge.py": "",
        "rules/data/rates.csv": "5,7",
        "rules/data/private.txt": "secret",
    }
    source = """
        for function in (rules.walk, rules.beside, rules.read, rules.get, rules.listed):
            show(function)
        show(rules.read, "data/private.txt")
    """
    *found, refusal = run(source, files, "import rules")
    assert found == [
        "['rules.fuel', 'rules.tolls', 'rules.tolls.bridge']",
        "['__init__.py', 'fuel.py']",
        "5,7",
        "b'5,7'",
        "['private.txt', 'rates.csv']",
    ]
    assert "stayed with the client" in refusal and "py_modules" in refusal


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver", "joblib"])
def test_a_pool_in_a_task_runs_shipped_functions(run, method):
    source = f"""
        def cube(x):
            return x * crunch.square(x)

        def pool(method={method!r}):
            calls = [(crunch.square, 3), (cube, 2)]
            if method == "joblib":
                import joblib
                return joblib.Parallel(2)(joblib.delayed(function)(x) for function, x in calls)
            import concurrent.futures, multiprocessing
            context = multiprocessing.get_context(method)
            with concurrent.futures.ProcessPoolExecutor(1, mp_context=context) as pool:
                return [pool.submit(*call).result() for call in calls]

        show(pool)
    """
    assert run(source, {"crunch.py": "def square(x): return x * x"}, "import crunch") == ["[9, 8]"]


def test_a_module_that_nothing_names_stays_at_home(run):
    (error,) = run("show(importlib.import_module, 'prod_keys')", {"prod_keys.py": ""})
    assert error.startswith("ModuleNotFoundError: No module named 'prod_keys'. A client ships")
    assert "py_modules" in error


def test_what_stays_at_home_never_reaches_the_store(run, make_cluster):
    cluster = make_cluster(1, 1, connect=False)
    files = {
        "prod_keys.py": "KEY = 'canary 1'",
        "pack/__init__.py": "TEXT = 'shipped text'",
        "pack/keys.json": "canary 2",
        "pack/local.py": "KEY = 'canary 3'",
        "client_only.py": "KEY = 'canary 4'",
    }
    excludes = {"excludes": ["pack/local.py", "client_*.py"]}
    source = "print(hopstep.submit(lambda: pack.TEXT).result())"
    assert run(source, files, "import pack, client_only", excludes, cluster) == ["shipped text"]
    cluster.down()
    stored = b"".join(file.read_bytes() for file in cluster.dir.rglob("*") if file.is_file())
    assert b"TEXT = 'shipped text'" in stored and b"canary" not in stored


def test_working_dir_and_py_modules_travel_whole(run, write_script, tmp_path):
    write_script("", "lib/extra/__init__.py")
    write_script("far", "lib/extra/table.txt")
    files = {
        "data/in.txt": "near",
        "by_name.py": "RATE = 3",
        "big.bin": "",
        "made.log": "",
        ".gitignore": "*.log",
        ".env": "",
    }
    env = {"working_dir": ".", "py_modules": [str(tmp_path / "lib/extra")], "excludes": ["*.bin"]}
    source = """
        show(lambda: (sorted(os.listdir()), open("data/in.txt").read()))
        show(lambda name: importlib.import_module(name).RATE, "by_name")
        show(lambda name: open(__import__(name).__path__[0] + "/table.txt").read(), "extra")
    """
    assert run(source, files, runtime_env=env) == [
        "(['by_name.py', 'data', 'script.py'], 'near')",
        "3",
        "far",
    ]


def test_working_dir_obeys_no_rules_but_those_of_gitignore(run):
    files = {".ignore": "*.csv", ".git/info/exclude": "*.txt", "data/a.csv": "", "data/b.txt": ""}
    source = "show(lambda: sorted(os.listdir('data')))"
    assert run(source, files, runtime_env={"working_dir": "."}) == ["['a.csv', 'b.txt']"]


def test_env_vars_reach_imports_children_and_saved_jobs(run):
    source = """
        @hopstep.remote
        def mode():
            return settings.MODE, os.environ["TARIFF_MODE"]

        show(lambda: hopstep.get(mode.options(node="n1").remote()))
        print(hopstep.submit(mode).result())
    """
    files = {"settings.py": "import os\nMODE = os.environ.get('TARIFF_MODE')"}
    found = run(source, files, "import settings", {"env_vars": {"TARIFF_MODE": "dry"}})
    assert found == ["('dry', 'dry')"] * 2


def test_an_init_that_is_ignored_changes_no_setting(run):
    source = """
        hopstep.init(ignore_reinit_error=True, runtime_env={"env_vars": {"TARIFF_MODE": "wet"}})
        show(lambda: os.environ["TARIFF_MODE"])
    """
    assert run(source, {}, runtime_env={"env_vars": {"TARIFF_MODE": "dry"}}) == ["dry"]


@pytest.mark.parametrize(
    ("runtime_env", "words"),
    [
        ({"pip": ["requests"]}, "'pip' is not supported"),
        ({"working_dir": "s3://bucket/code.zip"}, "takes local paths"),
        ({"py_modules": ["missing"]}, "takes local paths"),
        ({"env_vars": {"A": 1}}, "a dict of strings"),
        ({"env_vars": {"A=B": ""}}, "cannot set"),
        ({"excludes": "keys.py"}, "must be a list"),
    ],
)
def test_a_runtime_env_that_cannot_work_is_refused(write_script, runtime_env, words):
    script = write_script(f"import hopstep\nhopstep.init(runtime_env={runtime_env})")
    assert words in run_script(script, check=False).stderr


def test_a_notebooks_cell_has_its_text_and_its_imports(shared_cluster, write_script, tmp_path):
    write_script("RATE = 2", "lazy.py")
    cell = "@hopstep.remote\ndef broken():\n    import lazy\n    raise KeyError(lazy.RATE)  # here"
    launch = "try: hopstep.get(broken.remote())\nexcept KeyError as error: print(error)"
    script = write_script(
        f"""
        import sys
        from IPython.core.interactiveshell import InteractiveShell
        for cell in {["import hopstep", cell, launch]!r}:
            InteractiveShell.instance().run_cell(cell).raise_error()
        """
    )
    out = run_script(script, cluster=shared_cluster, env={"IPYTHONDIR": str(tmp_path)}).stdout
    assert "raise KeyError(lazy.RATE)  # here" in out and "KeyError: 2" in out


SHOP = """
import ctypes, logging, os, pathlib, sqlite3, tempfile
BASE = pathlib.Path(__file__).resolve().parent.parent
def db(): return sqlite3.connect(BASE / "orders.db", isolation_level=None)
def native(name, size=3):
    libc = ctypes.CDLL(None)
    libc.write(libc.creat(bytes(BASE / name), 0o666), b"row", size)
"""
LOSSES = {
    "native code": "def f(): native('ledger')",
    "native code in a new folder": "def f(): os.makedirs(BASE / 'a/b'), native('a/b/ledger')",
    "native code in an import's folder": "os.makedirs(BASE / 'c', exist_ok=True)\n"
    "def f(): native('c/ledger')",
    "native code on a shipped file": "def f(): native('shop/rates.txt')",
    "appends": "def f(): open(BASE / 'ledger', 'a').write('row')",
    "shipped file": "def f(): (BASE / 'shop/rates.txt').write_text('trial')",
    "replaces": "def f(): (BASE / 'a').write_text('row'), os.replace(BASE / 'a', BASE / 'b')",
    "opened by the import": "OUT = open(BASE / 'ledger', 'a')\ndef f(): OUT.write('row')",
    "command": "import os\ndef f(): os.system(f'echo row >>{BASE}/ledger')",
    "command's folder": "import subprocess\n"
    "def f(): subprocess.run(['cp', __file__, 'ledger'], cwd=BASE)",
    "database": "def f(): db().execute('create table t (a)')",
    "import's database": "IT = db()\n"
    "IT.executescript('pragma journal_mode = wal; create table if not exists t (a)')\n"
    "def f(): IT.execute('insert into t values (1)')",
}
HARMLESS = {
    "native scratch": "def f(): native('a'); os.remove(BASE / 'a'); native('lock', 0)",
    "import's native code": "native('table')\ndef f(): pass",
    "scratch": "def f():\n    with tempfile.NamedTemporaryFile(dir=BASE) as it: it.write(b'1')",
    "command": "import os\ndef f(): os.system(f'cat {BASE}/rates.txt > /dev/null')",
    "lock": "def f(): (BASE / 'lock').touch()",
    "log": "logging.basicConfig(filename=BASE / 'log')\ndef f(): logging.error('row')",
    "import's table": "(BASE / 'table').write_text('1')\ndef f(): (BASE / 'table').read_text()",
    "import's header": "OUT = open(BASE / 'ledger', 'a')\nOUT.write('head')\ndef f(): pass",
    "query": "IT = db()\nIT.execute('create table if not exists t (a)')\n"
    "def f(): IT.execute('select * from t')",
}


def run_shop(run, text, runtime_env="{'py_modules': [shop]}"):
    files = {"shop/__init__.py": SHOP + text, "shop/rates.txt": "real"}
    return run("show(shop.f)", files, "import shop", runtime_env)


@pytest.mark.parametrize("name", LOSSES)
def test_a_task_that_leaves_rows_in_the_nodes_copy_raises(run, name):
    (error,) = run_shop(run, LOSSES[name])
    assert error.startswith("StateError: what a task writes to /") and "__file__" in error


def test_so_does_one_whose_package_travels_by_itself(run):
    assert run_shop(run, LOSSES["database"], None)[0].startswith("StateError: what a task writes")


@pytest.mark.parametrize("name", HARMLESS)
def test_a_write_to_the_nodes_copy_that_loses_nothing_passes(run, name):
    assert run_shop(run, HARMLESS[name]) == ["None"]


def test_a_task_may_write_in_working_dir(run):
    assert run_shop(run, LOSSES["appends"], {"working_dir": "."}) == ["None"]
