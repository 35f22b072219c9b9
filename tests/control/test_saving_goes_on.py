"""While a sound majority of the voters exists, saving never stops for good."""

import contextlib
import os
import resource
import shutil
import socket
import subprocess
import time
from pathlib import Path

import pytest

import hopstep
from support import PATIENCE, eventually, run_hopstep, run_script
from support.machines import connected, order
from support.proxied_links import Links

SAVE = """
    import hopstep, os, sys
    node, count, size = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
    hopstep.init(node=node)
    make = hopstep.remote(lambda: os.urandom(size)).options(node=node)
    print(sum(len(hopstep.submit(make).result()) for _ in range(count)))
"""


@pytest.fixture
def save(write_script):
    """Saves results through a node. It is a process, as a `submit` that hangs has no time limit."""
    script = write_script(SAVE)

    def run(machines, name, count=1, size=42):
        file = machines.through(name)
        done = run_script(script, name, count, size, cluster=file, timeout=3 * PATIENCE)
        assert int(done.stdout) == count * size

    return run


@pytest.fixture
def make_links(make_machines):
    with contextlib.ExitStack() as stack:

        def make(count):
            links = stack.enter_context(contextlib.closing(Links(make_machines(count))))
            links.found()
            return links.machines, links

        yield make


@pytest.fixture
def delay_syncs():
    if not shutil.which("strace"):
        pytest.skip("it needs strace")
    tracers = []

    def delay(machines, name, by):
        pid = machines.processes[name].pid
        faults = "-e", "trace=fdatasync,fsync", "-e", f"inject=fdatasync,fsync:delay_enter={by}"
        tracer = subprocess.Popen(
            ["strace", "-f", "-qq", "-o", os.devnull, *faults, "-p", str(pid)]
        )
        tracers.append(tracer)
        status = Path(f"/proc/{pid}/status")
        eventually(
            lambda: tracer.poll() is not None or f"TracerPid:\t{tracer.pid}" in status.read_text()
        )
        if tracer.poll() is not None:
            pytest.skip("strace may not attach on this machine")

    yield delay
    for tracer in tracers:
        tracer.kill()
        tracer.wait()


@pytest.mark.parametrize("which", [0, 1])
def test_a_voter_that_is_cut_from_the_leader_saves_through_another(make_links, save, which):
    machines, links = make_links(3)
    leader = machines.leader()
    cut = [name for name in machines.names if name != leader][which]
    links.cut(cut, leader)
    save(machines, cut)


def test_a_connection_that_a_firewall_has_forgotten_is_not_used(make_links, save):
    machines, links = make_links(2)
    save(machines, "n1")
    time.sleep(6)
    links.forget(idle_for=5.5)
    save(machines, "n1")


def test_a_leader_that_reaches_too_few_voters_hands_over(make_links, save):
    machines, links = make_links(5)
    leader = machines.leader()
    dead, first, second, _ = (name for name in machines.names if name != leader)
    machines.kill(dead)
    links.cut(leader, first)
    links.cut(leader, second)
    save(machines, first)


def test_a_job_gets_through_a_link_that_takes_long_to_carry_it(make_links, save):
    machines, links = make_links(3)
    links.bytes_per_second = 250_000
    save(machines, machines.leader(), 1, 2_000_000)


def test_a_node_that_cannot_be_reached_waits_and_says_why(make_machines):
    machines = make_machines(3, listed=1)
    machines.found(1)
    machines.start("n1", options=(f"--advertise={machines.addresses['n2']}",))
    said = machines.hear("n1", "is serving|joins once the leader can connect to it at (.*): ")
    assert said[1] == machines.addresses["n2"]
    assert [node["name"] for node in machines.status()["nodes"]] == ["n0"]


@pytest.mark.parametrize("leads", [False, True], ids=["a follower", "the leader"])
def test_a_node_whose_port_is_closed_later_is_evicted(make_links, leads):
    machines, links = make_links(3)
    leader = machines.leader()
    shut = next(name for name in machines.names if (name == leader) == leads)
    other = next(name for name in machines.names if name != shut)
    links.ports[shut].shutdown(socket.SHUT_RDWR)
    began = time.monotonic()
    machines.hear(shut, f"declared {shut} lost")
    right = {name: "lost" if name == shut else "up" for name in machines.names}
    # It may know before the others do.
    eventually(lambda: {it["name"]: it["state"] for it in machines.status(other)["nodes"]} == right)
    # Its turn comes within four seconds, and then it is tried five times, a second apart.
    assert time.monotonic() - began < 15
    # A leader once restarted within a second, went on leading, and admitted itself.
    time.sleep(2)
    assert machines.said(shut).count("is serving") == 1


def test_nobody_is_evicted_while_no_port_opens(make_links):
    machines, links = make_links(3)
    for port in links.ports.values():
        port.shutdown(socket.SHUT_RDWR)
    time.sleep(12)
    assert not [name for name in machines.names if "lost" in machines.said(name)]


def test_a_leader_whose_disk_hangs_hands_over(make_machines, delay_syncs, save):
    machines = make_machines(3)
    machines.found()
    leader = machines.leader()
    delay_syncs(machines, leader, "600s")
    save(machines, next(name for name in machines.names if name != leader), 12, 5 << 20)


def test_voters_with_slow_disks_elect_a_leader(make_machines, delay_syncs, save):
    machines = make_machines(3)
    machines.found()
    leader = machines.leader()
    others = [name for name in machines.names if name != leader]
    for name in others:
        delay_syncs(machines, name, "700ms")
    machines.kill(leader)
    save(machines, others[0])


def test_a_spare_that_cannot_hold_the_store_is_passed_over(make_machines, save):
    machines = make_machines(7, listed=5)
    machines.found(5)
    for name in ("n5", "n6"):
        machines.start(name)
        machines.settle()
    resource.prlimit(machines.processes["n5"].pid, resource.RLIMIT_FSIZE, (20 << 20, -1))
    save(machines, "n0", 24, 5 << 20)
    machines.kill("n4")
    eventually(lambda: machines.voters() == ["n0", "n1", "n2", "n3", "n6"], 2 * PATIENCE)


def test_a_drain_that_would_take_the_majority_is_refused(make_cluster):
    cluster = make_cluster(nodes=3, workers=1, connect=False)
    result = order(cluster.file, "paid")
    run_hopstep("drain", "n2", cluster=cluster)
    done = run_hopstep("drain", "n1", cluster=cluster, check=False)
    assert done.returncode == 1 and "would leave 1 of the 3 voters" in done.stderr
    assert cluster.status()["n1"].state == "up"
    assert order(cluster.file, "paid") == result


@pytest.mark.parametrize("together", [True, False], ids=["all at once", "the idle ones first"])
def test_stopping_every_node_runs_no_job_twice(make_machines, tmp_path, together):
    machines, runs, gate = make_machines(3), tmp_path / "runs", tmp_path / "gate"
    machines.found()

    @hopstep.remote(max_retries=0, node="n0")
    def charge():
        with runs.open("a") as file:
            file.write("charged\n")
        while not gate.exists():
            time.sleep(0.01)
        return "paid"

    with connected(machines.through("n0")):
        job = hopstep.submit(charge).id
    eventually(runs.exists)
    for name in machines.names if together else ["n1", "n2"]:
        machines.processes[name].terminate()
    for name in ("n1", "n2"):
        machines.hear(name, "has drained")
    time.sleep(1)  # Time enough to go, if they would.
    if not together:
        machines.processes["n0"].terminate()
    gate.touch()
    assert [machines.processes[name].wait(PATIENCE) for name in machines.names] == [0] * 3

    machines.start(*machines.names)
    machines.settle()
    with connected(machines.file):
        assert hopstep.job(job).result(timeout=PATIENCE) == "paid"
    assert runs.read_text() == "charged\n"
