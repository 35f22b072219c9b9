"""Whatever a disk goes back to, and whenever voters stop, a key gets no second value."""

import contextlib
import re
import resource
import signal
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_missing_voters import go_on, waiting

import hopstep
from hopstep.exceptions import GetTimeoutError
from support import PATIENCE, eventually, run_hopstep
from support.machines import TOKEN, Machines, connected, snapshot_now
from support.proxied_links import Links, RejectingLinks

pytestmark = pytest.mark.timeout(280)
GIVEN_UP = "out of their reach before they boot"


@pytest.mark.parametrize("kind", [Links, RejectingLinks], ids=["short silence", "long rejection"])
def test_a_disk_from_during_a_cut_does_not_go_on_with_the_voter_behind_it(tmp_path, kind):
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
        waiting(machines, leader)
        machines.start(leader, options=(f"--advertise={at[leader]}", f"--join={at[apart]}"))
        assert machines.order("paid", old) == first


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_a_store_whose_name_has_run_elsewhere_does_not_go_on_with_a_voter_behind(tmp_path, fault):
    with (
        contextlib.closing(Machines(tmp_path, 4, listed=3)) as machines,
        contextlib.closing(Links(machines)) as links,
    ):
        links.found(3)
        machines.kill("n1") if fault == "kill" else machines.signal(signal.SIGSTOP, "n1")
        states = lambda: {it["name"]: it["state"] for it in machines.status("n0")["nodes"]}  # noqa: E731
        eventually(lambda: states().get("n1") == "lost", PATIENCE)
        links.start("n3", "n0", called="n1")
        machines.hear("n3", "is serving")
        eventually((machines.store("n3") / "stamp").exists, PATIENCE)
        first = links.order_without("n2", "paid", "n0", "n3")
        machines.signal(signal.SIGCONT, "n1") if fault == "freeze" else links.start("n1", "n2")
        machines.hear("n2", "n1 has a store from before its name ran on another")
        links.start("n0", "n2")
        machines.settle()
        assert machines.order("paid", "n1") == first
        # The old store has the vote again.
        machines.kill("n0")
        assert machines.order("next", "n1")


def lose_a_majority(machines):
    """Leaves n0 running with the only store, and gives the token that it prints."""
    machines.found(3)
    machines.kill()
    machines.wipe("n1", "n2")
    machines.start("n0")
    return machines.hear("n0", TOKEN)[0]


@pytest.mark.parametrize("stop", [Machines.kill, Machines.reboot])
def test_a_lost_majoritys_token_does_not_act_again_on_an_old_disk(make_machines, stop):
    machines = make_machines(3)
    token = lose_a_majority(machines)
    machines.kill()
    roll_back = snapshot_now(machines, "n0")
    machines.start("n0", options=(token,))
    machines.start("n1", "n2")
    machines.settle()
    first = machines.order("paid")
    stop(machines)
    roll_back()
    machines.start("n0", options=(token,))
    assert machines.hear("n0", f"is serving|{TOKEN}")[0] not in ("is serving", token)
    machines.start("n1", "n2")
    assert machines.order("paid", "n0") == first


def test_a_node_that_keeps_running_takes_its_token_from_a_file(make_machines):
    machines = make_machines(3)
    lose_a_majority(machines)
    token, file = machines.hear("n0", rf"write (\w+) to the file (\S+) .*{GIVEN_UP}").groups()
    (machines.dir / "n0" / file).write_text(f"{token}\n")
    machines.hear("n0", f"starts again from.*{GIVEN_UP}")
    assert machines.order("paid")


@pytest.mark.parametrize("stop", [Machines.kill, Machines.reboot])
def test_a_founders_disk_from_when_it_was_alone_waits_for_its_join_list(make_machines, stop):
    machines = make_machines(3)
    machines.start("n0", options=("--found", f"--join={machines.addresses['n0']}"))
    machines.settle()
    eventually((machines.dir / "n0/control/voters").exists, PATIENCE)
    roll_back = snapshot_now(machines, "n0")
    machines.start("n1", "n2")
    machines.settle()
    first = machines.order("paid")
    stop(machines)
    roll_back()
    machines.start("n0")
    waiting(machines, machines.addresses["n1"], machines.addresses["n2"])
    machines.start("n1", "n2")
    assert machines.order("paid", "n0") == first


@pytest.mark.parametrize("ending", ["they return", "a token"])
def test_a_founder_that_lists_nobody_waits_if_its_machine_knows_of_a_rollback(
    make_machines, ending
):
    machines = make_machines(3, listed=1)
    machines.found(1)
    eventually((machines.dir / "n0/control/voters").exists, PATIENCE)
    roll_back = snapshot_now(machines, "n0")
    machines.start("n1", "n2")
    machines.settle()
    first = machines.order("paid")
    machines.kill()
    roll_back()
    machines.start("n0")
    if ending == "a token":
        go_on(machines, "any node that joined later")
        assert machines.order("paid", "n0") != first
    else:
        waiting(machines, "any node that joined later")
        machines.start("n1", "n2")
        assert machines.order("paid", "n0") == first


def test_an_only_voter_needs_a_token_for_a_listed_node_only_after_a_reboot(make_machines):
    machines = make_machines(2)
    machines.found()
    first = machines.order("paid")
    machines.kill()
    machines.start("n0")
    assert machines.order("paid") == first
    machines.reboot()
    machines.start("n0")
    command = waiting(machines, machines.addresses["n1"])["command"]
    assert GIVEN_UP in run_hopstep(*command.split()[1:], cluster=machines.file).stdout
    assert machines.order("paid") == first


@pytest.mark.parametrize("ending", ["they return", "another token"])
def test_one_disk_confirms_nothing_if_the_others_stop_as_a_token_acts(make_machines, ending):
    machines, others = make_machines(3), ("n1", "n2")
    token = lose_a_majority(machines)
    machines.kill()
    machines.start(*others)
    for name in others:
        machines.hear(name, "is listening")
        # With no room for a store they get no vote, however late they are killed.
        resource.prlimit(machines.processes[name].pid, resource.RLIMIT_FSIZE, (1 << 16, -1))
    machines.start("n0", options=(token,))
    machines.hear("n0", "is serving")
    machines.kill(*others)
    with ThreadPoolExecutor() as pool, connected(machines.through("n0")):
        result = pool.submit(lambda: hopstep.submit(uuid.uuid4, key="paid").result(2 * PATIENCE))
        ends = lambda: result.done() or "too few others are left" in machines.said("n0")  # noqa: E731
        eventually(ends, 2 * PATIENCE)
        assert not result.done()
        missing = [machines.addresses[name] for name in others]
        waiting(machines, *missing)
        assert not result.done()
        if ending == "another token":
            go_on(machines, *missing)
            assert result.result(2 * PATIENCE)
            return
        machines.start(*others)
        first = result.result(2 * PATIENCE).hex
    machines.settle()
    machines.kill()
    machines.wipe("n0")
    machines.start(*machines.names)
    go_on(machines, "n0")
    assert machines.order("paid") == first


def test_a_majority_that_was_given_up_as_the_notice_says_saves_nothing(make_machines):
    machines = make_machines(5, listed=3)
    machines.found(3)
    machines.kill()
    machines.start("n0")
    token = machines.hear("n0", f"({TOKEN}).*{GIVEN_UP}")[1]
    machines.kill()
    for name in ("n1", "n2"):
        (machines.dir / name).rename(machines.dir / f"{name}.given-up")
    machines.start("n0", options=(token,))
    machines.start("n3", "n4")
    machines.settle()
    first = machines.order("paid")
    machines.kill()
    machines.wipe("n0")
    machines.start(*machines.names)
    go_on(machines, "n0")
    assert machines.order("paid", "n1") == first


def test_a_client_with_no_node_hands_out_no_result_that_a_restore_may_give_up(make_machines):
    def poll():
        with contextlib.suppress(GetTimeoutError, ConnectionError):
            return hopstep.job(job.id).result(0)

    machines = make_machines(1)
    machines.found()
    with connected(machines.file):
        job = hopstep.submit(uuid.uuid4)
        eventually(poll, PATIENCE)
        machines.kill()
        # Well before the client would give its node up.
        eventually(lambda: not poll(), 10)


def test_old_nodes_that_were_given_up_as_a_restore_says_save_nothing(make_machines, tmp_path):
    machines = make_machines(3)
    machines.found()
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    machines.kill()
    for name in machines.names:
        (machines.dir / name).rename(machines.dir / f"{name}.given-up")
    said = run_hopstep("restore", tmp_path / "backup", "--data-dir", machines.dir / "n2").stdout
    assert re.search(f"{GIVEN_UP}, or give .* new credentials", said, re.DOTALL)
    machines.start(*machines.names)
    assert len({machines.order("paid", name) for name in machines.names}) == 1
