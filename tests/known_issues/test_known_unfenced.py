"""Open bugs: where there is no fence, what only it would stop destroys the client's rows."""

import contextlib

import pytest
from open_bugs import expect, known

from runtime.fenced_programs import LOSSES, Loss, runner
from support.untraceable import UntraceableCluster


@pytest.fixture(scope="module")
def untraceable(tmp_path_factory):
    with contextlib.closing(UntraceableCluster(tmp_path_factory.mktemp("bare"), 1, 2)) as cluster:
        cluster.up()
        yield cluster


UNSEEN = known("the guards in Python see neither native code, commands, nor other threads' files")


@pytest.mark.parametrize(
    "name", [pytest.param(it, marks=[] if it == "a pool's SQL" else UNSEEN) for it in LOSSES]
)
def test_an_import_leaves_the_clients_rows_where_ptrace_is_refused(untraceable, write_script, name):
    expect(LOSSES[name].of_import(runner(untraceable, write_script))[1], LOSSES[name].right)


@known("the guards in Python do not see native code, and let a set-up append")
@pytest.mark.parametrize(
    "loss", [LOSSES["native code empties a file"], Loss("sh('printf a >> rows')", "", right="a")]
)
def test_a_set_up_leaves_the_clients_rows_where_ptrace_is_refused(untraceable, write_script, loss):
    expect(loss.of_set_up(runner(untraceable, write_script))[1], loss.right)


@known("only a whole call can be fenced, and a task's own work must not be")
def test_a_set_up_within_its_task_leaves_the_clients_rows(shared_cluster, write_script):
    left = LOSSES["a pattern"].of_set_up(runner(shared_cluster, write_script), "within its task")
    expect(left[1], "['a']")


@known("only a disk that has the client's script is known to be the client's")
def test_an_import_leaves_the_clients_rows_on_any_shared_disk(shared_cluster, write_script):
    far = "os.uname = lambda: type('', (), {'nodename': 'laptop'})\n__file__ = '/elsewhere.py'\n"
    loss = LOSSES["a pattern"]._replace(change=far + LOSSES["a pattern"].change)
    expect(loss.of_import(runner(shared_cluster, write_script))[1], loss.right)


@known("a line may be meant for each process, so the fence lets an import append")
def test_an_import_appends_only_once(shared_cluster, write_script):
    loss = Loss("with open(ROWS, 'a') as it: it.write('head')", "")
    expect(loss.of_import(runner(shared_cluster, write_script))[1], "head")


OUTLIVES = """
GO = threading.Event()
(THREAD := threading.Thread(target=lambda: (GO.wait(), sh('rm -f out/*')))).start()
def f(): return GO.set() or THREAD.join() or 'ran'
"""


@known("once its import has ended, a thread cannot be told from a task's")
def test_a_thread_that_outlives_its_import_leaves_the_clients_rows(shared_cluster, write_script):
    loss = LOSSES["a pattern"]._replace(
        code=OUTLIVES, change="m.f()\n" + LOSSES["a pattern"].change
    )
    expect(loss.of_import(runner(shared_cluster, write_script))[1], loss.right)
