"""Open bugs: a program that tidies its folder as it begins or ends does so in each worker too."""

import pytest
from open_bugs import expect, known

from support import run_script

HEAD = """
import atexit, os, shutil, time
from pathlib import Path
OUT, PARTS = Path(__file__).with_name("out"), Path(__file__).with_name("parts")
OUT.mkdir(exist_ok=True), PARTS.mkdir(exist_ok=True)
def f(): pass
"""
# The worker joins the thread before it runs its handlers.
SCRIPT = """
import atexit, os, sys, threading, time, hopstep
GO, pids = __file__ + ".go", []
def wait():
    while not os.path.exists(GO): time.sleep(0.01)
def task():
    m.f(), threading.Thread(target=wait).start()
    return os.getpid()
def call():
    if "plain" in sys.argv: return m.f()
    pids.append(hopstep.get(hopstep.remote(max_calls=1)(task).remote()))
def try_call():
    try: call()
    except hopstep.exceptions.StateError: pass
def end_worker():
    os.makedirs(GO, exist_ok=True)
    while any(os.path.exists(f"/proc/{it}") for it in pids): time.sleep(0.01)
hopstep.init(), atexit.register(end_worker)
import m
hopstep.per_worker('m.atexit')
"""


@pytest.fixture
def check(shared_cluster, write_script):
    def left(mode, module, script):
        write_script(HEAD + module, f"{mode}/m.py")
        path = write_script(SCRIPT + script, f"{mode}/main.py")
        run_script(path, mode, cluster=shared_cluster)
        return sorted(it.read_text() for it in path.with_name("out").rglob("*") if it.is_file())

    def check(module, script, right):
        assert left("plain", module, script) == right
        expect(left("tasks", module, script), right)

    return check


PUBLISHES = """
def f(): (PARTS / str(os.getpid())).write_text("task")
@atexit.register
def publish():
    if (part := PARTS / str(os.getpid())).exists(): part.rename(OUT / part.name)
    shutil.rmtree(PARTS, ignore_errors=True)
"""


@known("the client's own handler removes the folder before the worker's has run")
def test_a_handler_that_renames_its_part_loses_no_tasks(check):
    check(PUBLISHES, "call()", ["task"])


ARCHIVES = """
LOG, CALLS = open(PARTS / "log", "a", 1), []
def note(row): print(row, file=LOG)
def f(): CALLS.append(1), note("task")
@atexit.register
def archive():
    print(len(CALLS), "calls")
    if (log := PARTS / "log").exists():
        with open(OUT / "all", "a") as out: out.write(log.read_text())
        log.unlink()
"""


@known("the client's open file is spared, so the client archives its rows again")
def test_a_handler_that_archives_the_clients_open_file_doubles_no_row(check):
    script = "m.note('before'), call(), end_worker(), m.note('after')"
    check(ARCHIVES, script, ["before\ntask\nafter\n"])
