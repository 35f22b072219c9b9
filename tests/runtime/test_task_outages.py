"""A client that reaches no node for a while."""

import contextlib
import signal
import subprocess
import sys
import time

import pytest
from runtime_tasks import echo, gated

import hopstep
from support import PATIENCE, environment, eventually, is_running, suspend
from support.relayed import RelayedNodes


def can_launch():
    try:
        return [echo.remote("again")]
    except ConnectionError:
        return None


@pytest.mark.timeout(180)
def test_a_long_outage_fails_only_the_waits_that_need_the_cluster(make_cluster, tmp_path):
    cluster = make_cluster(3, 2)
    held = [echo.remote("read before"), hopstep.put(42)]
    assert hopstep.get(held) == ["read before", 42]
    pending = gated.options(max_retries=1).remote(tmp_path / "gate", "late")
    cluster.freeze(*cluster.names)

    with pytest.raises(ConnectionError, match="no node has answered for 60 s"):
        hopstep.get(pending, timeout=90)
    assert hopstep.get(held) == ["read before", 42]
    assert hopstep.wait([pending], timeout=0) == ([], [pending])
    assert not can_launch()
    with pytest.raises(ConnectionError):
        hopstep.submit(echo, "never")

    (tmp_path / "gate").touch()
    cluster.thaw(*cluster.names)
    again = eventually(can_launch, PATIENCE)
    assert hopstep.get([*held, pending, *again], timeout=PATIENCE) == [
        "read before",
        42,
        "late",
        "again",
    ]


def test_a_freeze_of_all_nodes_costs_a_task_one_retry_at_most(make_cluster):
    cluster = make_cluster(8, 1)
    for name in cluster.names:
        hopstep.get(echo.options(node=name).remote(name))
        # So that each idle channel has its own last ping.
        time.sleep(0.5)
    cluster.freeze(*cluster.names)
    ref = echo.options(max_retries=1).remote(42)
    assert hopstep.wait([ref], timeout=22) == ([], [ref])
    cluster.thaw(*cluster.names)
    assert hopstep.get(ref, timeout=PATIENCE) == 42


def test_one_outage_costs_a_task_one_retry(tmp_path):
    with RelayedNodes(tmp_path, 8) as nodes:
        for name in hopstep.nodes():
            hopstep.get(echo.options(node=name).remote(name))
            # Each idle channel ends 15 s after its own last ping, so they end one by one.
            time.sleep(0.5)
        nodes.cut_off("client")
        nodes.hang_up_on_client()
        ref = echo.options(max_retries=1).remote(42)
        assert hopstep.wait([ref], timeout=22) == ([], [ref])
        nodes.mend()
        assert hopstep.get(ref, timeout=PATIENCE) == 42


@hopstep.remote
def noted(runs, gate):
    with runs.open("a") as file:
        file.write("x")
    while not gate.exists():
        time.sleep(0.05)
    return "done"


def test_a_client_that_is_cut_off_keeps_its_running_tasks(tmp_path):
    runs, gate = {retries: tmp_path / f"runs{retries}" for retries in (0, 3)}, tmp_path / "gate"
    with RelayedNodes(tmp_path, 3) as nodes:
        refs = [noted.options(max_retries=most).remote(file, gate) for most, file in runs.items()]
        eventually(lambda: all(file.exists() for file in runs.values()))
        nodes.cut_off("client")
        refs.append(noted.remote(tmp_path / "late", gate))
        time.sleep(22)
        nodes.mend()
        gate.touch()
        assert hopstep.get(refs, timeout=PATIENCE) == ["done"] * 3
    assert [file.read_text() for file in (*runs.values(), tmp_path / "late")] == ["x"] * 3


SLEEPER = """
    import os, sys, time, hopstep

    @hopstep.remote(max_retries=int(sys.argv[3]), node=sys.argv[4])
    def work(runs, gate):
        with open(runs, "a") as file:
            print(os.getpid(), file=file)
        while not os.path.exists(gate):
            time.sleep(0.05)
        return "done"

    hopstep.init(node="n0")
    try:
        print(hopstep.get(work.remote(*sys.argv[1:3])))
    except hopstep.exceptions.WorkerCrashedError as error:
        print(str(error).split(" ", 2)[2])
"""


@pytest.mark.timeout(180)
def test_a_suspended_clients_work_is_kept_for_a_minute(make_cluster, write_script, tmp_path):
    """Its cases share one minute."""
    cluster, gate = make_cluster(2, 4, connect=False), tmp_path / "gate"
    words = [sys.executable, write_script(SLEEPER)]

    def start(name, retries, node):
        command = [*words, tmp_path / name, gate, str(retries), node]
        client = subprocess.Popen(command, env=environment(cluster), stdout=-1, text=True)
        cleanup.enter_context(client)
        cleanup.callback(client.kill)
        eventually(lambda: (tmp_path / name).exists() and workers(name))
        return name, client

    def workers(name):
        return [int(pid) for pid in (tmp_path / name).read_text().split()]

    with contextlib.ExitStack() as cleanup:
        back = dict([start("near", 0, "n0"), start("far", 0, "n1"), start("retries", 3, "n1")])
        late = dict([start("late", 0, "n1"), start("late with retries", 1, "n0")])
        _, killed = start("killed", 0, "n1")
        killed.kill()
        for client in (back | late).values():
            suspend(client)
        wake_at = time.monotonic() + 57
        eventually(lambda: not is_running(*workers("killed")), 40)
        time.sleep(wake_at - time.monotonic())
        for client in back.values():
            client.send_signal(signal.SIGCONT)
        eventually(lambda: not any(is_running(*workers(name)) for name in late), 40)
        gate.touch()
        for client in late.values():
            client.send_signal(signal.SIGCONT)
        ends = {
            name: (client.communicate(timeout=PATIENCE)[0].strip(), len(workers(name)))
            for name, client in (back | late).items()
        }
    assert ends == dict.fromkeys(back, ("done", 1)) | {
        "late": ("was lost while its client was suspended, or reached no node", 1),
        "late with retries": ("done", 2),
    }
