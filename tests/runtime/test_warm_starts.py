"""Later workers start with the libraries that their code imports, where a fork is as good."""

import json
import os

import pytest

import hopstep
from support import eventually, is_running, run_script

# Each call has a new worker. A task notes whether its libraries were there before it.
CLIENT = """
import json, sys, hopstep
VERSION = {version}

@hopstep.remote(max_calls=1)
def task():
    is_warm = all(name in sys.modules for name in {names!r})
    {prepare}
    import {imports}
    return is_warm, {value}

hopstep.init(runtime_env={runtime_env})
print(json.dumps([hopstep.get(task.remote()) for _ in range({calls})]))
"""
SLOW = "import time\ntime.sleep(0.02)\n"


@pytest.fixture
def libraries(tmp_path, monkeypatch):
    """A folder of installed packages, which nodes and clients share."""
    folder = tmp_path / "site-packages"
    folder.mkdir()
    monkeypatch.setenv("PYTHONPATH", str(folder))
    return folder


@pytest.fixture
def run(libraries, make_cluster, write_script):
    cluster, versions = make_cluster(1, 1, connect=False), iter(range(1000))

    def run(*names, value="None", calls=1, prepare="pass", runtime_env=None):
        imports, version = ", ".join(names), next(versions)
        script = write_script(CLIENT.format(**locals()), f"v{version}/script.py")
        return json.loads(run_script(script, cluster=cluster).stdout)

    run.cluster = cluster
    return run


def warm_up(run, *names):
    eventually(lambda: run(*names)[0][0], 60, f"a fork server with {names}")


def test_a_new_version_starts_with_the_libraries_that_the_node_has_seen(run):
    names = "pandas", "pyarrow", "pydantic"
    assert run(*names) == [[False, None]]
    warm_up(run, *names)
    total = "int(pandas.DataFrame({'a': pyarrow.array([VERSION, 1])}).a.sum()) - VERSION"
    assert run(*names, value=total, calls=2) == [[True, 1]] * 2
    assert run("os", value="'numpy' in sys.modules") == [[True, False]]


def test_each_worker_draws_its_own_numbers(run, libraries):
    (libraries / "dice.py").write_text(
        SLOW + "import random\nFAIR, LOADED = random.Random(), random.Random(1)"
    )
    warm_up(run, "dice", "numpy.random")
    value = "[it.random() for it in (dice.FAIR, numpy.random, dice.random, dice.LOADED)]"
    warm, draws = zip(*run("dice", "numpy.random", value=value, calls=3), strict=True)
    assert all(warm) and [len(set(each)) for each in zip(*draws, strict=True)] == [3, 3, 3, 1]


@pytest.mark.parametrize(
    "source",
    [
        "import threading\nthreading.Thread(target=time.sleep, args=[99], daemon=True).start()",
        "FILE = open(__file__)",
        "import uuid\nID = uuid.uuid4()",
        "import tempfile\nSCRATCH = tempfile.TemporaryDirectory()",
        "import hopstep\nhopstep.init()",
        "import hopstep, os\nhopstep.is_initialized() or os._exit(1)",
        "import os\nPID = os.getpid()",
        "import os\nSCRATCH = f'/tmp/rows.{os.getpid()}'",
    ],
    ids=["thread", "file", "identity", "folder", "cluster", "crash", "pid", "path with pid"],
)
def test_a_library_that_a_fork_would_spoil_is_left_to_each_worker(run, libraries, source):
    (libraries / "unsafe.py").write_text(SLOW + source)
    (libraries / "safe.py").write_text(SLOW)
    found = "[name in before for name in ('safe', 'unsafe')]"
    ask = {"value": found, "prepare": "before = set(sys.modules)"}

    def safe_is_preloaded():
        ((_, (safe, unsafe)),) = run("unsafe", "safe", **ask)
        assert not unsafe
        return safe

    eventually(safe_is_preloaded, 60)


def test_a_library_is_imported_under_the_variables_that_its_task_has(run, libraries):
    (libraries / "tuned.py").write_text(SLOW + "import os\nMODE = os.environ.get('TUNED_MODE')")
    warm_up(run, "tuned")
    in_code = "import os\n    os.environ['TUNED_MODE'] = 'code'"
    assert run("tuned", value="tuned.MODE", prepare=in_code) == [[False, "code"]]
    env = {"env_vars": {"TUNED_MODE": "init"}}
    assert run("tuned", value="tuned.MODE", runtime_env=env) == [[False, "init"]]
    assert run("tuned", value="tuned.MODE") == [[True, None]]


def test_a_clients_module_wins_over_one_that_a_library_has_loaded(run, libraries, write_script):
    (libraries / "outer.py").write_text(SLOW + "import inner")
    (libraries / "inner.py").write_text("WHOSE = 'installed'")
    warm_up(run, "outer")
    write_script("WHOSE = 'own'", "own/inner.py")
    script = write_script(
        """
        import hopstep
        @hopstep.remote
        def whose():
            import inner, outer
            return inner.WHOSE
        print(hopstep.get(whose.remote()))
        """,
        "own/script.py",
    )
    assert run_script(script, cluster=run.cluster).stdout == "own\n"


def test_a_slow_import_holds_no_slot_against_another_client(run, libraries, tmp_path, write_script):
    began, go = tmp_path / "began", tmp_path / "go"
    (libraries / "heavy.py").write_text(
        f"{SLOW}import colorsys, os\nopen({str(began)!r}, 'w').close()\n"
        f"while not os.path.exists({str(go)!r}): time.sleep(0.01)"
    )
    other = write_script(
        f"import hopstep, os\nhopstep.get(hopstep.remote(os.mkdir).remote({str(go)!r}))",
        "other/script.py",
    )
    script = write_script(f"""
        import os, subprocess, sys, time, hopstep
        ref = hopstep.remote(lambda: __import__("heavy").__name__).remote()
        while not os.path.exists({str(began)!r}):
            time.sleep(0.01)
        subprocess.run([sys.executable, {str(other)!r}], check=True, timeout=60)
        print(hopstep.get(ref))
    """)
    assert run_script(script, cluster=run.cluster).stdout == "heavy\n"


def test_dropped_closures_leave_the_node_and_its_workers(make_cluster, write_script):
    cluster = make_cluster(1, 1, connect=False)
    script = write_script(f"""
        import gc, hopstep, psutil

        def over(data):
            size = hopstep.remote(lambda: len(data) if data[0] % 9 else size and len(data))
            return size

        node = psutil.Process({cluster.pid("n0")})
        for step in range(100):
            gc.collect()
            assert hopstep.get(over(bytes([step]) * 5_000_000).remote()) == 5_000_000
        everyone = [psutil.Process(), node, *node.children(recursive=True)]
        print(max(process.memory_info().rss for process in everyone) >> 20)
    """)
    assert int(run_script(script, cluster=cluster).stdout) < 250


def test_workers_that_come_during_an_import_do_not_repeat_it(run, libraries, tmp_path):
    importers, go = tmp_path / "importers", tmp_path / "go"
    importers.mkdir()
    (libraries / "heavy.py").write_text(
        f"{SLOW}import colorsys, os\nos.mkdir(f'{importers}/{{os.getpid()}}')\n"
        f"while not os.path.exists({str(go)!r}): time.sleep(0.01)"
    )
    hopstep.init(run.cluster)

    def load():
        import heavy

        return heavy.__name__

    # Each of these needs a new worker, and no slot.
    task = hopstep.remote(num_cpus=0)(load)
    refs = [task.remote()]
    eventually(lambda: len(list(importers.iterdir())) == 2, what="the worker's and the server's")
    refs += [task.remote() for _ in range(8)]
    assert hopstep.wait(refs, timeout=0.3)[0] == []
    go.touch()
    assert hopstep.get(refs) == ["heavy"] * 9
    assert len(list(importers.iterdir())) == 2


def test_a_library_that_never_loads_holds_up_no_task_for_good(run, libraries, tmp_path):
    importers = tmp_path / "importers"
    importers.mkdir()
    (libraries / "stuck.py").write_text(
        f"{SLOW}import colorsys, os\nos.mkdir(f'{importers}/{{os.getpid()}}')\ntime.sleep(999)"
    )
    hopstep.init(run.cluster)
    task = hopstep.remote(num_cpus=0)(lambda is_stuck: is_stuck and __import__("stuck"))
    stuck = task.remote(True)
    eventually(lambda: len(list(importers.iterdir())) == 2)
    cancelled, free = task.remote(True), task.remote(False)
    hopstep.cancel(cancelled, force=True)
    assert hopstep.get(free, timeout=60) is False
    hopstep.cancel(stuck, force=True)


def test_a_young_worker_gives_way_to_one_that_has_its_libraries(run, libraries):
    (libraries / "late.py").write_text(SLOW + "import colorsys")
    hopstep.init(run.cluster)
    child = hopstep.remote(lambda: __import__("late").__name__)
    parent = hopstep.remote(lambda: (hopstep.get(child.remote()), os.getpid()))
    _, pid = hopstep.get(parent.remote())
    eventually(lambda: not is_running(pid), what="the end of the parent's worker")
    assert hopstep.get(parent.remote())[0] == "late"
