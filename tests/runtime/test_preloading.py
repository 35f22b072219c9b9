"""A node imports a dear library once, whatever variables the code sets, and no task can tell."""

import json

import pytest

import hopstep
from support import run_script

# It notes each process that finishes it. Only a node's spends the CPU that makes it worth a wait.
LIBRARY = """
import importlib, os, time
MODE, IS_PRELOADED = os.environ.get("RATES_MODE"), not hopstep.is_initialized()
{source}
if "HOPSTEP_FILES" in os.environ:
    for step in range(8):
        until = time.thread_time() + 0.05
        while time.thread_time() < until:
            pass
        importlib.import_module(f"{name}.part{{step}}")
    # A worker that is to give way does so at an import, however long its node takes to say so.
    until = time.monotonic() + {patience}
    while hopstep.is_initialized() and time.monotonic() < until:
        time.sleep(0.01)
        del sys.modules["{name}.part0"]
        importlib.import_module("{name}.part0")
    with open({log!r}, "a") as log:
        print("{name}", file=log)
"""
TASKS = """
import os, sys, hopstep
{top}

@hopstep.remote(max_calls=1, max_retries=0)
def task():
    {prepare}
    return {value}

@hopstep.remote(max_retries=0)
def parent(count):
    return hopstep.get([task.remote() for _ in range(count)])
"""
SCRIPT = """
import json, os, hopstep
{before}
import tasks
hopstep.init({options})
print(json.dumps(hopstep.get(tasks.parent.remote(3))))
"""


class Site:
    """One node, with a folder of installed packages that its clients have too."""

    def __init__(self, folder, make_cluster, write_script):
        self.folder, self.log, self.write = folder, folder.parent / "imports", write_script
        self.cluster, self.versions = make_cluster(1, 2, connect=False), iter(range(1000))
        self.log.touch()

    def install(self, name="rates", source="", patience=30):
        (package := self.folder / name).mkdir()
        text = LIBRARY.format(name=name, source=source, patience=patience, log=str(self.log))
        (package / "__init__.py").write_text("import sys, hopstep\n" + text)
        for step in range(8):
            (package / f"part{step}.py").touch()

    def run(self, top="import rates", value="rates.MODE", prepare="", before="", options=""):
        version = next(self.versions)
        self.write(TASKS.format(**locals()) + f"# {version}", f"v{version}/tasks.py")
        script = self.write(SCRIPT.format(**locals()), f"v{version}/script.py")
        return json.loads(run_script(script, cluster=self.cluster).stdout)

    @property
    def imports(self):
        return self.log.read_text().split()


@pytest.fixture
def site(tmp_path, monkeypatch, make_cluster, write_script):
    (folder := tmp_path / "site-packages").mkdir()
    monkeypatch.setenv("PYTHONPATH", str(folder))
    return Site(folder, make_cluster, write_script)


def test_a_node_imports_each_library_once_and_that_costs_no_attempt(site):
    site.install("rates")
    site.install("tolls")
    top = "import rates\nfrom tolls import (\n    part0,\n    MODE,\n)"
    assert site.run(top, "hopstep.current().attempt") == [1] * 3
    assert site.imports == ["rates", "tolls"]


def test_variables_that_no_library_reads_leave_it_preloaded_and_stay_their_clients(site):
    site.install()
    for name in "ann", "bob":
        top = f"os.environ.setdefault('KEY_OF_{name.upper()}', {name!r})\nimport rates"
        value = "[it for key, it in os.environ.items() if key.startswith('KEY_OF_')]"
        assert site.run(top, value) == [[name]] * 3
    assert site.imports == ["rates"]


@pytest.mark.parametrize("place", ["top", "before"])
def test_a_library_is_preloaded_under_each_value_that_it_reads(site, place):
    site.install()

    def run(mode):
        sets = f"os.environ['RATES_MODE'] = {mode!r}\nimport rates"
        return site.run(**{place: sets}) if mode else site.run()

    modes = [None, "road", "rail", "road", None]
    assert [run(mode) for mode in modes] == [[mode] * 3 for mode in modes]
    assert len(site.imports) == 3


def test_a_worker_that_its_node_has_timed_still_gives_way_for_a_variable(site, write_script):
    site.install(patience=0)
    assert site.run(options="preload=['rates']") == [None] * 3
    module = """
        import os, hopstep
        if hopstep.is_initialized(): os.environ["RATES_MODE"] = "set"
        import rates
        def mode(): return rates.MODE
    """
    script = """
        import time, hopstep, modes
        # The node times the worker while it loads this, which is no import.
        class Slow:
            def __reduce__(self): return time.sleep, (3,)
        hopstep.init(module_state="fresh")
        print(hopstep.get(hopstep.remote(lambda _, it: it()).remote(Slow(), modes.mode)))
    """
    write_script(module, "timed/modes.py")
    done = run_script(write_script(script, "timed/script.py"), cluster=site.cluster)
    assert done.stdout == "set\n"


def test_a_variable_that_only_native_code_reads_counts_too(site):
    site.install(source="import numpy")
    assert site.run(value="0") == [0] * 3
    top = "os.environ['NPY_DISABLE_CPU_FEATURES'] = 'AVX512_SPR'\nimport rates"
    assert site.run(top, "0") == [0] * 3
    assert len(site.imports) == 2


def test_a_variable_that_is_set_only_for_an_import_reaches_it(site):
    site.install(patience=0)
    assert site.run() == [None] * 3
    top = "os.environ['RATES_MODE'] = 'brief'\nimport rates\ndel os.environ['RATES_MODE']"
    assert site.run(top, "[rates.MODE, os.getenv('RATES_MODE')]") == [["brief", None]] * 3


def test_a_task_that_sets_a_variable_has_only_its_modules_libraries_preloaded(site):
    site.install("rates")
    site.install("tolls", patience=0)
    assert site.run("import rates, tolls", "tolls.MODE") == [None] * 3
    prepare = "os.environ['RATES_MODE'] = 'task'\n    import tolls"
    assert site.run(prepare=prepare, value="rates.IS_PRELOADED, tolls.MODE") == [[True, "task"]] * 3


def test_a_module_that_a_task_imports_late_sets_its_variables_first(site, write_script):
    site.install(patience=0)
    assert site.run() == [None] * 3
    write_script("import os\nos.environ['RATES_MODE'] = 'late'\nimport rates", "v1/late.py")
    ask = {"prepare": "from late import rates", "options": "module_state='fresh'"}
    assert site.run("", before="import late", **ask) == ["late"] * 3


def test_workers_share_no_stream_or_key_that_a_preloaded_library_has_made(site):
    source = (
        "import ctypes.util, multiprocessing, numpy\nctypes.util.find_library('none')\n"
        "multiprocessing.get_context('fork').Lock()\n"
        "FAIR, LOADED = numpy.random.default_rng(), numpy.random.default_rng(1)"
    )
    site.install(source=source)
    value = (
        "rates.FAIR.random(), rates.FAIR.spawn(1)[0].random(), "
        "rates.multiprocessing.current_process().authkey.hex(), rates.LOADED.random()"
    )
    assert [len(set(each)) for each in zip(*site.run(value=value), strict=True)] == [3, 3, 3, 1]
    assert site.imports == ["rates"]


@pytest.mark.parametrize(
    "source",
    [
        "ID = default_rng().random()",
        "RNG = default_rng()\nID = RNG.random()",
        "import numpy\nID = numpy.random.rand()",
    ],
)
def test_a_library_that_keeps_what_it_draws_is_left_to_each_worker(site, source):
    site.install(source=f"from numpy.random import default_rng\n{source}", patience=0)
    assert len(set(site.run(value="rates.ID"))) == 3


def test_a_seed_that_a_library_gives_numpy_holds_in_each_worker(site):
    site.install(source="import numpy\nnumpy.random.seed(0)", patience=0)
    assert site.run(value="round(rates.numpy.random.rand(), 4)") == [0.5488] * 3


def test_a_set_up_hook_is_not_cut_short_by_a_slow_import(site, tmp_path):
    site.install(patience=5)
    top = f"""
PATH = {str(tmp_path / "table")!r}
def hook():
    if not os.path.exists(PATH):
        with open(PATH, "a", buffering=1) as table:
            table.write("first\\n")
            import rates
            table.write("last\\n")
"""
    options = "runtime_env={'worker_process_setup_hook': tasks.hook}"
    assert site.run(top, "open(PATH).read().split()", options=options) == [["first", "last"]] * 3


WRITES_A_TABLE = """
PATH = {path!r}
if hopstep.is_initialized() and not os.path.exists(PATH):
    table = open(PATH, "a", buffering=1)
    table.write("first\\n")
    {middle}
    table.write("last\\n")
"""


def test_a_module_that_has_begun_its_work_is_not_cut_short_by_a_slow_import(site, tmp_path):
    site.install(patience=2)
    top = WRITES_A_TABLE.format(path=str(tmp_path / "table"), middle="import rates")
    assert site.run(top, "open(PATH).read().split()") == [["first", "last"]] * 3


def test_a_module_finishes_its_file_before_it_gives_way_for_a_variable(site, tmp_path):
    site.install(patience=0)
    assert site.run(options="preload=['rates']") == [None] * 3
    sets = "os.environ.__setitem__('RATES_MODE', 'set')"
    top = WRITES_A_TABLE.format(path=str(tmp_path / "table"), middle=sets) + f"{sets}\nimport rates"
    value, options = "[rates.MODE, *open(PATH).read().split()]", "module_state='fresh'"
    assert site.run(top, value, options=options) == [["set", "first", "last"]] * 3


FILLS_A_DATABASE = """
import sqlite3
PATH = {path!r}
if hopstep.is_initialized() and not os.path.exists(PATH):
    sqlite3.connect(PATH).execute("create table first (km)")
    os.environ["RATES_MODE"] = "set"
    sqlite3.connect(PATH).execute("create table last (km)")
import rates
"""


def test_a_module_finishes_its_database_before_it_gives_way_for_a_variable(site, tmp_path):
    site.install(patience=0)
    top, options = (
        FILLS_A_DATABASE.format(path=str(tmp_path / "db")),
        "module_state='fresh', preload=['rates']",
    )
    value = "sqlite3.connect(PATH).execute('select name from sqlite_master').fetchall()"
    assert site.run(top, value, options=options) == [[["first"], ["last"]]] * 3


def test_a_library_does_not_see_a_variable_that_was_set_after_its_import(site):
    top = "import zoneinfo\nos.environ['PYTHONTZPATH'] = '/late'"
    value = "'/late' in zoneinfo.TZPATH, os.environ['PYTHONTZPATH']"
    assert site.run(top, value) == [[False, "/late"]] * 3


@pytest.mark.parametrize("options", ["", "preload=['tolls']"])
@pytest.mark.parametrize("first", [None, "early"])
def test_each_library_finds_the_value_that_it_found_in_the_client(site, options, first):
    site.install("rates", patience=0)
    site.install("tolls", source="import rates", patience=0)
    before = f"os.environ['RATES_MODE'] = {first!r}\n" if first else ""
    before += "import rates\nos.environ['RATES_MODE'] = 'late'"
    value = "tolls.rates.MODE, tolls.MODE, os.environ['RATES_MODE']"
    found = site.run("import tolls", value, before=before, options=options)
    assert found == [[first, "late", "late"]] * 3


def test_a_variable_that_is_set_after_a_librarys_import_leaves_it_preloaded(site):
    site.install()
    for mode in "road", "rail":
        top = f"import rates\nos.environ['RATES_MODE'] = {mode!r}"
        assert site.run(top, "rates.MODE, os.environ['RATES_MODE']") == [[None, mode]] * 3
    assert site.imports == ["rates"]


def test_threads_under_one_environment_do_not_keep_a_library_from_another(site):
    start = "threading.Thread(target=time.sleep, args=[99], daemon=True).start()"
    site.install(source=f"import threading\nif MODE: {start}", patience=0)
    options = "runtime_env={'env_vars': {'RATES_MODE': 'threads'}}"
    assert site.run(options=options, value="rates.threading.active_count() > 1") == [True] * 3
    assert site.run("", "'rates' in sys.modules", options="preload=['rates']") == [True] * 3


def test_preload_imports_a_library_before_any_task_and_for_that_client_alone(site):
    site.install()
    ask = {"top": "", "value": "'rates.part7' in sys.modules"}
    assert site.run(options="preload=['rates', 'not_installed']", **ask) == [True] * 3
    assert site.imports == ["rates"]
    assert site.run(**ask) == [False] * 3


@pytest.mark.parametrize(
    ("given", "error"),
    [("numpy", TypeError), ([1], TypeError), (["a b"], ValueError), (["support"], ValueError)],
)
def test_preload_refuses_what_it_cannot_do(given, error):
    with pytest.raises(error, match="preload"):
        hopstep.init(preload=given)


@pytest.mark.debugger
def test_a_debug_worker_gives_way_too(site, write_script):
    site.install()
    top = "os.environ.setdefault('KEY', '1')\nimport rates"
    write_script(TASKS.format(top=top, prepare="", value="1"), "debugged/tasks.py")
    script = """
        import hopstep, tasks
        from hopstep.debug import Session
        with Session() as session:
            session.break_at("task")
            with session.marking():
                ref = tasks.parent.remote(1)
            stop = session.wait(timeout=60)
            stop.resume()
            print(stop.attempt, hopstep.get(ref))
    """
    done = run_script(write_script(script, "debugged/script.py"), cluster=site.cluster)
    assert (done.stdout, site.imports) == ("1 [1]\n", ["rates"])


def test_what_no_import_went_by_leaves_a_library_preloaded(site, tmp_path):
    site.install()
    top = f"import numpy, rates\nrates.MODE = numpy.RATES_KEY = 1\nos.chdir({str(tmp_path)!r})\n"
    top += "sys.path.insert(0, os.getcwd())"
    assert site.run(top, "rates.IS_PRELOADED", options="preload=['numpy', 'rates']") == [True] * 3
