"""A result that comes while its waiter stalls is in time, as it is with no debugger."""

import signal
import subprocess
import sys
import time

import pytest

import hopstep
from hopstep.debug import Session
from hopstep.exceptions import GetTimeoutError
from support import PATIENCE, environment, eventually, launch, location_of, suspend
from traces import until

TIMEOUT = 1.0
# A longer one would have the node evicted, and its task retried.
STALL = TIMEOUT + 0.6


@hopstep.remote(node="n2")
def price(folder):
    (folder / "began").touch()
    until((folder / "asks").exists)  # @price
    # If the stall is late, the result must still be in time.
    until((folder / "go").exists, 0.3)
    return 42


@hopstep.remote(node="n1")
def route(folder, by):
    ref = price.remote(folder)
    until((folder / "began").exists)
    (folder / "asks").touch()
    try:
        if by == "wait" and not hopstep.wait([ref], timeout=TIMEOUT)[0]:
            return "the fallback"
        return hopstep.get(ref, timeout=TIMEOUT)
    except GetTimeoutError:
        return "the fallback"


@pytest.mark.parametrize("is_paused", [False, True], ids=["only marked", "paused"])
@pytest.mark.parametrize("by", ["get", "wait"])
def test_a_task_has_a_result_that_came_in_its_stall(make_cluster, tmp_path, by, is_paused):
    cluster = make_cluster(3, 2, node="n0")
    with Session(node="n0") as s:
        # A cold worker's set-up is taken out of the result's time, which would hide the stall.
        (warm_up := tmp_path / "warm-up").mkdir()
        hopstep.get(launch(s, route, warm_up, by), timeout=PATIENCE)
        if is_paused:
            s.break_at(location_of(__file__, "price"))
        ref = launch(s, route, tmp_path, by)
        if is_paused:
            s.wait(PATIENCE)
        eventually((tmp_path / "asks").exists, PATIENCE)
        time.sleep(0.1)
        cluster.freeze("n1")
        (tmp_path / "go").touch()
        for stop in s.stops():
            stop.resume()
        time.sleep(STALL)
        cluster.thaw("n1")
        assert hopstep.get(ref, timeout=PATIENCE) == 42


@pytest.mark.parametrize(
    "call",
    [
        "hopstep.get(ref, timeout=TIMEOUT)",
        "hopstep.get(hopstep.wait([ref], timeout=TIMEOUT)[0][0])",
        "job.result(timeout=TIMEOUT)",
    ],
    ids=["get", "wait", "result"],
)
def test_a_client_has_a_result_that_came_while_it_was_suspended(
    s, cluster, write_script, tmp_path, call
):
    launches = "job = hopstep.submit(fare)" if "job" in call else "ref = fare.remote()"
    script = write_script(f"""
        import pathlib, sys, hopstep
        TIMEOUT = {TIMEOUT}
        @hopstep.remote
        def fare():
            pathlib.Path({str(tmp_path / "ran")!r}).touch()
            return 42
        {launches}
        input()
        print("asks", flush=True)
        print({call})
    """)
    s.catch("fare")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, script], env=environment(cluster), **pipes) as client:
        try:
            s.wait(PATIENCE)
            print(file=client.stdin, flush=True)
            assert client.stdout.readline() == "asks\n"
            time.sleep(0.1)
            suspend(client)
            s.detach()
            eventually((tmp_path / "ran").exists, PATIENCE)
            time.sleep(STALL)
            client.send_signal(signal.SIGCONT)
            assert client.communicate(timeout=PATIENCE)[0] == "42\n"
        finally:
            client.kill()
