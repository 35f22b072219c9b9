"""A removal that a task has left to its worker's end waits for the client's."""

import os

import pytest

from runtime.fenced_programs import runner
from support import eventually

TASK = """
import tempfile
def make(path=OUT / 'a', text='task'):
    Path(path).write_text(text)
    return path
def f():
    {}
    return str(path)
"""
LOOK = "path = call(m.f)\nprint(path, os.path.lexists(path))"


@pytest.fixture
def run(shared_cluster, write_script):
    def run(statement, script=LOOK):
        return runner(shared_cluster, write_script)(TASK.format(statement), script).stdout.split()

    return run


WAITING = {
    "a file": "atexit.register(os.remove, path := make())",
    "a Path": "atexit.register((path := make()).unlink)",
    "a tree": "atexit.register(shutil.rmtree, path := make().parent)",
    "a temporary file": "atexit.register(os.remove, path := make(tempfile.mkstemp(dir=OUT)[1]))",
}


@pytest.mark.parametrize("name", WAITING)
def test_a_tasks_removal_is_made_once_the_client_has_ended(run, name):
    path, was_there = run(WAITING[name])
    assert was_there == "True"
    eventually(lambda: not os.path.exists(path), what="the removal")


AT_ONCE = {
    "a lock": "atexit.register(os.remove, path := make(text=''))",
    "a pid file": "atexit.register(os.remove, path := make(text=f'{os.getpid()}'))",
    "a scratch folder": "atexit.register(shutil.rmtree, path := tempfile.mkdtemp(dir=OUT))\n"
    "    make(path + '/a')",
    "a link": "(path := OUT / 'b').symlink_to(make()), atexit.register(os.remove, path)",
    "a handler that does more": "path = make()\n"
    "    atexit.register(lambda: (shutil.copy(path, ROWS), os.remove(path)))",
}


@pytest.mark.parametrize("name", AT_ONCE)
def test_another_removal_is_made_as_the_worker_ends(run, name):
    assert run(AT_ONCE[name])[1] == "False"


def test_what_has_been_written_since_stays(run, tmp_path):
    both = "for path in 'ba': atexit.register(os.remove, make(OUT / path))"
    run(both, "call(m.f), (m.OUT / 'a').write_text('the client')")
    eventually(lambda: not (tmp_path / "out/b").exists(), what="the last removal")
    assert (tmp_path / "out/a").read_text() == "the client"


def test_a_handler_that_archives_a_log_leaves_the_clients_open_file(shared_cluster, write_script):
    module = """
LOG, CALLS = open(ROWS, 'a', 1), []
def note(row): print(row, file=LOG)
def f(): CALLS.append(1), note('task')
@atexit.register
def archive(): (OUT / f'{os.getpid()}').write_text(ROWS.read_text()), ROWS.unlink()
"""
    script = "m.note('before'), call(m.f), m.note('after'), print(m.ROWS.read_text())"
    done = runner(shared_cluster, write_script)(module, script)
    assert done.stdout.split() == ["before", "task", "after"]


HANDLERS = {
    "native code": "ctypes.CDLL(None).creat, bytes(ROWS), 0o666",
    "a command that empties": "sh, 'for it in ro?s; do echo old > $it; done'",
    "a command that removes": "sh, 'rm ro?s'",
    "a command that replaces": "sh, 'echo old > new; for it in ro?s; do mv new $it; done'",
}


@pytest.mark.parametrize("name", HANDLERS)
def test_a_handler_with_nothing_of_its_tasks_leaves_the_clients_rows(
    shared_cluster, write_script, name
):
    script = "m.ROWS.write_text('client'), call(m.f), print(m.ROWS.read_text())"
    done = runner(shared_cluster, write_script)(f"atexit.register({HANDLERS[name]})", script)
    assert done.stdout == "client\n"


MERGES = "def f(): (OUT / 'part').write_text('row\\ntask\\n')\n"
NATIVELY = """
import {} as library
@atexit.register
def merge():
    for part in OUT.iterdir():
        with open(ROWS, "a") as out: print(library.read_csv(str(part))["row"][0], file=out)
        part.unlink()
"""
BY_BOTH = "atexit.register(lambda: (sh('cat out/* > ro\"\"ws'), os.remove(OUT / 'part')))"
BY_COMMAND = "atexit.register(sh, 'tail -qn1 out/* {} ro\"\"ws; rm -f out/*')"


@pytest.mark.parametrize(
    ("handler", "left"),
    [
        (NATIVELY.format("polars"), "['client', 'task'] []"),
        (NATIVELY.format("pyarrow.csv"), "['client', 'task'] []"),
        (BY_COMMAND.format(">>"), "['client', 'task'] []"),
        (BY_COMMAND.format(">"), "['client'] ['part']"),
        (BY_BOTH, "['client'] ['part']"),
    ],
    ids=["polars", "pyarrow", "command", "refused command", "Python after a refused command"],
)
def test_a_handler_removes_the_parts_that_it_has_merged(
    shared_cluster, write_script, handler, left
):
    script = "hopstep.per_worker('m.atexit'), m.ROWS.write_text('client\\n'), call(m.f)\n"
    script += "print(m.ROWS.read_text().split(), os.listdir(m.OUT))"
    assert runner(shared_cluster, write_script)(MERGES + handler, script).stdout == f"{left}\n"
