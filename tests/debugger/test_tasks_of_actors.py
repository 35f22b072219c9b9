"""An actor's restart replaces none of its tasks, and a retry above it duplicates none."""

import os
import signal
import time

import pytest
from debugging import event, kinds, result

import hopstep
from hopstep.debug import Session
from hopstep.exceptions import ActorUnavailableError
from support import PATIENCE, eventually
from support.sessions import launch


def label(item):
    return f"shipped {item}"


@hopstep.remote(node="n2")
def ship(log, item, gate=None):
    with log.open("a") as file:
        print(item, file=file)
    while gate and not gate.exists():
        time.sleep(0.01)
    return label(item)


@hopstep.remote(max_restarts=1, node="n1")
class Dispatcher:
    def pid(self):
        return os.getpid()

    def start(self, *args):
        return ship.remote(*args)

    def send(self, *args):
        return hopstep.get(ship.remote(*args))


@hopstep.remote(node="n1")
def order(log):
    log.with_suffix(".pid").write_text(str(os.getpid()))
    dispatcher = Dispatcher.remote()
    return hopstep.get(dispatcher.send.remote(log, "tea"))


def restart(s, dispatcher, pid):
    def has_restarted():
        try:
            return result(launch(s, dispatcher.pid)) != pid
        except ActorUnavailableError:
            return False

    os.kill(pid, signal.SIGKILL)
    eventually(has_restarted)


def test_a_returned_task_stops_after_its_actor_has_restarted(s, log, gate):
    s.break_at("label")
    dispatcher = launch(s, Dispatcher)
    pid = result(launch(s, dispatcher.pid))
    ref = result(launch(s, dispatcher.start, log, "tea", gate))
    eventually(log.exists)
    restart(s, dispatcher, pid)
    gate.touch()
    s.wait(PATIENCE).resume()
    assert (result(ref), log.read_text().split()) == ("shipped tea", ["tea"])


def test_a_restarted_actors_equal_launch_is_a_task_of_its_own(s, log):
    s.break_at("label", temporary=True)
    dispatcher = launch(s, Dispatcher)
    pid = result(launch(s, dispatcher.pid))
    first = result(launch(s, dispatcher.start, log, "tea"))
    stop = s.wait(PATIENCE)
    restart(s, dispatcher, pid)
    assert result(result(launch(s, dispatcher.start, log, "tea"))) == "shipped tea"
    stop.resume()
    assert (result(first), log.read_text().split()) == ("shipped tea", ["tea", "tea"])
    assert not {"adopted", "orphaned"} & set(kinds(s))


def test_a_paused_task_outlives_the_machine_of_the_actor_that_returned_it(make_cluster, log):
    cluster = make_cluster(node="n0")
    with Session(node="n0") as s:
        s.break_at("label", temporary=True)
        dispatcher = launch(s, Dispatcher)
        ref = result(launch(s, dispatcher.start, log, "tea"))
        stop = s.wait(PATIENCE)
        cluster.kill("n1")
        event(s, "adopted")
        stop.resume()
        assert (result(ref), log.read_text().split()) == ("shipped tea", ["tea"])


@pytest.mark.parametrize("retried", ["maker", "call"])
def test_a_retry_above_an_actor_waits_for_its_paused_task(s, log, retried):
    s.break_at("label", temporary=True)
    if retried == "maker":
        ref = launch(s, order, log)
        stop = s.wait(PATIENCE)
        pid = int(log.with_suffix(".pid").read_text())
    else:
        dispatcher = launch(s, Dispatcher.options(max_task_retries=1))
        pid = result(launch(s, dispatcher.pid))
        ref = launch(s, dispatcher.send, log, "tea")
        stop = s.wait(PATIENCE)
    os.kill(pid, signal.SIGKILL)
    event(s, "relaunched")
    assert (log.read_text().split(), stop.eval("item")) == (["tea"], "'tea'")
    s.detach()
    assert result(ref) == "shipped tea"
