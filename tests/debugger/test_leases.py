"""A session ends by its own word or the voters', and no other silence costs it a pause."""

import signal
import subprocess
import sys
import time
from contextlib import contextmanager

import pytest
from debuggees import noted, notes
from debugging import at, event, result, running_task

from hopstep.debug import Session
from support import PATIENCE, environment, eventually, stop_in, suspend
from support.tunnel import tunnel

PAST_THE_GRACE_TIME = 22


@contextmanager
def process(script, *arguments):
    command = [sys.executable, script, *arguments]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, env=environment(), **pipes) as child:
        try:
            yield child
        finally:
            child.kill()


def freeze(child, seconds):
    child.send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    child.send_signal(signal.SIGCONT)


CLIENT = """
    import sys
    import hopstep

    hopstep.init(sys.argv[1], node="n0")

    @hopstep.remote(node="n2")
    def leaf(log):
        with open(log, "a") as file:
            file.write("ran\\n")
        return 7

    @hopstep.remote(node="n1", max_retries=int(sys.argv[3]))
    def top(log):
        return hopstep.get(leaf.remote(log)) + 1

    print(hopstep.get(top.remote(sys.argv[2])))
"""


@pytest.mark.parametrize("is_closed", [True, False], ids=["closed", "silent"])
@pytest.mark.parametrize("retries", ["0", "3"])
def test_a_frozen_client_causes_no_second_copy(make_cluster, write_script, log, retries, is_closed):
    cluster = make_cluster(nodes=3)
    with Session() as s, tunnel(cluster, log.parent) as (file, hang_up):
        s.catch("leaf")
        with process(write_script(CLIENT), file, log, retries) as client:
            stop = s.wait(PATIENCE)
            suspend(client)
            if is_closed:
                hang_up(client)
            freeze(client, 40)
            # A client that has kept its channel retries nothing, so there is no event to wait for.
            event(s, "adopted") if is_closed else time.sleep(2)
            assert (stop.eval("1 + 1"), notes(log), client.poll()) == ("2", [], None)
            stop.resume()
            assert (client.communicate(timeout=PATIENCE)[0], notes(log)) == ("8\n", ["ran"])


IMPATIENT = """
    import os, sys, time
    import hopstep

    hopstep.init(sys.argv[1])

    @hopstep.remote
    def slow(gate):
        while not os.path.exists(gate):
            time.sleep(0.01)
        breakpoint()
        return 7

    print(hopstep.get(slow.remote(sys.argv[2]), timeout=8))
"""


@pytest.mark.parametrize("news", ["hold", "result"])
def test_a_client_that_wakes_reads_what_has_come_before_it_times_out(
    make_cluster, write_script, gate, news
):
    cluster = make_cluster(nodes=2)
    with Session() as s, process(write_script(IMPATIENT), cluster.file, gate) as client:
        task = running_task(s, "slow")
        if news == "hold":
            s.attach(task.job_id)
        suspend(client)
        gate.touch()
        stop = s.wait(PATIENCE) if news == "hold" else None
        freeze(client, 9)
        if stop:
            time.sleep(1)
            stop.resume()
        assert client.communicate(timeout=PATIENCE)[0] == "7\n"


def test_a_silent_machine_that_is_not_evicted_keeps_its_pause(make_cluster, log):
    cluster, majority = make_cluster(nodes=5, node="n0"), ("n2", "n3", "n4")
    with Session() as s:
        ref, _ = stop_in(s, at("noted"), noted.options(node="n2"), log, 4)
        cluster.freeze(*majority)
        time.sleep(PAST_THE_GRACE_TIME)
        cluster.thaw(*majority)
        assert event(s, "machine_back").detail.endswith("is still paused")
        stop = s.wait(PATIENCE)
        assert (stop.attempt, notes(log)) == (1, ["began"])
        stop.resume()
        assert (result(ref), notes(log)) == (8, ["began", "ended"])


DEBUGGER = """
    import sys
    import hopstep
    from hopstep.debug import Session, SessionClosed

    hopstep.init(sys.argv[1])

    @hopstep.remote
    def double(x):
        return x * 2

    def debug():
        with session.marking():
            ref = double.remote(4)
        session.wait(20).resume()
        return hopstep.get(ref)

    session = Session(sys.argv[1])
    session.break_at("double")
    if sys.argv[2] == "catch":
        session.catch("other")
    print(debug(), flush=True)
    input()
    try:
        print(debug())
    except SessionClosed as error:
        print(str(error).split(":")[0])
"""


@pytest.mark.parametrize(("holds", "then"), [("nothing", "8"), ("catch", "the session expired")])
def test_a_frozen_debugger_expires_only_if_it_has_work(cluster, write_script, holds, then):
    with process(write_script(DEBUGGER), cluster.file, holds) as debugger, Session() as s:
        assert debugger.stdout.readline() == "8\n"
        freeze(debugger, PAST_THE_GRACE_TIME)
        if holds == "nothing":
            eventually(lambda: sum(each.answered for each in s.sessions()) == 2)
        assert debugger.communicate("\n", PATIENCE)[0] == then + "\n"
