"""A copy is killed at its end, holds nothing of others', and has only its engineer's rights."""

import os
import signal
import socket
import subprocess
import sys

import pytest
from copied import Counter, call, only_copy
from debugging import result

import hopstep
from hopstep.debug import Session
from hopstep.exceptions import ActorDiedError
from support import PATIENCE, eventually, run_hopstep
from traces import until


@pytest.fixture
def copy_of(s, tmp_path):
    def make(function, *args, **options):
        s.catch("only_copy", returns=True, copy=True)
        result(only_copy.options(**options).remote(tmp_path / "mark", function, *args))
        return s.wait(PATIENCE)

    return make


@pytest.fixture
def server():
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(PATIENCE)
        yield server


@pytest.fixture
def issue(cluster, tmp_path):
    def make(user, role):
        run_hopstep("credentials", "issue", user, "--role", role, cluster=cluster, cwd=tmp_path)
        return tmp_path / user / "cluster.json"

    return make


def go_on(s, stop):
    stop.resume()
    return s.wait(PATIENCE)


def ending(s):
    return eventually(lambda: [it.detail for it in s.events() if it.kind == "run_ended"])[0]


def all_sent(server):
    """Until the copy's process ends."""
    with server.accept()[0] as connection:
        connection.settimeout(PATIENCE)
        return connection.makefile("rb").read()


def pay():
    with socket.socket() as bank:
        bank.connect(("127.0.0.1", 9))


def book(address, work):
    ledger = socket.socket()
    ledger.connect(address)
    try:
        work()
    finally:
        ledger.sendall(b"FAILED")


def pay_elsewhere():
    other = "n1" if hopstep.current().node == "n0" else "n0"
    hopstep.get(call.options(node=other).remote(pay))


def test_a_detach_does_not_let_a_paused_copy_run_on(s, copy_of, server):
    go_on(s, copy_of(book, server.getsockname(), lambda: None)).allow(PATIENCE)
    s.detach()
    assert all_sent(server) == b""


@pytest.mark.parametrize("end", ["resume", "detach"])
@pytest.mark.parametrize("work", [pay, pay_elsewhere])
def test_no_finally_block_runs_as_a_copy_ends(s, copy_of, server, work, end):
    stop = go_on(s, go_on(s, copy_of(book, server.getsockname(), work)).allow(PATIENCE))
    assert stop.detail.endswith(":9")
    stop.resume() if end == "resume" else s.detach()
    assert all_sent(server) == b""
    if end == "resume":
        assert "was ended" in ending(s)
        assert "machine_lost" not in {it.kind for it in s.events()}


LOADER = """
import os, socket, sys
link = socket.socket()
link.connect(("127.0.0.1", int(sys.argv[1])))
print(flush=True)
os.read(0, 1)
os.write(link.fileno(), b"COMMIT")
"""


def load_and_pay(port):
    command = [sys.executable, "-I", "-c", LOADER, str(port)]
    loaders = [
        subprocess.Popen(command, stdin=-1, stdout=-1, start_new_session=True) for _ in "123"
    ]
    for loader in loaders:
        loader.stdout.readline()
    pay()


def test_no_command_sees_the_end_of_its_copy(s, copy_of, server):
    stop = copy_of(load_and_pay, server.getsockname()[1])
    while not (stop.reason == "effect" and stop.detail.endswith(":9")):
        stop = stop.allow(PATIENCE) if stop.reason == "effect" else go_on(s, stop)
    stop.resume()
    assert [all_sent(server) for _ in "123"] == [b""] * 3


def test_no_command_sees_its_copys_node_killed(make_cluster, server, tmp_path):
    cluster = make_cluster(1)
    with Session() as s:
        s.catch("only_copy", returns=True, copy=True)
        result(only_copy.remote(tmp_path / "mark", load_and_pay, server.getsockname()[1]))
        stop = s.wait(PATIENCE)
        while not (stop.reason == "effect" and stop.detail.endswith(":9")):
            stop = stop.allow(PATIENCE) if stop.reason == "effect" else go_on(s, stop)
        os.kill(cluster.pid(*cluster.status()), signal.SIGKILL)
        assert [all_sent(server) for _ in "123"] == [b""] * 3


def test_it_stops_before_it_cancels_productions_task(s, copy_of, gate, tmp_path):
    name, table = tmp_path.name, call.remote(until, gate.exists)

    @hopstep.remote
    class Tables:
        def __init__(self, refs):
            self.refs = refs

        def latest(self):
            return self.refs

    def work():
        hopstep.cancel(call.remote(until, gate.exists))
        [table] = hopstep.get(hopstep.get_actor(name).latest.remote())
        hopstep.cancel(table)

    _tables = Tables.options(name=name).remote([table])
    stop = go_on(s, copy_of(work))
    assert "latest of the shared actor" in stop.detail
    stop = go_on(s, stop.allow(PATIENCE))
    assert stop.detail.startswith("cancel task")
    stop.resume()
    ending(s)
    gate.touch()
    result(table)


def test_it_keeps_no_actor_of_productions_alive(s, copy_of, tmp_path):
    name = tmp_path.name

    def work():
        found = hopstep.get_actor(name)
        same = Counter.options(name=name, get_if_exists=True).remote()
        assert same == found
        hopstep.get(found.add.remote())
        try:
            found.add.remote()
        except ActorDiedError:
            return "it has gone"

    def is_gone():
        try:
            hopstep.get_actor(name)
        except ValueError:
            return True

    actor = Counter.options(name=name).remote()
    stop = go_on(s, copy_of(work)).allow(PATIENCE)
    assert result(actor.add.remote()) == 2
    del actor
    eventually(is_gone, PATIENCE)
    stop.resume()
    assert "returned 'it has gone'" in ending(s)


def test_what_it_prints_and_raises_is_not_listed_as_its_orders(s, copy_of, cluster, tmp_path):
    def work():
        print("charged again")
        raise LookupError("no such rate")

    stop = copy_of(work, labels={"order": tmp_path.name})
    go_on(s, stop).resume()
    ending(s)
    label = ("--label", f"order={tmp_path.name}")
    assert "charged again" in run_hopstep("logs", stop.job_id, cluster=cluster).stdout
    assert "charged again" not in run_hopstep("logs", *label, cluster=cluster, check=False).stdout
    assert "no such rate" not in run_hopstep("failures", *label, cluster=cluster).stdout


def test_an_oncall_engineer_can_allow_a_call_of_productions_actor(cluster, issue, tmp_path):
    name = tmp_path.name
    actor = Counter.options(name=name).remote()
    ref = call.options(record=True).remote(lambda: result(hopstep.get_actor(name).add.remote()))
    assert result(ref) == 1
    with Session(issue("olga", "oncall")) as olga:
        stop = olga.open(hopstep.job(ref).id).rerun()
        go_on(olga, stop).allow(PATIENCE).resume()
        assert "the copy of call returned 2;" in ending(olga)
    assert result(actor.add.remote()) == 3


def test_a_kept_file_leads_an_engineer_to_no_actor_of_anothers(cluster, issue, tmp_path):
    name = tmp_path.name
    actor = Counter.options(name=name).remote()
    ref = call.options(record=True).remote(lambda: hopstep.kill(hopstep.get_actor(name)))
    result(ref)
    hopstep.job(ref).keep(tmp_path / "kept")
    actor = Counter.options(name=name).remote()
    with Session(issue("bob", "engineer")) as bob:
        stop = go_on(bob, bob.open(tmp_path / "kept").rerun())
        assert "Failed to look up actor" in stop.exception
    assert result(actor.add.remote()) == 1


def read_by_turns(path):
    first, apart = os.open(path, os.O_RDONLY), os.open(path, os.O_RDONLY)
    second = os.dup(first)
    open(path, "a").close()
    return [os.read(it, 2) for it in (first, second, apart)]


def test_duplicated_descriptors_still_share_a_position(s, copy_of, tmp_path):
    (tmp_path / "rows").write_text("abcd")
    copy_of(read_by_turns, tmp_path / "rows").resume()
    assert "returned [b'ab', b'cd', b'ab']" in ending(s)
