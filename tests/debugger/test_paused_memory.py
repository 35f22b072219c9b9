"""A task that needs a paused task's memory goes to another node, or waits for the resume."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from debugging import event, result

import hopstep
from hopstep.debug import Session, StillWaiting, StopRefused
from hopstep.exceptions import RefusedError
from support import PATIENCE, eventually, launch, stop_in
from support.by_hand import NodesByHand
from traces import lines, note, until

RESERVED = 700 << 20


def filled():
    pass


@hopstep.remote(memory=RESERVED, max_retries=0)
def fill():
    table = bytearray(b"x") * (650 << 20)
    filled()
    return len(table) >> 20


@hopstep.remote(memory=RESERVED, max_retries=0)
def where():
    return hopstep.current().node


def await_limit(node):
    """A node admits anything until it has measured its memory."""

    def refuses():
        with contextlib.suppress(RefusedError):
            return not result(where.options(node=node, memory=1 << 50).remote())
        return True

    eventually(refuses, PATIENCE, f"{node} to know its memory")


def catch_fill(session, *args, function=fill, **options):
    """Production waits only for a pause in production."""
    session.catch(function.__name__)
    ref = function.options(**options).remote(*args)
    stop = session.wait(PATIENCE)
    session.break_at("filled", temporary=True)
    stop.resume()
    return ref, session.wait(PATIENCE)


def test_production_releases_a_pause_in_an_engineers_own_job(make_cluster):
    make_cluster(1, 2, memory="1G")
    await_limit("n0")
    with Session() as session:
        ref, _ = stop_in(session, "filled", fill)
        assert result([where.remote(), ref]) == ["n0", 650]
        assert "memory" in event(session, "shared_actor").detail


def test_a_marked_task_waits_for_memory_that_a_paused_task_uses(make_cluster, tmp_path):
    @hopstep.remote(memory=RESERVED, max_retries=0)
    def sibling():
        note(tmp_path / "began")
        return len(bytearray(b"x") * (650 << 20)) >> 20

    make_cluster(1, 2, memory="1G")
    await_limit("n0")
    with Session() as session:
        ref, stop = stop_in(session, "filled", fill)
        second = launch(session, sibling)
        # Long enough for the node to count as stalled.
        time.sleep(4)
        assert not lines(tmp_path / "began")
        stop.resume()
        assert result([ref, second]) == [650, 650]


def test_that_wait_does_not_count_against_a_timeout(make_cluster, tmp_path):
    @hopstep.remote
    def caller():
        ref = where.remote()
        note(tmp_path / "waits")
        return hopstep.get(ref, timeout=5)

    make_cluster(1, 2, memory="1G")
    await_limit("n0")
    with Session() as session:
        ref, stop = stop_in(session, "filled", fill)
        second = launch(session, caller)
        eventually(lambda: lines(tmp_path / "waits"), PATIENCE)
        time.sleep(6)
        stop.resume()
        assert result([ref, second]) == [650, "n0"]


def test_a_step_over_a_wait_lets_the_child_start_in_its_parents_memory(make_cluster):
    @hopstep.remote(memory=RESERVED, max_retries=0)
    def parent():
        table = bytearray(b"x") * (650 << 20)
        node = hopstep.get(where.remote())
        return len(table) >> 20, node

    make_cluster(1, 2, memory="1G")
    await_limit("n0")
    with Session() as session:
        ref, stop = stop_in(session, "parent", parent)
        stop = stop.next(timeout=PATIENCE).next(timeout=PATIENCE)
        assert stop.eval("node") == "'n0'"
        stop.resume()
        assert result(ref) == (650, "n0")


def test_so_does_a_step_beside_another_child_that_is_paused(make_cluster, tmp_path):
    @hopstep.remote
    def small():
        filled()

    @hopstep.remote(memory=RESERVED, max_retries=0)
    def parent():
        table = bytearray(b"x") * (650 << 20)
        first = small.remote()
        until((tmp_path / "go").exists)
        breakpoint()
        node = hopstep.get(where.remote())
        hopstep.get(first)
        return len(table) >> 20, node

    make_cluster(1, 2, memory="1G")
    await_limit("n0")
    with Session() as session:
        ref, child = stop_in(session, "filled", parent)
        note(tmp_path / "go")
        stop = session.wait(PATIENCE)
        while "node" not in stop.locals():
            stop = stop.next(timeout=PATIENCE)
        child.resume()
        stop.resume()
        assert result(ref) == (650, "n0")


def test_production_leaves_a_node_whose_memory_a_paused_task_uses(make_cluster):
    make_cluster(2, 2, memory="1G")
    await_limit("n0")
    with Session() as session:
        ref, stop = catch_fill(session, node="n0")
        refs = [where.remote() for _ in range(8)]
        pinned = where.options(node="n0").remote()
        eventually(lambda: len(hopstep.wait(refs, num_returns=8, timeout=0)[0]) == 8, PATIENCE)
        stop.resume()
        assert result([ref, pinned, *refs]) == [650, "n0", *["n1"] * 8]


def test_it_comes_back_from_a_node_that_has_no_room_either(make_cluster, tmp_path):
    @hopstep.remote(memory=RESERVED, node="n1")
    def long():
        note(tmp_path / "began")
        until((tmp_path / "over").exists, 4 * PATIENCE)

    make_cluster(2, 2, memory="1G")
    await_limit("n0")
    await_limit("n1")
    holder = long.remote()
    eventually(lambda: lines(tmp_path / "began"), PATIENCE)
    with Session() as session:
        ref, stop = catch_fill(session, node="n0")
        refs = [where.remote() for _ in range(16)]
        # Those that went to n0 have left it by then.
        time.sleep(3)
        stop.resume()
        assert result(ref) == 650
    done = hopstep.wait(refs, timeout=PATIENCE)[0]
    note(tmp_path / "over")
    assert result(done) == ["n0"]
    result([holder, *refs])


def test_it_waits_there_if_no_other_node_is_large_enough(tmp_path):
    with NodesByHand(tmp_path, "n0", "n1") as nodes:
        nodes.start("n0", "--workers", 2, "--memory", "1G")
        nodes.start("n1", "--workers", 2, "--memory", "512M")
        with hopstep.init(nodes.file), Session() as session:
            await_limit("n0")
            await_limit("n1")
            ref, stop = catch_fill(session)
            refs = [where.remote() for _ in range(8)]
            time.sleep(5)
            assert not hopstep.wait(refs, timeout=0)[0]
            stop.resume()
            assert result([ref, *refs]) == [650, *["n0"] * 8]


@hopstep.remote(memory=RESERVED, max_retries=0)
def hold(folder):
    note(folder / "began")
    until((folder / "over").exists, 4 * PATIENCE)


def test_a_step_waits_for_memory_that_production_has_reserved(make_cluster, tmp_path):
    @hopstep.remote
    def parent():
        return hopstep.get(where.remote())

    make_cluster(1, 4, memory="1G")
    await_limit("n0")
    holder = hold.remote(tmp_path)
    eventually(lambda: lines(tmp_path / "began"), PATIENCE)
    with Session() as session:
        ref, stop = stop_in(session, "parent", parent)
        with pytest.raises(StillWaiting):
            stop.into(timeout=4)
        note(tmp_path / "over")
        stop = session.wait(PATIENCE)
        assert stop.function == "where"
        stop.resume()
        assert result([ref, holder]) == ["n0", None]


def test_a_step_that_waits_for_a_paused_child_lets_no_other_job_in(make_cluster, tmp_path):
    @hopstep.remote
    def small():
        filled()

    @hopstep.remote(memory=RESERVED, max_retries=0, node="n0")
    def parent():
        table = bytearray(b"x") * (650 << 20)
        first = small.remote()
        until((tmp_path / "go").exists)
        breakpoint()
        hopstep.get(first)
        return len(table) >> 20

    make_cluster(2, 2, memory="1G")
    await_limit("n0")
    with Session() as session:
        ref, _ = stop_in(session, "filled", parent)
        note(tmp_path / "go")
        stop = session.wait(PATIENCE)
        with contextlib.suppress(StillWaiting):
            while True:
                stop = stop.next(timeout=3)
        marked = launch(session, where.options(node="n0"))
        refs = [where.remote() for _ in range(8)]
        eventually(lambda: len(hopstep.wait(refs, num_returns=8, timeout=0)[0]) == 8, PATIENCE)
        assert not hopstep.wait([marked], timeout=0)[0]
    assert result([ref, marked, *refs]) == [650, "n0", *["n1"] * 8]


def test_a_task_that_waits_for_a_resume_holds_back_none_that_fits(make_cluster):
    make_cluster(1, 4, memory="2G")
    await_limit("n0")
    with Session() as session:
        ref, stop = stop_in(session, "filled", fill)
        large = launch(session, where.options(memory=1800 << 20))
        # For it to be first in the queue.
        time.sleep(1)
        small = where.remote()
        eventually(lambda: hopstep.wait([small], timeout=0)[0], PATIENCE)
        stop.resume()
        assert result([ref, large, small]) == [650, "n0", "n0"]


@pytest.mark.parametrize("freed", ["n1", "n2"])
def test_detours_go_to_each_node_in_turn(make_cluster, tmp_path, freed):
    @hopstep.remote(node="n0")
    def caller():
        # A child tries its parent's node first.
        return hopstep.get(where.remote())

    make_cluster(3, 2, memory="1G")
    holders = []
    for node in "n1", "n2":
        (tmp_path / node).mkdir()
        holders.append(hold.options(node=node).remote(tmp_path / node))
        eventually((tmp_path / node / "began").exists, PATIENCE)
    with Session() as session:
        ref, stop = catch_fill(session, node="n0")
        production = caller.remote()
        # It has been to both by then.
        assert not hopstep.wait([production], timeout=7)[0]
        note(tmp_path / freed / "over")
        assert result(production) == freed
    for node in "n1", "n2":
        note(tmp_path / node / "over")
    assert result([ref, *holders]) == [650, None, None]


def test_a_caught_task_keeps_its_place_in_the_queue_for_memory(make_cluster, tmp_path):
    @hopstep.remote(memory=RESERVED)
    def price(gate):
        note(tmp_path / "began")
        until((tmp_path / gate).exists, 4 * PATIENCE)

    make_cluster(1, 4, memory="1G")
    await_limit("n0")
    with Session() as session:
        session.catch("price", "gate == 'second'")
        refs = [price.remote("first")]
        eventually(lambda: lines(tmp_path / "began"), PATIENCE)
        refs += [price.remote("second"), price.remote("third")]
        # For both to be in the queue.
        time.sleep(1)
        note(tmp_path / "first")
        session.wait(PATIENCE)
        note(tmp_path / "second")
        note(tmp_path / "third")
    result(refs)


def test_later_production_does_not_keep_a_step_waiting(make_cluster):
    @hopstep.remote(memory=450 << 20)
    def parent():
        return hopstep.get(where.remote())

    def produce():
        while not is_over.is_set():
            hopstep.get(hopstep.remote(memory=450 << 20)(time.sleep).remote(0.5))

    make_cluster(1, 4, memory="1G")
    await_limit("n0")
    is_over = threading.Event()
    with ThreadPoolExecutor() as pool, Session() as session:
        ref, stop = stop_in(session, "parent", parent)
        try:
            for _ in range(3):
                pool.submit(produce)
            # For production to fill what the parent leaves.
            time.sleep(2)
            assert stop.into(timeout=PATIENCE).function == "where"
        finally:
            is_over.set()
    assert result(ref) == "n0"


@hopstep.remote(memory=RESERVED, max_retries=0)
def fill_late(folder):
    note(folder / "began")
    filled()
    table = bytearray(b"x") * (650 << 20)
    # For the node to see it.
    time.sleep(1)
    return len(table) >> 20


def test_a_resumed_task_has_the_memory_that_it_reserved(make_cluster, tmp_path):
    make_cluster(1, 2, memory="1G")
    with Session() as session:
        ref, stop = catch_fill(session, tmp_path, function=fill_late)
        production = fill_late.remote(tmp_path)
        # Long enough for the node to count as stalled.
        time.sleep(3)
        assert len(lines(tmp_path / "began")) == 1
        stop.resume()
        assert result([ref, production]) == [650, 650]


def test_a_step_stays_out_of_the_memory_of_anothers_paused_task(make_cluster, tmp_path):
    @hopstep.remote
    def parent():
        return hopstep.get(fill.remote())

    make_cluster(1, 2, memory="1G")
    with Session() as first, Session() as second:
        ref, paused = stop_in(first, "filled", fill_late, tmp_path)
        other, stop = stop_in(second, "parent", parent)
        with pytest.raises(StillWaiting):
            stop.into(timeout=3)
        paused.resume()
        assert second.wait(PATIENCE).function == "fill"
    assert result([ref, other]) == [650, 650]


@pytest.mark.parametrize("polls", [False, True])
def test_production_leaves_a_task_that_waits_for_a_pause_elsewhere(make_cluster, tmp_path, polls):
    @hopstep.remote(node="n1")
    def child():
        filled()

    @hopstep.remote(memory=RESERVED, node="n0")
    def waiter(refs):
        refs = refs or [child.remote()]
        note(tmp_path / "waits")
        while not hopstep.wait(refs, timeout=0 if polls else None)[0]:
            time.sleep(0.05)

    make_cluster(2, 4, memory="1G")
    with Session() as session:
        if polls:
            ref, _ = stop_in(session, "filled", waiter, [])
        else:
            ref = waiter.remote([stop_in(session, "filled", child)[0]])
        eventually((tmp_path / "waits").exists, PATIENCE)
        assert result([where.remote() for _ in range(8)]) == ["n1"] * 8
    assert result(ref) is None


def test_production_leaves_a_pause_at_once(make_cluster):
    @hopstep.remote(node="n0")
    def caller():
        return {hopstep.get(where.remote()) for _ in range(100)}

    make_cluster(2, 2, memory="1G")
    with Session() as session:
        ref, _ = stop_in(session, "filled", fill.options(node="n0"))
        # A wait of even a second for each would not end in time.
        assert result(caller.remote()) == {"n1"}
    assert result(ref) == 650


@hopstep.remote(memory=300 << 20, max_retries=0)
def third(lane):
    filled()
    return lane


def test_hits_past_a_nodes_budget_run_on_and_are_reported(make_cluster):
    make_cluster(1, 4, memory="1G")
    with Session() as session:
        point = session.break_at("filled")
        refs = [launch(session, third, lane) for lane in range(2)]
        first, second = session.wait(PATIENCE), session.wait(PATIENCE)
        assert result(launch(session, third, 2)) == 2
        [event] = [event for event in session.events() if event.kind == "pause_limit"]
        assert (event.node, point.info().passed) == ("n0", 1) and "memory" in event.detail
        assert result(third.remote(3)) == 3

        first.resume()
        hopstep.wait(refs)
        refs.append(launch(session, third, 4))
        assert session.wait(PATIENCE).function == "filled"
    assert result(refs) == [0, 1, 4]


def test_the_budget_counts_memory_that_was_not_reserved(make_cluster):
    @hopstep.remote
    def load():
        table = bytearray(b"x") * (390 << 20)
        # For the node to see it.
        time.sleep(2)
        filled()
        return len(table) >> 20

    make_cluster(1, 4, memory="1G")
    with Session() as session:
        session.break_at("filled")
        ref = launch(session, load)
        session.wait(PATIENCE)
        assert result(launch(session, load)) == 390
    assert result(ref) == 390


def test_a_step_or_a_catch_past_the_budget_is_refused(make_cluster):
    @hopstep.remote
    def parent():
        return hopstep.get(third.remote(1))

    make_cluster(1, 4, memory="1G")
    with Session() as first, Session() as second:
        ref, paused = stop_in(first, "third", third.options(memory=550 << 20), 0)
        other, stop = stop_in(second, "parent", parent)
        with pytest.raises(StopRefused, match="three quarters of that node's memory"):
            stop.into(timeout=PATIENCE)
        assert result(other) == 1

        second.catch("third")
        assert result(third.remote(2)) == 2
        paused.resume()
        assert result(ref) == 0
        last = third.remote(3)
        assert second.wait(PATIENCE).eval("lane") == "3"
    assert result(last) == 3


def test_a_task_that_is_larger_than_the_budget_stops_and_leaves_room_for_small_ones(make_cluster):
    make_cluster(1, 4, memory="1G")
    with Session() as session:
        ref, stop = stop_in(session, "third", third.options(memory=900 << 20), 7)
        assert stop.next(timeout=PATIENCE).eval("lane") == "7"
        small, stop = stop_in(session, "third", third.options(memory=20 << 20), 8)
        assert stop.eval("lane") == "8"
    assert result([ref, small]) == [7, 8]
