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


@known("a profiler hears of no call of a native object, as that of ctypes is")
def test_a_set_up_within_its_task_leaves_the_clients_rows(shared_cluster, write_script):
    loss = LOSSES["native code empties a file"]
    expect(loss.of_set_up(runner(shared_cluster, write_script), "within its task")[1], loss.right)


def test_an_import_leaves_the_clients_rows_on_any_shared_disk(shared_cluster, write_script):
    far = "os.uname = lambda: type('', (), {'nodename': 'laptop'})\n__file__ = '/elsewhere.py'\n"
    loss = LOSSES["a pattern"]._replace(change=far + LOSSES["a pattern"].change)
    assert loss.of_import(runner(shared_cluster, write_script))[1] == loss.right


BY_A_COMMAND = known("only a file to which the client's Python has appended is compared")


@pytest.mark.parametrize(
    "code",
    [
        pytest.param("sh('printf head >> rows')", marks=BY_A_COMMAND),
        "(IT := open(ROWS, 'a')).write('head')",
    ],
)
def test_an_import_appends_only_once(shared_cluster, write_script, code):
    loss = Loss(code, "'IT' in vars(m) and m.IT.flush()")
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


MERGES = """
import polars
def f(): (OUT / "part.csv").write_text("row\\ntask\\n")
@atexit.register
def merge():
    for part in OUT.iterdir():
        with open(ROWS, "a") as out: print(polars.read_csv(str(part))["row"][0], file=out)
        part.unlink()
"""


@known("nothing tells of a native read, so the part is spared and the client merges it again")
def test_a_handler_that_merges_parts_doubles_no_row_where_ptrace_is_refused(
    untraceable, write_script
):
    script = (
        "hopstep.per_worker('m.atexit'), call(m.f), m.merge(), print(m.ROWS.read_text().split())"
    )
    expect(runner(untraceable, write_script)(MERGES, script).stdout, "['task']\n")
