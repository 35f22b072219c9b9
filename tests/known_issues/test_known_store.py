"""Open bugs in which a key gives a second value, though a sound disk still has the first."""

import contextlib
import signal
import socket
import time
import uuid

import pytest
from open_bugs import expect, known

import hopstep
from support import PATIENCE, run_hopstep
from support.machines import TOKEN, Machines, connected, snapshot_now
from support.proxied_links import Links


@pytest.fixture
def machines(tmp_path):
    with contextlib.closing(Machines(tmp_path, 5, listed=3)) as machines:
        yield machines


def expect_no_second_value(machines, through, first):
    """A node may wait, or give the result that was confirmed."""
    machines.hear(through, "is serving")
    if not machines.status(through).get("saving_waits"):
        expect(machines.order("paid", through), first)


class RejectingLinks(Links):
    """A cut closes each connection, as a firewall that rejects does."""

    def cut(self, one, other):
        super().cut(one, other)
        for flow in self.flows:
            self._reject(flow)

    def _pass_on(self, flow, source, sink):
        self._reject(flow)
        super()._pass_on(flow, source, sink)

    def _reject(self, flow):
        for end in flow.sockets if flow.ends in self.cuts else ():
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


@known("a voter whose port refuses is taken to have stopped at its last heartbeat", always=False)
@pytest.mark.parametrize("kind", [Links, RejectingLinks], ids=["short silence", "long rejection"])
def test_a_voter_does_not_vouch_for_a_disk_from_after_its_last_heartbeat(tmp_path, kind):
    with (
        contextlib.closing(Machines(tmp_path, 3)) as machines,
        contextlib.closing(kind(machines)) as links,
    ):
        links.found()
        leader = machines.leader()
        old, apart = sorted(set(machines.names) - {leader})
        with connected(machines.through(leader)):
            hopstep.submit(uuid.uuid4).result(PATIENCE)
            links.cut(apart, leader)
            links.cut(apart, old)
            roll_back = snapshot_now(machines, old)
            if kind is RejectingLinks:
                time.sleep(5)
            first = hopstep.submit(uuid.uuid4, key="paid").result(PATIENCE).hex
            machines.signal(signal.SIGSTOP, leader, old)
            links.cuts.clear()
            machines.kill(leader, old)
        roll_back()
        at = {name: f"127.0.0.1:{port.getsockname()[1]}" for name, port in links.ports.items()}
        machines.start(old, options=(f"--advertise={at[old]}", f"--join={at[apart]}"))
        expect_no_second_value(machines, old, first)


@known("the node has the same bytes and the same command as when the token was meant")
def test_a_lost_majoritys_token_does_not_act_again_on_an_old_disk(machines):
    machines.found(3)
    machines.kill()
    machines.wipe("n1", "n2")
    machines.start("n0")
    options = (machines.hear("n0", TOKEN)[0],)
    machines.kill()
    roll_back = snapshot_now(machines, "n0")
    machines.start("n0", options=options)
    machines.start("n1", "n2")
    machines.settle()
    first = machines.order("paid")
    machines.kill()
    roll_back()
    machines.start("n0", options=options)
    expect_no_second_value(machines, "n0", first)


@known("an empty disk counts as an answer, and only that disk knew of the new cluster")
def test_a_majority_that_was_given_up_stays_down_beside_its_successors_empty_disk(machines):
    machines.found(3)
    machines.kill()
    machines.start("n0")
    options = (machines.hear("n0", TOKEN)[0],)
    machines.kill()
    machines.start("n0", options=options)
    machines.start("n3", "n4")
    machines.settle()
    first = machines.order("paid")
    machines.kill()
    machines.wipe("n0")
    machines.start("n0", "n1", "n2")
    expect_no_second_value(machines, "n0", first)


@known("nothing tells the old nodes of the restored cluster")
def test_old_nodes_that_boot_after_a_restore_save_nothing(machines, tmp_path):
    machines.found(3)
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    machines.kill()
    run_hopstep("restore", tmp_path / "backup", "--data-dir", machines.dir / "n3")
    machines.start("n3")
    first = machines.order("paid")
    machines.start("n0", "n1", "n2")
    expect_no_second_value(machines, "n0", first)


@known("that disk names one voter, which has answered")
def test_a_founders_disk_from_when_it_was_alone_waits_for_the_others(machines):
    machines.found(1)
    roll_back = snapshot_now(machines, "n0")
    machines.start("n1", "n2")
    machines.settle()
    first = machines.order("paid")
    machines.kill()
    roll_back()
    machines.start("n0")
    expect_no_second_value(machines, "n0", first)
