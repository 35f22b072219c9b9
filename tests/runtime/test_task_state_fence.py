"""Code that a worker runs again is fenced at the system call, and nothing else is."""

import json

import pytest

from runtime.fenced_programs import IN_TABLE, LOSSES, TABLE, Loss, runner
from support import run_hopstep
from support.untraceable import UntraceableCluster

# Who traces the calling thread.
TRACER = """
def tracer(thread='thread-self'):
    return int(open(f'/proc/{thread}/status').read().split('TracerPid:')[1].split()[0])
"""
CLEARS = LOSSES["a pattern"]


@pytest.fixture
def run(shared_cluster, write_script):
    return runner(shared_cluster, write_script)


@pytest.mark.parametrize("name", LOSSES)
def test_an_import_leaves_the_clients_rows(run, name):
    assert LOSSES[name].of_import(run) == (LOSSES[name].outcome, LOSSES[name].right)


NAMES = ["native code empties a file", "a command rewrites it", "a pattern", "a version"]


@pytest.mark.parametrize(
    ("name", "form"),
    [(name, form) for name in NAMES for form in ("cached", "flag", "locked method")]
    + [(name, "within its task") for name in NAMES[1:]],
)
def test_a_set_up_leaves_the_clients_rows(run, name, form):
    assert LOSSES[name].of_set_up(run, form) == (LOSSES[name].outcome, LOSSES[name].right)


APPENDS = "with open(ROWS, 'a') as it: it.write('head')"


@pytest.mark.parametrize(
    ("code", "remedy", "left"),
    [
        (APPENDS, "", ("StateError", "head")),
        ("sh('printf head >> rows')", "", ("StateError", "head")),
        (APPENDS, "hopstep.share('m.begin')", ("ran", "head")),
        (APPENDS, "hopstep.per_worker('m.begin')", ("ran", "headhead")),
        (APPENDS, "hopstep.per_worker('m')", ("ran", "headhead")),
    ],
)
def test_a_set_up_that_the_client_has_run_appends_only_once(run, code, remedy, left):
    assert Loss(code, remedy).of_set_up(run) == left


def test_a_task_is_not_fenced_round_its_set_up(run):
    module = f"""{TRACER}
SEEN = None
def f():
    global SEEN
    sh('rm -f out/a*')
    if SEEN is None: sh('true'), (SEEN := [bool(tracer())])
    sh('rm -f out/b*')
    return SEEN, tracer(), sys.getprofile(), os.listdir(OUT)
"""
    script = "m.f(), m.sh('echo 1 > out/a; echo 2 > out/b'), print(*call(m.f))"
    assert run(module, script).stdout == "[True] 0 None []\n"


PIECES = "with open(ROWS, 'ab', 0) as it: it.write(b'a,'), it.write({})"


@pytest.mark.parametrize(
    ("code", "change", "left"),
    [
        (APPENDS, "", "head"),
        (APPENDS, "print(file=open(m.ROWS, 'a'), end='row')", "headrow"),
        (APPENDS, "hopstep.per_worker('m')", "headhead"),
        (PIECES.format("b'b'"), "", "a,b"),
        (PIECES.format("b'%d' % len(ROWS.read_text())"), "", "a,2a,3"),
    ],
)
def test_an_import_appends_only_what_the_clients_has_not(run, code, change, left):
    assert Loss(code, change).of_import(run) == ("ran", left)


def test_a_set_up_may_log_and_open_a_file_for_its_tasks(run):
    module = """
import logging
@functools.cache
def output():
    (log := logging.Logger('own')).addHandler(logging.FileHandler(HERE / 'log')), log.error('ready')
    return open(ROWS, 'a', 1)
def f(row): return print(row, file=output()) or 'ran'
"""
    script = "m.f('client'), print(call(m.f, 'task'), m.ROWS.read_text().split())"
    assert run(module, script).stdout == "ran ['client', 'task']\n"


def test_only_a_set_ups_first_call_is_fenced_and_it_keeps_its_signature(run):
    module = f"""{TRACER}
import inspect
SEEN = None
def seen(default=1):
    global SEEN
    if SEEN is None: sh('true'), (SEEN := [bool(tracer())])
    return SEEN
def f():
    before = str(inspect.signature(seen))
    return before, seen(), tracer(), seen.__code__.co_name, vars(seen)
"""
    done = run(module, "m.seen(), print(*call(m.f))")
    assert done.stdout == "(default=1) [True] 0 seen {}\n"


@pytest.mark.debugger
def test_the_debugger_steps_into_a_fenced_set_up_and_stops_in_one_that_is_a_task(run):
    module = "@functools.cache\ndef begin():\n    sh('true')\n    return 7\n"
    module += "def g():\n    value = begin()\n    return value\n"
    script = """
from hopstep.debug import Session
m.begin()
with Session() as session:
    point = session.break_at('g')
    with session.marking(): ref = hopstep.remote(max_calls=1)(m.g).remote()
    stop = session.wait(timeout=20).step()
    print([it.function for it in stop.backtrace()][:2], (stop := stop.finish()).function)
    stop.resume(), print(hopstep.get(ref))
    session.break_at('begin')
    with session.marking(): ref = hopstep.remote(m.begin).remote()
    print(session.wait(timeout=20).function)
print(hopstep.get(ref))
"""
    assert run(module, script).stdout == "['begin', 'g'] g\n7\nbegin\n7\n"


def test_another_machine_with_the_clients_disk_is_fenced(run):
    far = "os.uname = lambda: type('', (), {'nodename': 'laptop'})\n"
    assert CLEARS._replace(change=far + CLEARS.change).of_import(run) == ("StateError", "['a']")


HARMLESS = {
    "the same contents": "sh('echo 1 > a; cp a b; echo 2 > c.new; mv c.new c; ln -sfn a d')",
    "a scratch folder": "sh('d=$(mktemp -dp .); echo 1 >$d/a; echo 2 >$d/a; mv $d $d~; rm -r $d~')",
    "an empty folder anew": "shutil.rmtree(OUT), OUT.mkdir(), (OUT / 'a').mkdir()",
    "a lock": "sh('mkdir lock && rmdir lock && touch flag && rm flag')",
    "an append": "sh('echo $$ >> log')",
    "its own output": "sh('echo 1 > /dev/stdout; echo 2 > /dev/stderr; echo 3 > /dev/null')",
    "a query": "sql('pragma journal_mode=wal')\n" + TABLE + "sql('select * from t')",
    "a signal": "import signal\nsignal.signal(10, lambda *_: 0), signal.raise_signal(10)",
    "a fork": "assert os.waitpid(os.fork() or os._exit(0), 0)[1] == 0",
    "Python": "subprocess.run([sys.executable, '-c', 'import asyncio'], check=True)",
}


@pytest.mark.parametrize("name", HARMLESS)
def test_an_import_that_destroys_nothing_runs(run, name):
    done = run(HARMLESS[name], "print(call(m.f), call(m.f))")
    assert done.stdout.split()[-2:] == ["ran", "ran"], done.stderr


def test_an_import_may_move_anothers_rows_from_the_log_into_the_database(run):
    module = "sql('pragma journal_mode=wal')\n" + TABLE + "sql('pragma wal_checkpoint(truncate)')"
    change = "db = m.sqlite3.connect(m.HERE / 'rows.db', isolation_level=None)\n"
    change += "db.execute('insert into t values (1)')"
    assert Loss(module, change, IN_TABLE[1]).of_import(run) == ("ran", "[(1,)]")


def test_an_import_that_only_defines_and_reads_is_never_traced(run):
    module = f"""{TRACER}
import dataclasses, hopstep, logging, wave
log, text = logging.getLogger(__name__), open(__file__).read()
@dataclasses.dataclass
class Leg: km: int
@hopstep.remote
def price(leg): return leg.km
assert not tracer()
"""
    assert run(module, "print(call(m.f))").stdout == "ran\n"


def test_a_task_and_what_its_import_has_left_running_are_not_traced(run):
    module = f"""{TRACER}
child = subprocess.Popen('cat', stdin=subprocess.PIPE)
(thread := threading.Thread(target=threading.Event().wait, daemon=True)).start()
def tracers(): return [bool(tracer(it)) for it in ('thread-self', child.pid, thread.native_id)]
print(*tracers())
"""
    lines = run(module, "print(*call(lambda: m.tracers()))").stdout.splitlines()
    assert sorted(lines) == ["False False False", "False False False", "True True True"]


def test_the_error_names_the_module_and_the_file(run):
    done = run("import n", CLEARS.change + "\ncall(m.f)", n=f"from m import sh\n{CLEARS.code}")
    assert "has imported n, and a worker's import would remove " in done.stderr
    assert "/out/a. Move that" in done.stderr and 'hopstep.per_worker("n")' in done.stderr


def test_an_import_that_catches_the_refusal_still_raises(run):
    module = "try: ctypes.CDLL(None).unlink(bytes(ROWS)); import n\nexcept Exception: pass"
    done = run(module, "m.ROWS.write_text('client'), print(call(m.f))", n="")
    assert done.stdout == "StateError\n" and 'per_worker("m")' in done.stderr


@pytest.mark.parametrize(("named", "outcome"), [("m", "StateError ['a']"), ("n", "ran []")])
def test_per_worker_lifts_the_fence_for_one_module(run, named, outcome):
    script = f"{CLEARS.change}\nassert call(m.f) == 'StateError'\nhopstep.per_worker({named!r})\n"
    script += f"print(call(m.f), {CLEARS.look})"
    done = run("sh('true')\nimport n", script, n=f"from m import sh\n{CLEARS.code}")
    assert done.stdout == f"{outcome}\n"


@pytest.mark.parametrize("name", ["json", "__main__", "absent"])
def test_per_worker_takes_only_a_module_of_the_programs(run, name):
    script = f"try: hopstep.per_worker({name!r})\nexcept ValueError as error: print(error)"
    assert name in run("", script).stdout


def test_a_module_that_only_tasks_import_is_not_fenced(run):
    script = f"{CLEARS.change}\ndef task():\n    import n\nprint(call(task), {CLEARS.look})"
    assert run("", script, n=f"from m import sh\n{CLEARS.code}").stdout == "None []\n"


def test_the_import_of_an_earlier_releases_job_is_not_fenced(run):
    older = "import marshal\nfrom hopstep._files import client\n"
    older += (
        "client.describe = lambda new=client.describe: marshal.dumps(marshal.loads(new())[:9])\n"
    )
    assert CLEARS._replace(change=older + CLEARS.change).of_import(run) == ("ran", "[]")


def test_a_late_import_leaves_the_tasks_other_threads_alone(run):
    late = "import m\nm.sh('true')\nif m.WAITS: m.WAITS[0].set(), m.WAITS[1].wait()"
    module = """
WAITS = []
def task():
    WAITS[:] = threading.Event(), threading.Event()
    threading.Thread(target=lambda: (WAITS[0].wait(), sh('rm out/*'), WAITS[1].set())).start()
    import n
    return os.listdir(OUT)
"""
    assert run(module, f"import n\n{CLEARS.change}\nprint(call(m.task))", n=late).stdout == "[]\n"


def test_an_import_that_tries_for_ever_ends_its_worker(run):
    module = "while ROWS.exists(): ctypes.CDLL(None).unlink(bytes(ROWS))"
    script = "m.ROWS.write_text('client')\ntry: call(m.f)\n"
    script += "except hopstep.exceptions.WorkerCrashedError: print(m.ROWS.read_text())"
    assert run(module, script).stdout == "client\n"


def test_status_says_where_there_is_no_fence(shared_cluster, tmp_path, write_script, request):
    cluster = UntraceableCluster(tmp_path / "cluster", 1, 1)
    request.addfinalizer(cluster.close)
    cluster.up()
    for it, is_fenced in (shared_cluster, True), (cluster, False):
        nodes = json.loads(run_hopstep("status", "--json", cluster=it).stdout)["nodes"]
        assert {node["fenced"] for node in nodes} == {is_fenced}
        assert ("no fence on n0" in run_hopstep("status", cluster=it).stdout) != is_fenced
    run = runner(cluster, write_script)
    assert run(HARMLESS["a scratch folder"], "print(call(m.f))").stdout == "ran\n"
    assert Loss(TABLE + "sql('delete from t')", *IN_TABLE).of_import(run) == (
        "StateError",
        "[(1,)]",
    )


@pytest.mark.debugger
def test_what_is_typed_in_a_fenced_import_does_not_fail_it(run):
    script = """
from hopstep.debug import Session
import n
m.ROWS.write_text('client')
def task(): return __import__('n').f()
with Session() as session:
    session.break_at(f'{n.__file__}:3')
    with session.marking(): ref = hopstep.remote(task).remote()
    stop = session.wait(timeout=20)
    try: stop.eval('ctypes.CDLL(None).unlink(bytes(ROWS))')
    except Exception: pass
    print(stop.eval('1 + 1'))
print(hopstep.get(ref), m.ROWS.read_text())
"""
    assert run("", script, n="from m import *\nsh('true')\nLAST = 1\n").stdout == "2\nran client\n"


@pytest.mark.debugger
def test_an_expression_may_import_a_module_that_the_client_has(run):
    script = """
from hopstep.debug import Session
import n
with Session() as session:
    session.break_at('f')
    with session.marking(): ref = hopstep.remote(m.f).remote()
    print(session.wait(timeout=20).eval('__import__("n").TEXT'))
"""
    assert run("", script, n="import os\nTEXT = open(os.devnull).read()").stdout == "''\n"


def test_the_programs_own_handler_of_sigsys_stays(run):
    module = "import signal\nGOT = []\nsignal.signal(signal.SIGSYS, lambda *_: GOT.append(1))\n"
    module += "def f(): return signal.raise_signal(signal.SIGSYS) or GOT"
    module += "\ndef g():\n    import o\n    return f()"
    assert run(module, "import o\nprint(call(m.g))", o="").stdout == "[1]\n"
