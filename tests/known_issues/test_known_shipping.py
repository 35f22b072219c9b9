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


@known("fanotify tells a process only of its own writes")
def test_a_commands_rows_do_not_vanish_in_the_nodes_copy(compare):
    shop = "import os\ndef add(): return os.system(f'cd {__path__[0]} && echo row > ledger')"
    script = "import shop\ninit()\nos.rename('shop', 'far')\nprint(call(shop.add))"
    compare(script, {"shop/__init__.py": shop})


@known("nothing saw where a seed came from before hopstep was imported")
def test_an_early_generator_keeps_a_computed_seed(shared_cluster, write_script):
    script = write_script("""
        import hashlib, numpy
        rng = numpy.random.default_rng(int(hashlib.md5(b"run-7").hexdigest(), 16))
        import hopstep
        draw = lambda: rng.integers(10**15)
        print(hopstep.get(hopstep.remote(draw).remote()) == draw())
    """)
    expect(run_script(script, cluster=shared_cluster).stdout, "True\n")


@known("an import that makes it too would add its arguments twice")
def test_a_partial_with_arguments_by_position_can_be_a_patch(compare):
    script = "import functools, m\nm.math.gcd = functools.partial(m.math.gcd, 2)\nprint(call(m.f))"
    module = "import functools, math\ndef f(): return functools.partial(math.gcd, 8)(12)"
    compare(script, {"m.py": module})


STALE = """
import atexit, os, sqlite3, threading, time
def db(): return sqlite3.connect(__file__ + '.db', isolation_level=None)
db().executescript('create table if not exists t (k primary key, n)')
atexit.register(lambda: db().execute('update t set n = 0'))
def wait():
    while not os.path.exists(__file__ + '.go'): time.sleep(0.01)
def f():
    db().execute('insert into t values (1, 0)'), threading.Thread(target=wait).start()
    return os.getpid()
"""


@known("nothing tells its tasks' rows in that table from another process's")
def test_an_exit_handler_spares_a_table_that_its_tasks_have_written(shared_cluster, write_script):
    write_script(STALE, "m.py")
    script = write_script("""
        import hopstep, m, os, time
        hopstep.per_worker('m.atexit')
        pid = hopstep.get(hopstep.remote(max_calls=1)(m.f).remote())
        m.db().execute('update t set n = 50'), os.mkdir(m.__file__ + '.go')
        while os.path.exists(f'/proc/{pid}'): time.sleep(0.01)
        print(*m.db().execute('select n from t'))
    """)
    expect(run_script(script, cluster=shared_cluster).stdout, "(50,)\n")


@known("a bundle has only files")
def test_a_working_dir_has_its_empty_folders(compare):
    script = "init(working_dir='.')\nprint(call(lambda: os.path.isdir('out')))"
    compare(script, {"out/.gitkeep": ""})


NAMED = """
import logging
DONE = set()
def log(name):
    if name not in DONE: DONE.add(name), logging.getLogger(name).setLevel(20)
    return logging.getLogger(name)
def f(): return log("app").level
"""


@known("only a logger that the getter keeps is spared")
def test_a_getter_with_a_set_of_names_keeps_the_clients_level(compare):
    compare("import m\nm.log('app').setLevel(10)\nprint(call(m.f))", {"m.py": NAMED})
