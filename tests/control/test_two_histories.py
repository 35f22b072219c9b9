"""Disks that go back in time, and tokens, must not give one cluster two histories."""

import contextlib
import re
import time
import uuid

import pytest
from test_missing_voters import go_on, waiting

import hopstep
from hopstep.exceptions import GetTimeoutError, ObjectLostError
from support import PATIENCE
from support.machines import TOKEN, connected, snapshot_now
from support.proxied_links import Links


def test_a_voter_that_was_cut_off_does_not_vouch_for_an_old_disk(make_machines):
    machines = make_machines(3)
    with contextlib.closing(Links(machines)) as links:
        at = {name: f"127.0.0.1:{port.getsockname()[1]}" for name, port in links.ports.items()}

        def start(*names):
            for name in names:
                machines.start(name, options=(f"--advertise={at[name]}", f"--join={at['n0']}"))

        links.found()
        roll_back = snapshot_now(machines, "n1")
        links.cut("n0", "n1")
        links.cut("n0", "n2")
        # Each election gives this history a higher term than the other would have.
        for turn in range(3):
            machines.order(f"during the cut {turn}", "n1")
            leader = machines.leader("n1")
            machines.kill(leader)
            start(leader)
        result = machines.order("paid", "n1")
        machines.kill("n1", "n2")
        roll_back()
        links.cuts.clear()
        start("n1")
        waiting(machines, "n2")
        start("n2")
        later = machines.order("later", "n1")
        machines.kill()
        start(*machines.names)
        machines.settle()
        assert [machines.order(key) for key in ("paid", "later")] == [result, later]


@pytest.mark.parametrize("is_rolled_back", [False, True], ids=["same disk", "old disk"])
def test_a_voter_that_saw_the_others_stop_vouches_only_for_a_disk_that_kept_all(
    make_machines, is_rolled_back
):
    machines = make_machines(3)
    machines.found()
    roll_back = snapshot_now(machines, "n1")
    result = machines.order("paid")
    # What n0 heard of n1 before that has lapsed by then.
    time.sleep(3)
    machines.kill("n1", "n2")
    if is_rolled_back:
        roll_back()
    machines.start("n1")
    if is_rolled_back:
        waiting(machines, "n2")
        machines.start("n2")
    assert machines.order("paid", "n1") == result


def test_a_token_that_stays_on_the_command_line_does_not_act_on_an_old_disk(make_machines):
    machines = make_machines(5)
    machines.found()
    machines.kill()
    names = machines.names[:4]
    roll_backs = {name: snapshot_now(machines, name) for name in names}
    machines.start(*names)
    options = (re.search(TOKEN, waiting(machines, "n4")["command"])[0],)
    machines.kill()
    machines.start(*names, options=options)
    machines.settle()
    (holder,) = (name for name in names if "starts again from" in machines.said(name))
    result = machines.order("paid")
    machines.kill()
    roll_backs[holder]()
    machines.start(holder, options=options)
    assert machines.hear(holder, "does not answer|is serving")[0] == "does not answer"
    machines.start(*set(names) - {holder}, options=options)
    machines.settle()
    assert machines.order("paid", holder) == result


def test_one_disk_from_before_the_token_holds_nothing_up(make_machines):
    machines = make_machines(5)
    machines.found()
    machines.kill()
    names = machines.names[:3]
    roll_back = snapshot_now(machines, "n1")
    machines.start(*names)
    go_on(machines, "n3", "n4")
    result = machines.order("paid")
    machines.settle()
    machines.kill()
    roll_back()
    machines.start(*names)
    machines.settle()
    assert machines.order("paid", "n1") == result


def test_a_job_that_the_token_gave_up_hands_out_no_result(make_machines, tmp_path):
    def draw():
        while not (tmp_path / "gate").exists():
            time.sleep(0.02)
        return uuid.uuid4()

    machines = make_machines(6, listed=5)
    machines.found(5)
    machines.start("n5")
    machines.settle()
    machines.order("before")
    early = machines.names[:3]
    roll_back = snapshot_now(machines, *early)
    with connected(machines.through("n5")):
        job = hopstep.submit(draw, key="paid")
        machines.kill(*machines.names[:5])
        roll_back()
        machines.start(*early)
        go_on(machines, "n3", "n4")
        with contextlib.suppress(GetTimeoutError, ObjectLostError):
            job.result(1)
        (tmp_path / "gate").touch()
        try:
            result = job.result(PATIENCE)
        except ObjectLostError:
            result = hopstep.submit(draw, key="paid").result(PATIENCE)
    assert machines.order("paid", "n0") == result.hex


def test_after_a_token_on_the_command_line_no_disk_confirms_a_result_alone(make_machines):
    machines = make_machines(5)
    machines.found()
    machines.kill()
    names = machines.names[:3]
    machines.start(*names)
    options = (re.search(TOKEN, waiting(machines, "n3", "n4")["command"])[0],)
    machines.kill()
    machines.start(*names, options=options)
    result = machines.order("paid")
    machines.kill()
    (holder,) = (name for name in names if "starts again from" in machines.said(name))
    machines.wipe(holder)
    machines.start(*names)
    go_on(machines, holder)
    assert machines.order("paid") == result
