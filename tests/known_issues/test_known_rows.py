"""Open bugs: what a worker's import or exit handler still does to another's rows."""

import pytest
from open_bugs import expect, known

from support import run_script

HEAD = """
import atexit, os, shutil, sqlite3
PATH = __file__ + '.out'
def run(*args): return sqlite3.connect(PATH + '.db', isolation_level=None).execute(*args).fetchall()
def load(): return open(PATH).read() if os.path.exists(PATH) else ''
def put(text):
    with open(PATH, 'w') as it: it.write(text)
def f(): pass
"""
# The worker joins the thread before it runs its handlers.
SCRIPT = """
import os, threading, time, hopstep, m
hopstep.per_worker('m.atexit')
def wait():
    while not os.path.exists(m.PATH + '.go'): time.sleep(0.01)
def task():
    m.f(), threading.Thread(target=wait).start()
    return os.getpid()
{}
pid = hopstep.get(hopstep.remote(max_calls=1)(task).remote())
{}
os.mkdir(m.PATH + '.go')
while os.path.exists(f'/proc/{{pid}}'): time.sleep(0.01)
print({})
"""


@pytest.fixture
def run(shared_cluster, write_script):
    def run(module, look, before="", meanwhile=""):
        write_script(HEAD + module, "m.py")
        script = write_script(SCRIPT.format(before, meanwhile, look))
        return run_script(script, cluster=shared_cluster).stdout.strip()

    return run


@known("a handler that has read the file is taken to merge, so the client's version goes aside")
def test_a_handler_that_only_compares_leaves_the_clients_rows_in_place(run):
    module = "NEW = []\ndef f(): NEW.append('task')\n"
    module += "atexit.register(lambda: load() == str(NEW) or put(str(NEW)))"
    expect(run(module, "m.load()", meanwhile="m.put('client')"), "client")


@known("a worker can leave a removal only to a client on its own machine")
def test_a_clean_up_on_another_machine_with_a_shared_disk_waits_for_the_client(run):
    far = "import types\nos.uname = lambda: types.SimpleNamespace(nodename='laptop')"
    expect(run("def f(): put('task'), atexit.register(os.remove, PATH)", "m.load()", far), "task")


@known("the fence would drop what native code saves of the tasks' rows")
def test_an_exit_handlers_native_code_leaves_the_clients_rows(run):
    module = "import ctypes\natexit.register(ctypes.CDLL(None).creat, PATH.encode(), 0o666)\n"
    module += "CALLS = []\ndef f(): CALLS.append(1)"
    expect(run(module, "m.load()", "m.put('client')"), "client")


@known("all that a function reads beside an append is taken for a buffer of the client's")
def test_a_handler_that_appends_by_position_has_the_clients_settings(run):
    module = "NAMES, ROWS = [], []\ndef f(): ROWS.append('a' * len(NAMES))\n"
    module += "atexit.register(lambda: open(PATH, 'a').writelines(map(max, NAMES, ROWS)))"
    expect(run(module, "m.load()", "m.NAMES += 'b'"), "b")
