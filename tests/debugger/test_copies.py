"""Copies of live calls: `catch(copy=True)`, stops before effects, `allow` and `rerun`."""

import contextlib
import fcntl
import itertools
import os
import signal
import socket
import sqlite3
import subprocess
import tempfile
import threading
import time
import types
from pathlib import Path

import copied
import psutil
import pytest
from copied import Counter, call, note, only_copy, quote
from debugging import event, result

import hopstep
from hopstep.debug import Session, StopRefused, TaskFinished
from support import PATIENCE, eventually, line_of, run_hopstep, run_script
from support.untraceable import UnconfinableCluster
from traces import until


def line(marker):
    return line_of(copied.__file__, marker)


def ending(s, count=1):
    """The words on the end of that run."""

    def find():
        return [it.detail for it in s.events() if it.kind == "run_ended"][count - 1 :]

    return eventually(find)[0]


@pytest.fixture
def copy_of(s, tmp_path):
    """Gives the first stop of a copy that calls the function, whose original does not."""
    marks = itertools.count()

    def make(function, *args):
        mark = tmp_path / f"mark {next(marks)}"
        s.catch("only_copy", returns=True, copy=True)
        result(only_copy.remote(mark, function, *args))
        return s.wait(PATIENCE)

    return make


@pytest.fixture
def server():
    with socket.create_server(("127.0.0.1", 0)) as server:
        yield server


def received(server):
    """What each connection so far has sent."""
    server.setblocking(False)
    sent = []
    with contextlib.suppress(BlockingIOError):
        while connection := server.accept()[0]:
            with connection:
                connection.settimeout(PATIENCE)
                sent.append(connection.recv(99))
    return sent


def go_on(s, stop):
    stop.resume()
    return s.wait(PATIENCE)


def test_production_goes_on_while_its_copy_is_stepped_across_machines(s, log, cluster):
    s.catch("quote", "km == 30", copy=True)
    assert result(quote.remote(log, 20)) == (300, "child ")
    original = quote.remote(log, 30)
    assert result(original) == (200, "child child ")

    top = s.wait(PATIENCE)
    assert (top.reason, top.line, top.eval("km")) == ("catch", line("quote_first"), "30")
    assert top.copy_of == hopstep.job(original).id != top.job_id
    child = top.into(timeout=PATIENCE)
    assert (child.node, child.line, child.copy_of) == ("n1", line("note_first"), top.copy_of)
    reader = child.follow(timeout=PATIENCE).next(PATIENCE)
    assert reader.eval("seen, path.read_text()") == repr(("child " * 3,) * 2)
    with pytest.raises(TaskFinished, match="the copy of quote returned"):
        reader.finish(PATIENCE)
    assert ending(s) == (
        "the copy of quote returned (200, 'child child child '); "
        f"the original (task {top.copy_of}) returned (200, 'child child ')"
    )
    assert (log.read_text(), s.catches()) == ("child child ", [])


@pytest.mark.parametrize(
    ("place", "options", "km"),
    [
        ("quote", {"raises": True}, 0),
        ("quote", {"returns": True, "condition": "__return__[0] == 6"}, 1000),
        (f"copied.py:{line('quote_cents')}", {"condition": "km > 9"}, 1000),
    ],
)
def test_a_copy_starts_from_the_top_whatever_has_matched(s, log, place, options, km):
    s.catch(place, copy=True, **options)
    result(quote.remote(log, 1))
    assert hopstep.wait([quote.remote(log, km)], timeout=PATIENCE)[0]
    top = s.wait(PATIENCE)
    assert (top.line, top.eval("km")) == (line("quote_first"), str(km))
    if not km:
        assert go_on(s, top).exception.startswith("ZeroDivisionError")
    with pytest.raises(ValueError, match="only one of copy and pause"):
        s.catch("quote", copy=True, pause=False)


def test_a_slow_call_is_copied_while_it_runs(s, gate):
    def hang():
        while not gate.exists():
            time.sleep(0.01)

    s.catch("call", slower=0.05, copy=True)
    original = call.options(labels={"order": "O-17"}).remote(hang)
    top = s.wait(PATIENCE)
    assert (top.copy_of, top.labels) == (hopstep.job(original).id, {"order": "O-17"})
    gate.touch()
    assert result(original) is None


def test_a_copy_has_the_refs_inside_its_arguments(s, copy_of):
    refs = [hopstep.put(bytes(1 << 20)), call.remote(len, "abc")]
    copy_of(lambda refs: [hopstep.get(refs[1]), len(hopstep.get(refs[0]))], refs).resume()
    assert "returned [3, 1048576];" in ending(s)


def test_the_result_of_an_original_that_ends_before_its_call_is_sent_is_shown(s, tmp_path):
    gate = tmp_path / "gate"
    late = call.options(node="n1").remote(until, gate.exists)
    s.catch("only_copy", copy=True)
    original = only_copy.options(node="n0").remote(tmp_path / "mark", len, [late])
    assert result(original) is None
    gate.touch()
    s.wait(PATIENCE).resume()
    assert ending(s).endswith(f"the original (task {hopstep.job(original).id}) returned None")


def test_its_writes_seem_to_work_and_reach_nobody(s, copy_of, tmp_path):
    real, theirs = tmp_path / "real", tmp_path / "theirs"
    for folder in real, theirs:
        copied.fill(folder)
    before = copied.tree(real), [it.lstat().st_ctime_ns for it in [real, *real.rglob("*")]]
    s.break_at(f"copied.py:{line('call_return')}")
    top = copy_of(lambda: hopstep.get(call.remote(copied.rearrange, real)))
    command = go_on(s, top)
    assert command.detail.startswith("run /bin/sh -c 'cd new && tar cf")
    last = go_on(s, command.allow(PATIENCE))
    assert last.value("value") == copied.rearrange(theirs)
    assert before == (
        copied.tree(real),
        [it.lstat().st_ctime_ns for it in [real, *real.rglob("*")]],
    )


@pytest.mark.parametrize("mode", ["delete", "wal"])
def test_it_reads_a_whole_database_and_holds_none_of_its_locks(s, copy_of, tmp_path, mode):
    path, has_ended, commits = tmp_path / "db", threading.Event(), []
    db = sqlite3.connect(path, timeout=PATIENCE, check_same_thread=False)
    db.executescript(f"pragma journal_mode = {mode}; pragma synchronous = off")
    db.executescript("pragma wal_autocheckpoint = 20; create table accounts (cents, name)")
    db.executemany("insert into accounts values (0, zeroblob(1000))", [()] * 2000)
    db.commit()

    def transfer():
        while not has_ended.is_set():
            for cents, row in (1, 1 + len(commits) % 900), (-1, 2000 - len(commits) % 900):
                db.execute("update accounts set cents = cents + ? where rowid = ?", (cents, row))
            commits.append(db.commit())

    writer = threading.Thread(target=transfer)
    writer.start()
    try:
        s.break_at(f"copied.py:{line('audit_return')}")
        for _ in range(2):
            paused = go_on(s, copy_of(copied.audit, path))
            # The writer may have left it no still moment.
            if paused.reason == "effect":
                assert (mode, paused.detail.split()[:2]) == ("delete", ["lock", str(path)])
                paused = go_on(s, paused.allow(PATIENCE))
            assert paused.eval("check, total") == "(('ok',), (0, 2000))"
            so_far = len(commits)
            eventually(lambda so_far=so_far: len(commits) > so_far + 1)
    finally:
        has_ended.set()
        writer.join()
    assert db.execute("select count(*) from accounts").fetchone() == (2000,)
    db.close()


def test_a_lock_on_a_file_that_it_only_reads_is_not_taken(s, copy_of, log):
    def lock():
        with log.open() as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            fcntl.lockf(file, fcntl.LOCK_SH)
            breakpoint()
            return file

    log.touch()
    assert go_on(s, copy_of(lock)).reason == "breakpoint"
    with log.open("w") as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_it_stops_before_a_server_and_sends_only_once_allowed(s, copy_of, server, cluster):
    address = server.getsockname()
    stop = go_on(s, copy_of(copied.send, address))
    assert (stop.reason, stop.line) == ("effect", line("send_connect"))
    assert (stop.detail, stop.eval("address")) == (
        f"connect to 127.0.0.1:{address[1]}",
        str(address),
    )
    stop.resume()
    assert "was ended" in ending(s)

    failed = go_on(s, copy_of(copied.send, address)).next(PATIENCE)
    assert failed.exception.startswith("PermissionError")
    with pytest.raises(ValueError, match="nothing to allow"):
        failed.allow(PATIENCE)
    failed.resume()
    assert "raised PermissionError" in ending(s, 2)
    assert received(server) == []

    def twice():
        return copied.send(address), hopstep.get(
            call.options(node="n2").remote(copied.send, address)
        )

    allowed = go_on(s, copy_of(twice)).allow(PATIENCE)
    assert allowed.line == line("send_all")
    allowed.resume()
    assert "returned ('sent', 'sent')" in ending(s, 3)
    assert received(server) == [b"charge"] * 2
    audits = "".join(it.read_text() for it in cluster.dir.rglob("audit.log"))
    assert f"{allowed.task_id} on {allowed.node}) to {stop.detail}" in audits
    assert f"runs a copy of task {allowed.copy_of} as job {allowed.job_id}" in audits
    assert go_on(s, copy_of(copied.send, address)).reason == "effect"


def test_a_native_call_that_keeps_pythons_lock_fails_and_says_so(s, copy_of, server):
    copy_of(copied.send_natively, server.getsockname()).resume()
    assert "its caller keeps Python's lock" in event(s, "log").detail
    assert received(server) == []


def test_each_way_to_run_a_command_stops_and_stays_confined(s, copy_of, log):
    def run():
        os.system(f"printf a >> {log}")
        os.waitpid(os.posix_spawnp("sh", ["sh", "-c", f"printf b >> {log}"], os.environ), 0)
        return log.read_text()

    stop = go_on(s, copy_of(run))
    assert stop.detail == f"run sh -c 'printf a >> {log}'"
    stop = go_on(s, stop.allow(PATIENCE))
    assert stop.detail == f"run sh -c 'printf b >> {log}'"
    stop.allow(PATIENCE).resume()
    assert "returned 'ab';" in ending(s) and not log.exists()


def test_results_that_are_objects_are_told_apart_by_their_fields(s, log):
    def price():
        log.write_text(log.read_text() + "x")
        return types.SimpleNamespace(legs=[3, len(log.read_text())], token=log.read_text(), km=5)

    log.touch()
    s.catch("call", returns=True, copy=True)
    result(call.remote(price))
    s.wait(PATIENCE).resume()
    assert ending(s).endswith(". In the copy's, .legs[1] is 2, and was 1; .token differs")


def test_it_reaches_no_other_process(s, copy_of, tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe")
    with subprocess.Popen(["sleep", "600"]) as other, contextlib.ExitStack() as stack:
        stack.callback(other.kill)
        mail = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        mail.bind(("127.0.0.1", 0))
        pid, address = other.pid, mail.getsockname()
        stop = copy_of(
            copied.errors_of,
            lambda: os.kill(pid, signal.SIGKILL),
            lambda: os.setpriority(os.PRIO_PROCESS, pid, 19),
            lambda: Path(f"/proc/{pid}/oom_score_adj").write_text("900"),
            lambda: os.open(pipe, os.O_RDONLY | os.O_NONBLOCK),
            lambda: socket.socket(socket.AF_UNIX).bind(str(tmp_path / "socket")),
            lambda: socket.socket(type=socket.SOCK_DGRAM).sendmsg([b"x"], [], 0, address),
        )
        go_on(s, stop).next(PATIENCE).resume()
        assert f"returned {['PermissionError'] * 6};" in ending(s)
        assert other.poll() is None
        with pytest.raises(BlockingIOError):
            mail.recv(1, socket.MSG_DONTWAIT)


def test_it_stops_before_a_job_or_a_shared_actor_and_its_own_actors_are_confined(s, copy_of, log):
    shared = Counter.options(name=log.parent.name).remote()

    def work(given):
        own = Counter.remote()
        hopstep.get(call.remote(lambda own: hopstep.get(own.add.remote(log)), own))
        other = hopstep.get_actor(log.parent.name)
        return log.read_text(), copied.errors_of(
            lambda: hopstep.submit(note, log, "job"),
            lambda: other.add.remote(),
            lambda: hopstep.kill(other),
            lambda: given.add.remote(),
            lambda: Counter.options(name="another").remote(),
        )

    stop = copy_of(work, shared)
    for deed in "submit the job note", "add of the shared actor", "kill the", "add of the shared":
        stop = go_on(s, stop)
        assert deed in stop.detail
        stop = stop.next(PATIENCE)
    stop.resume()
    assert f"returned ('actor', {['PermissionError'] * 5});" in ending(s)
    assert (result(shared.add.remote()), log.exists()) == (1, False)


SERVICE = """
    import os, socket
    import hopstep

    hopstep.per_worker(__name__)
    if "HOPSTEP_FENCE" in os.environ:
        LOG = open({log!r}, "a", buffering=1)
        LOG.write("import ")
        SERVER = socket.create_connection({address})

    @hopstep.remote
    def book(km):
        LOG.write("book ")
        LOG.flush()
        return {price}
"""


def test_a_workers_start_is_confined_and_a_rerun_tries_a_fix(s, cluster, log, server, write_script):
    def write_service(price, name):
        text = SERVICE.format(log=str(log), address=server.getsockname(), price=price)
        return write_script(text, name).parent

    write_service("km * 100", "service.py")
    s.catch("book", copy=True)
    script = "import hopstep, service\nprint(hopstep.get(service.book.remote(7)))"
    assert run_script(write_script(script), cluster=cluster).stdout == "700\n"
    before = log.read_text(), len(received(server))

    importing = s.wait(PATIENCE)
    assert (importing.reason, importing.function) == ("effect", "<module>")
    assert received(server) == []
    top = importing.allow(PATIENCE)
    assert (top.function, top.eval("km")) == ("book", "7")

    fixed = top.rerun(write_service("km * 10", "fix/service.py")).allow(PATIENCE)
    assert (fixed.reason, fixed.copy_of) == ("entry", top.copy_of)
    fixed.resume()
    assert (
        ending(s) == f"the copy of book returned 70; the original (task {top.copy_of}) returned 700"
    )
    with pytest.raises(ValueError, match="SyntaxError"):
        top.rerun(write_service("(", "fix/service.py"))
    with pytest.raises(ValueError, match="cannot read"):
        top.rerun(log.parent / "missing")
    assert (log.read_text(), 1) == before


def test_a_rerun_of_a_record_or_a_replay_is_a_copy(s, log):
    ref = quote.options(record=True).remote(log, hopstep.put(0))
    assert hopstep.wait([ref], timeout=PATIENCE)[0]
    job = hopstep.job(ref).id
    replayed = s.replay(job)
    failed = s.wait(PATIENCE)
    assert log.read_text() == "child child "
    for count, stop in enumerate([failed, s.open(job)], 1):
        top = stop.rerun()
        assert (top.copy_of, top.line) == (stop.task_id, line("quote_first"))
        raised = go_on(s, top)
        assert raised.eval("seen") == repr("child " * 3)
        raised.resume()
        assert f"the original (task {stop.task_id}) raised ZeroDivisionError" in ending(s, count)
    assert log.read_text() == "child child "
    del replayed


def test_a_node_that_cannot_confine_a_copy_refuses_it(tmp_path_factory, log):
    with contextlib.closing(UnconfinableCluster(tmp_path_factory.mktemp("bare"), 1, 2)) as cluster:
        cluster.up()
        with hopstep.init(cluster.file), Session() as s:
            s.catch("note", copy=True)
            ref = note.options(record=True).remote(log, "real")
            result(ref)
            with pytest.raises(StopRefused, match="node n0 cannot confine"):
                s.wait(PATIENCE)
            with pytest.raises(TaskFinished, match="node n0 cannot confine"):
                s.open(hopstep.job(ref).id)
    assert log.read_text() == "real"


def test_it_stays_confined_when_a_machine_is_lost_and_after_a_detach(make_cluster, log, server):
    cluster = make_cluster(3, node="n0")
    address = server.getsockname()

    def child():
        log.write_text(log.read_text() + "copy")
        return copied.send(address)

    log.write_text("real ")
    with Session(node="n0") as s:
        s.catch("only_copy", returns=True, copy=True)
        work = call.options(scheduling_strategy="SPREAD")
        result(
            only_copy.options(node="n0").remote(
                log.with_name("mark"), lambda: hopstep.get(work.remote(child))
            )
        )
        stop = go_on(s, s.wait(PATIENCE))
        pid = next(it.pid for it in s.tasks(stop.job_id) if it.task_id == stop.task_id)
        cluster.kill(stop.node) if stop.node != "n0" else os.kill(pid, signal.SIGKILL)
        again = s.wait(PATIENCE)
        assert (again.reason, again.task_id, again.attempt) == ("effect", stop.task_id, 2)
        workers = [psutil.Process(it.pid) for it in s.tasks(again.job_id)]
        store = Path(tempfile.gettempdir(), f"hopstep-layers-{os.geteuid()}")
        assert list(store.glob(f"*/*/files{log}"))
    assert not psutil.wait_procs(workers, PATIENCE)[1]
    assert (log.read_text(), received(server)) == ("real ", [])
    eventually(lambda: not list(store.glob(f"*/*/files{log}")), what="the layer's removal")


def keep_line_open(address):
    """It never returns, and its server sees when its process ends."""
    with socket.create_connection(address) as connection:
        connection.sendall(b"x")
        threading.Event().wait()


@hopstep.remote(max_restarts=-1, max_task_retries=-1)
class Feed:
    def run(self, address):
        keep_line_open(address)


def leave_a_thread(address, sent):
    threading.Thread(target=keep_line_open, args=[address]).start()
    until(sent.exists)


@pytest.mark.parametrize("end", ["resume", "detach"])
@pytest.mark.parametrize("left", ["actor", "thread"])
def test_its_actors_and_threads_end_with_it(s, copy_of, server, gate, cluster, left, end):
    address = server.getsockname()

    def work():
        if left == "actor":
            Feed.remote().run.remote(address)
            until(gate.exists)
        else:
            hopstep.get(call.remote(leave_a_thread, address, gate))
        subprocess.run(["true"], check=True)

    with contextlib.suppress(TaskFinished):
        go_on(s, copy_of(work)).allow(PATIENCE).resume()
    with server.accept()[0] as connection:
        connection.settimeout(PATIENCE)
        assert connection.recv(1) == b"x"
        gate.touch()
        stop = s.wait(PATIENCE)
        assert "true" in stop.detail
        stop.resume() if end == "resume" else s.detach()
        assert connection.recv(1) == b""
    eventually(lambda: "Feed" not in run_hopstep("actors", cluster=cluster).stdout, PATIENCE)


def test_it_holds_no_gpu_or_resource_that_production_needs(make_cluster):
    cluster = make_cluster(1, connect=False)
    run_hopstep("up", "--nodes=2", "--dir", cluster.dir, "--gpus=1", '--resources={"crane": 1}')
    hopstep.init(cluster.file)
    lift = call.options(num_gpus=1, resources={"crane": 1})
    with Session() as s:
        s.catch("call", returns=True, copy=True)
        gpus = result(lift.remote(hopstep.get_gpu_ids))
        stop = s.wait(PATIENCE)
        ref = lift.remote(hopstep.get_gpu_ids)
        eventually(lambda: hopstep.wait([ref], timeout=0)[0], PATIENCE)
        assert (result(ref), stop.node) == (gpus, "n1")
        stop.resume()
        assert f"call returned {gpus};" in ending(s)


def test_its_actor_stays_confined_when_it_restarts_on_another_machine(make_cluster, log):
    cluster, database = make_cluster(2, node="n0"), log.with_name("db")

    @hopstep.remote(node="n1", max_restarts=1, max_task_retries=1)
    class Ledger:
        def __init__(self):
            log.write_text("copy")
            sqlite3.connect(database).execute("create table if not exists t (a)")

        def charge(self):
            return hopstep.submit(note, log, "job")

    def work():
        return hopstep.get(Ledger.remote().charge.remote())

    with Session(node="n0") as s:
        s.catch("only_copy", returns=True, copy=True)
        result(only_copy.options(node="n0").remote(log.with_name("mark"), work))
        first = go_on(s, s.wait(PATIENCE))
        cluster.kill("n1")
        again = s.wait(PATIENCE)
        assert (first.detail, again.detail, again.node) == (*["submit the job note"] * 2, "n0")
    eventually(lambda: "Ledger" not in run_hopstep("actors", cluster=cluster).stdout, PATIENCE)
    assert "note" not in run_hopstep("jobs", "--saved", cluster=cluster).stdout
    assert (log.exists(), database.exists()) == (False, False)
