"""A retry's call that differs from a paused one never gets its result, and waits for its resume."""

import os
import random
import signal
import time
import uuid

import pytest
from debuggees import await_file, note, notes
from debugging import assert_no_stop, at, event, kinds, result, running_task

import hopstep
from support import PATIENCE, eventually, launch, stop_in

CITIES = ["oslo", "rome", "bern"]


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=4, node="n0")


def attempt():
    return hopstep.current().attempt


@hopstep.remote(node="n1")
def masked():
    mask = random.SystemRandom().getrandbits(30)

    @hopstep.remote(node="n2")
    def add_mask(x):
        return x + mask

    return hopstep.get(add_mask.remote(42)) - mask


@hopstep.remote(node="n2")
def price_all(legs):
    return [120 * km for km in legs.values()]


@hopstep.remote(node="n1")
def quote():
    legs = dict(sorted({"oslo": 1, "rome": 2}.items(), reverse=attempt() > 1))
    return dict(zip(legs, hopstep.get(price_all.remote(legs)), strict=True))


@hopstep.remote(node="n2")
def grow(first, second):
    first.append(1)
    return len(second)


@hopstep.remote(node="n1")
def shares_at_first():
    first = []
    second = first if attempt() == 1 else []
    return hopstep.get(grow.remote(first, second)) == (first is second)


@pytest.mark.parametrize(
    ("parent", "child", "answer"),
    [
        (masked, "add_mask", 42),
        (quote, "price_all", {"oslo": 120, "rome": 240}),
        (shares_at_first, "grow", True),
    ],
    ids=["closure", "dict order", "sharing"],
)
def test_a_call_that_only_looks_equal_is_not_adopted(s, cluster, parent, child, answer):
    ref, stop = stop_in(s, child, parent)
    cluster.kill("n1")
    assert event(s, "relaunched").task_id == stop.task_id
    stop.resume()
    assert result(ref) == answer
    assert "adopted" not in kinds(s)


def test_a_new_closure_with_equal_variables_is_adopted(s, cluster):
    """Each attempt gives it another number. So large a pickle is compared by its bytes."""

    @hopstep.remote(node="n1")
    def parent():
        seen, table = [], bytes(300_000)

        def measure():
            return len(seen) + len(table)

        return hopstep.get(hopstep.remote(node="n2")(measure).remote())

    ref, stop = stop_in(s, "measure", parent)
    cluster.kill("n1")
    assert event(s, "adopted").task_id == stop.task_id
    stop.resume()
    assert result(ref) == 300_000


NOISE = {
    "none": lambda: 1,
    "time": time.time,
    "uuid": uuid.uuid4,
    "attempt": attempt,
    "put": lambda: [hopstep.put({"loaded": time.time()})],
    "order": lambda: sorted("abc", reverse=attempt() > 1),
}


@hopstep.remote(node="n2", num_cpus=0.25)
def fare(gate, log, city, noise):
    note(log, city)
    await_file(gate)
    is_boxed = isinstance(noise, list) and len(noise) == 1  # @fare
    return city, hopstep.get(noise[0]) if is_boxed else noise


@hopstep.remote(node="n3")
def broker(*args):
    return fare.remote(*args)


@hopstep.remote(node="n1", retry_exceptions=True)
def fares(gate, log, noise, how="remote", is_shuffled=False, fails=None):
    handles, given = {}, {}
    for city in CITIES[::-1] if is_shuffled and attempt() > 1 else CITIES:
        given[city] = NOISE[noise]()
        args = gate, log, city, given[city]
        if how == "submit":
            handles[city] = hopstep.submit(fare, *args)
        else:
            handles[city] = (
                hopstep.get(broker.remote(*args)) if how == "broker" else fare.remote(*args)
            )
        if how == "in turn":
            hopstep.wait([handles[city]])
    if fails and attempt() == 1:
        await_file(fails)
        raise OSError("the database hiccuped")
    got = {
        city: it.result() if how == "submit" else hopstep.get(it) for city, it in handles.items()
    }
    values = {city: hopstep.get(it[0]) if noise == "put" else it for city, it in given.items()}
    return all(got[city] == (city, values[city]) for city in CITIES)


def pause_one(s, gate, log, city, *args, is_attached=False, **kwargs):
    """Gives the job's ref and the stop, once the other cities have started too."""
    if is_attached:
        ref = fares.remote(gate, log, *args, **kwargs)
        eventually(lambda: len(notes(log)) == len(CITIES))
        for job in s.jobs():
            if any(task.function == "fare" for task in s.tasks(job.job_id)):
                s.attach(job.job_id)
    point = s.break_at(at("fare", __file__), f"city == {city!r}")
    if not is_attached:
        ref = launch(s, fares, gate, log, *args, **kwargs)
    gate.touch()
    stop = s.wait(PATIENCE)
    point.remove()
    return ref, stop


@pytest.mark.parametrize("noise", [it for it in NOISE if it != "none"])
def test_every_launch_that_may_be_the_twin_waits(s, cluster, gate, log, noise):
    ref, stop = pause_one(s, gate, log, "rome", noise)
    eventually(lambda: len(notes(log)) == 3)
    cluster.kill("n1")
    assert event(s, "relaunched").task_id == stop.task_id
    # With its noise behind a ref, this one repeats a known sibling, and so is no twin.
    again = ["oslo"] * (noise == "put")
    eventually(lambda: len(notes(log)) >= len(CITIES + again))
    assert_no_stop(s, 1)
    assert sorted(notes(log)) == sorted(CITIES + again)
    stop.resume()
    assert result(ref) is True


@pytest.mark.parametrize("is_attached", [False, True], ids=["marked", "attached"])
@pytest.mark.parametrize("how", ["remote", "broker", "submit"])
@pytest.mark.parametrize("noise", ["none", "time", "attempt"])
def test_calls_in_another_order_give_no_second_copy(s, cluster, gate, log, noise, how, is_attached):
    ref, stop = pause_one(s, gate, log, "bern", noise, how, True, is_attached=is_attached)
    is_equal = noise == "none" and how != "submit"
    cluster.kill("n1")
    assert event(s, "adopted" if is_equal else "relaunched").task_id == stop.task_id
    assert_no_stop(s, 1)
    assert notes(log).count("bern") == 1
    stop.resume()
    assert result(ref) is True
    assert notes(log).count("bern") == (1 if is_equal else 2)


def test_a_task_runs_once_if_a_sibling_was_taken_for_its_twin(s, cluster, gate, log):
    ref, stop = pause_one(s, gate, log, "oslo", "none", "in turn", True)
    cluster.kill("n1")
    event(s, "relaunched")
    stop.resume()
    assert (result(ref), notes(log).count("oslo")) == (True, 1)


@hopstep.remote(node="n2")
def toll(log, number, noise):
    note(log, number)
    return number  # @toll


@hopstep.remote(node="n1")
def tolls_in_turn(log, count, how):
    numbers = range(count)[:: -1 if how == "reordered" and attempt() > 1 else 1]
    noise = attempt() if how == "reordered" else 0
    box = hopstep.put if how == "refs" else int
    return sum(hopstep.get(toll.remote(log, box(number), noise)) for number in numbers)


@pytest.mark.parametrize("mode", ["marked", "caught"])
@pytest.mark.parametrize("how", ["same", "refs", "reordered"])
def test_a_long_loop_makes_no_second_copy_and_does_not_stick(s, cluster, log, how, mode):
    if mode == "caught":
        s.catch("toll", "number == 99")
        ref = tolls_in_turn.remote(log, 100, how)
    else:
        s.break_at(at("toll", __file__), "number == 99")
        ref = launch(s, tolls_in_turn, log, 100, how)
    stop = s.wait(PATIENCE)
    began = notes(log).count("99")
    cluster.kill("n1")
    assert event(s, "relaunched" if how == "reordered" else "adopted").task_id == stop.task_id
    assert notes(log).count("99") == began
    s.detach()
    assert result(ref) == sum(range(100))
    assert notes(log).count("99") == 1 or how == "reordered"


@hopstep.remote
def naps():
    time.sleep(0.02)


@hopstep.remote(node="n1")
def tolls_round_a_gate(gate, log, how):
    box = hopstep.put if how == "refs" else int
    table = bytes(300_000 if how == "large" else 0)
    table = [hopstep.put(table)] if how == "boxed" else table
    total = 0
    for number in range(100):
        if number == 50:
            await_file(gate)
        table = naps.remote() if how == "pending" else table
        total += hopstep.get(toll.remote(log, box(number), table))
    return total


@pytest.mark.parametrize("how", ["small", "large", "refs", "boxed", "pending"])
def test_a_loop_that_was_attached_midway_adopts_its_paused_task(s, cluster, gate, log, how):
    ref = tolls_round_a_gate.remote(gate, log, how)
    eventually(lambda: len(notes(log)) == 50)
    s.attach(running_task(s, "tolls_round_a_gate").job_id)
    s.break_at(at("toll", __file__), "number == 60")
    gate.touch()
    stop = s.wait(PATIENCE)
    cluster.kill("n1")
    assert event(s, "adopted").task_id == stop.task_id
    s.detach()
    assert result(ref) == sum(range(100))
    assert notes(log).count("60") == 1


@pytest.mark.parametrize("noise", ["none", "uuid"])
def test_a_parent_that_only_raised_makes_no_second_copy(s, gate, log, tmp_path, noise):
    ref, stop = pause_one(s, gate, log, "rome", noise, fails=tmp_path / "fails")
    (tmp_path / "fails").touch()
    event(s, "adopted" if noise == "none" else "relaunched")
    assert_no_stop(s, 1)
    assert notes(log).count("rome") == 1
    stop.resume()
    assert result(ref) is True


@hopstep.remote(node="n1")
def asks_brokers_in_turn(gate, log, is_boxed):
    table = [hopstep.put({"rate": 2})] if is_boxed else {"rate": 2}
    return hopstep.get([hopstep.get(broker.remote(gate, log, city, table)) for city in CITIES])


@pytest.mark.parametrize("is_boxed", [False, True])
def test_a_caught_task_whose_parent_returned_its_ref_is_adopted(s, cluster, gate, log, is_boxed):
    gate.touch()
    s.catch("fare", "city == 'bern'")
    ref = asks_brokers_in_turn.remote(gate, log, is_boxed)
    stop = s.wait(PATIENCE)
    cluster.kill("n1")
    assert event(s, "adopted").task_id == stop.task_id
    s.detach()
    assert result(ref) == [(city, {"rate": 2}) for city in CITIES]
    assert notes(log).count("bern") == 1


@hopstep.remote(node="n1")
def leg(log):
    note(log, hopstep.current().task_id)  # @leg


@hopstep.remote(node="n2")
def middle(log, returns_the_ref):
    return leg.remote(log) if returns_the_ref else hopstep.get(leg.remote(log))


@hopstep.remote(node="n1")
def route(log, returns_the_ref):
    value = hopstep.get(middle.remote(log, returns_the_ref))
    return hopstep.get(value) if returns_the_ref else value


@pytest.mark.parametrize("returns_the_ref", [False, True])
def test_a_task_that_is_lost_with_its_grandparent_stops_again(s, cluster, log, returns_the_ref):
    s.break_at(at("leg", __file__))
    ref = launch(s, route, log, returns_the_ref)
    s.wait(PATIENCE)
    cluster.kill("n1")
    event(s, "breakpoints_kept")
    stop = eventually(lambda: next((it for it in s.stops() if it.node != "n1"), None))
    time.sleep(1)
    assert (len(s.stops()), notes(log)) == (1, [])
    stop.resume()
    assert (result(ref), notes(log)) == (None, [stop.task_id])


@hopstep.remote(node="n2", timeout=3)
def reads_late(boxed, noise):
    value = hopstep.get(boxed[0])  # @reads_late
    return value


@hopstep.remote(node="n1", timeout=5)
def waits_briefly(pids):
    note(pids, os.getpid())
    return hopstep.get(reads_late.remote([hopstep.put(7)], time.time()), timeout=2)


@pytest.mark.parametrize("lost", ["machine", "worker"])
def test_an_orphan_keeps_its_values_and_its_twins_callers_wait(s, cluster, log, lost):
    ref, stop = stop_in(s, at("reads_late", __file__), waits_briefly, log)
    eventually(lambda: stop.describe("boxed[0]").value == "7")
    if lost == "machine":
        cluster.kill("n1")
    else:
        os.kill(int(notes(log)[0]), signal.SIGKILL)
    event(s, "relaunched")
    assert_no_stop(s, 6)
    stop = stop.next()
    assert stop.eval("value") == "7"
    stop.resume()
    assert (result(ref), len(notes(log))) == (7, 2)
