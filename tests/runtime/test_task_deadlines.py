"""The option `deadline`, and what a node does with more work than it can finish."""

import os
import time

import pytest

import hopstep
from hopstep.exceptions import DeadlineExceededError, TaskCancelledError
from support import PATIENCE, eventually
from support.sessions import stop_in
from traces import lines, note, until

# No starved machine takes this long to start a task in a warm worker.
AMPLE = 6


@hopstep.remote
def gated(folder, name):
    try:
        note(folder / "began", name)
        until((folder / name).exists, 600)
    except KeyboardInterrupt:
        note(folder / "interrupted", name)
        raise
    note(folder / "ended", os.getpid())
    return os.getpid()


@hopstep.remote
def noted(folder, name, *_):
    note(folder / "ran", name)
    return os.getpid()


@hopstep.remote
def reader(folder, box):
    note(folder / "readers", os.getpid())
    return hopstep.get(box[0])


def occupy(folder, name="gate", **options):
    ref = gated.options(**options).remote(folder, name)
    eventually(lambda: name in lines(folder / "began"), PATIENCE)
    return ref


def warm_up(folder):
    note(folder / "warm")
    hopstep.get(gated.remote(folder, "warm"), timeout=PATIENCE)
    (folder / "ended").unlink()


def assert_late(ref):
    with pytest.raises(DeadlineExceededError, match="missed its deadline"):
        hopstep.get(ref, timeout=PATIENCE)


@pytest.mark.parametrize("bad", [0, -1, float("nan"), "soon"])
def test_a_deadline_is_a_positive_number(bad):
    with pytest.raises((ValueError, TypeError), match="deadline must be"):
        noted.options(deadline=bad)


@pytest.mark.parametrize("node", [None, "n0"])
def test_queued_work_that_is_late_never_starts_and_other_work_waits_on(
    make_cluster, tmp_path, node
):
    make_cluster(1, 1)
    gate = occupy(tmp_path)
    patient = [noted.remote(tmp_path, "patient") for _ in range(100)]
    late = [noted.options(deadline=0.2, node=node).remote(tmp_path, "late") for _ in range(300)]
    late.append(noted.options(deadline=0.2).remote(tmp_path, "late", gate))
    patient.append(noted.options(deadline=3600).remote(tmp_path, "patient"))
    for ref in late:
        assert_late(ref)
    patient += [noted.remote(tmp_path, "patient") for _ in range(100)]
    # For the word that they are late to reach the node.
    time.sleep(1)
    note(tmp_path / "gate")
    hopstep.get(patient, timeout=PATIENCE)
    assert lines(tmp_path / "ran") == ["patient"] * 201


def test_a_late_task_finishes_in_a_process_that_is_kept(make_cluster, tmp_path):
    make_cluster(1, 1)
    warm_up(tmp_path)
    ref = occupy(tmp_path, deadline=AMPLE)
    assert_late(ref)
    note(tmp_path / "gate")
    pid = hopstep.get(gated.remote(tmp_path, "gate"), timeout=PATIENCE)
    assert lines(tmp_path / "ended") == [str(pid)] * 2
    assert_late(ref)


def test_a_late_task_can_still_be_cancelled(make_cluster, tmp_path):
    make_cluster(1, 1)
    warm_up(tmp_path)
    ref = occupy(tmp_path, deadline=AMPLE)
    assert_late(ref)
    hopstep.cancel(ref)
    eventually(lambda: lines(tmp_path / "interrupted"), PATIENCE)
    assert_late(ref)


def test_a_deadline_covers_descendants_and_returned_refs_but_no_submitted_job(
    make_cluster, tmp_path
):
    @hopstep.remote
    def parent(box):
        job = hopstep.submit(reader, tmp_path, [hopstep.put(7)])
        return noted.options(deadline=3600).remote(tmp_path, "child", box[0]), job.id

    @hopstep.remote
    def straggler():
        note(tmp_path / "began", "straggler")
        until((tmp_path / "go").exists)
        job = hopstep.submit(noted, tmp_path, "job")
        try:
            hopstep.get(noted.remote(tmp_path, "child"))
        except DeadlineExceededError:
            note(tmp_path / "refused", job.result())

    make_cluster(1, 3)
    warm_up(tmp_path)
    gate = occupy(tmp_path)
    outer = parent.options(deadline=4 * AMPLE).remote([gate])
    ref = straggler.options(deadline=4 * AMPLE).remote()
    child, job = hopstep.get(outer)
    assert_late(child)
    assert_late(ref)
    # For the word that it is late to reach the node.
    time.sleep(1)
    note(tmp_path / "go")
    eventually(lambda: lines(tmp_path / "refused"), PATIENCE)
    assert lines(tmp_path / "ran") == ["job"]
    assert hopstep.job(job).result(PATIENCE) == 7


def test_a_task_that_goes_late_while_it_is_loaded_is_not_called(make_cluster, tmp_path):
    def load():
        note(tmp_path / "loading")
        until((tmp_path / "go").exists, 600)

    class Model:
        def __reduce__(self):
            return load, ()

    make_cluster(1, 1)
    warm_up(tmp_path)
    assert_late(noted.options(deadline=AMPLE).remote(tmp_path, "late", Model()))
    assert lines(tmp_path / "loading")
    # This follows the word that it is late to the node.
    hopstep.get(noted.options(num_cpus=0).remote(tmp_path, "beside"), timeout=PATIENCE)
    note(tmp_path / "go")
    hopstep.get(noted.remote(tmp_path, "after"), timeout=PATIENCE)
    assert lines(tmp_path / "ran") == ["beside", "after"]


@pytest.mark.parametrize("attempts", [1, 2])
def test_a_nodes_stall_does_not_put_off_the_deadline_of_its_tasks_children(
    make_cluster, tmp_path, attempts
):
    @hopstep.remote(node="n0", retry_exceptions=True)
    def parent(box):
        late = noted.remote(tmp_path, "child", box[0])
        launch = hopstep.remote(lambda: noted.remote(tmp_path, "grandchild", box[0]) and None)
        hopstep.get(launch.remote())
        if hopstep.current().attempt < attempts:
            raise ConnectionError
        note(tmp_path / "launched")
        hopstep.wait([late])

    # An only node is never evicted.
    cluster = make_cluster(1, 2)
    gate = occupy(tmp_path)
    cluster.freeze("n0")
    ref = parent.options(deadline=AMPLE + 2).remote([gate])
    time.sleep(2)
    cluster.thaw("n0")
    assert_late(ref)
    assert lines(tmp_path / "launched")
    # This follows the word that it is late to the node.
    hopstep.get(noted.remote(tmp_path, "in time"), timeout=PATIENCE)
    note(tmp_path / "gate")
    last = hopstep.remote(lambda box: hopstep.get(noted.remote(tmp_path, "in time", box[0])))
    hopstep.get(last.remote([gate]), timeout=PATIENCE)
    assert lines(tmp_path / "ran") == ["in time"] * 2


def test_a_returned_refs_deadline_passes_while_its_node_is_silent(make_cluster, tmp_path):
    cluster = make_cluster(3, 2, node="n0")
    request = hopstep.remote(node="n1", deadline=AMPLE)(lambda: gated.remote(tmp_path, "gate"))
    ref = hopstep.get(request.remote())
    # With no majority, neither is evicted.
    cluster.freeze("n1", "n2")
    assert_late(ref)
    cluster.thaw("n1", "n2")


def test_the_loss_of_a_late_tasks_node_interrupts_nothing_below_it(make_cluster, tmp_path):
    @hopstep.remote(node="n1", deadline=AMPLE)
    def request():
        leaf = gated.options(node="n2")
        launch = hopstep.remote(node="n2")(lambda: leaf.remote(tmp_path, "gate") and None)
        hopstep.get(launch.remote())
        time.sleep(600)

    cluster = make_cluster(3, 2, node="n0")
    assert_late(request.remote())
    cluster.kill("n1")
    eventually(lambda: "n1" not in hopstep.nodes(), PATIENCE)
    # This follows any cancel to the node.
    hopstep.get(noted.options(node="n2").remote(tmp_path, "after"), timeout=PATIENCE)
    note(tmp_path / "gate")
    eventually(lambda: lines(tmp_path / "ended") or lines(tmp_path / "interrupted"), PATIENCE)
    assert not lines(tmp_path / "interrupted")


def test_a_deadline_ends_retries(cluster):
    @hopstep.remote(deadline=1, max_retries=-1, retry_exceptions=True)
    def flaky():
        time.sleep(0.05)
        raise OSError

    assert_late(flaky.remote())


def test_a_saved_job_that_is_late_has_that_result_for_good(make_cluster, tmp_path):
    make_cluster(1, 1)
    occupy(tmp_path)
    job = hopstep.submit(noted.options(deadline=0.2), tmp_path, "late", key="order")
    with pytest.raises(DeadlineExceededError):
        job.result(PATIENCE)
    note(tmp_path / "gate")
    hopstep.submit(noted.options(deadline=3600), tmp_path, "in time").result(PATIENCE)
    with pytest.raises(DeadlineExceededError):
        hopstep.submit(noted, tmp_path, "late", key="order").result(PATIENCE)
    assert lines(tmp_path / "ran") == ["in time"]


def miss_a_deadline(folder):
    assert_late(noted.options(deadline=AMPLE).remote(folder, "late"))
    return {"deadline": 3600}


def cancel_a_stream(folder):
    first = noted.remote(folder, "late")
    # A rush lasts for as long as the cancelled task had been waited for.
    time.sleep(AMPLE)
    hopstep.cancel(first)
    for _ in range(20):
        hopstep.cancel(ref := noted.remote(folder, "late"))
    with pytest.raises(TaskCancelledError):
        hopstep.get(ref, timeout=PATIENCE)
    return {}


@pytest.mark.parametrize("begin_rush", [miss_a_deadline, cancel_a_stream, None])
def test_the_newest_go_first_only_in_a_rush(make_cluster, tmp_path, begin_rush):
    make_cluster(1, 1)
    occupy(tmp_path)
    options = begin_rush(tmp_path) if begin_rush else {"deadline": 3600}
    # More than a node takes, so that the client's own queue counts too.
    refs = [noted.options(**options).remote(tmp_path, index) for index in range(400)]
    note(tmp_path / "gate")
    hopstep.get(refs, timeout=PATIENCE)
    order = list(map(int, lines(tmp_path / "ran")))
    assert sorted(order) == list(range(400))
    assert (max(order[: order.index(150)]) >= 300) == bool(begin_rush)


def test_no_task_runs_where_one_was_cancelled_in_a_wait(make_cluster, tmp_path):
    @hopstep.remote
    def parent(box):
        note(tmp_path / "pids", os.getpid())
        try:
            hopstep.get(noted.remote(tmp_path, "child", box[0]))
        finally:
            note(tmp_path / "unwound")

    make_cluster(1, 2)
    gate = occupy(tmp_path)
    for count in range(1, 21):
        ref = parent.remote([gate])
        eventually(lambda count=count: len(lines(tmp_path / "pids")) == count, PATIENCE)
        time.sleep(0.1)
        hopstep.cancel(ref)
        with pytest.raises(TaskCancelledError):
            hopstep.get(ref, timeout=PATIENCE)
        eventually(lambda count=count: len(lines(tmp_path / "unwound")) == count, PATIENCE)
    assert len(set(lines(tmp_path / "pids"))) == 20
    assert not lines(tmp_path / "ran")


def test_a_retry_does_not_find_the_table_that_a_timeout_left_half_filled(make_cluster, tmp_path):
    @hopstep.remote(timeout=AMPLE)
    def total():
        if not (rates := vars(os).setdefault("rates", [])):
            rates.append(1)
            if hopstep.current().attempt == 1:
                hopstep.get(gated.remote(tmp_path, "gate"))
            rates.append(2)
        return sum(rates)

    make_cluster(1, 2)
    assert hopstep.get(total.remote(), timeout=PATIENCE) == 3


@pytest.mark.parametrize("read", [hopstep.get, lambda ref: ref.future().result()])
def test_no_task_finds_the_table_that_a_deadline_left_half_filled(make_cluster, tmp_path, read):
    @hopstep.remote
    def total(box):
        if not (rates := vars(os).setdefault("rates", [])):
            rates.append(1)
            try:
                read(noted.remote(tmp_path, "child", box[0]))
            finally:
                note(tmp_path / "unwound")
            rates.append(2)
        return sum(rates)

    make_cluster(2, 1)
    gate = occupy(tmp_path, node="n1")
    assert_late(total.options(node="n0", deadline=AMPLE).remote([gate]))
    eventually(lambda: lines(tmp_path / "unwound"), PATIENCE)
    for _ in range(4):
        assert hopstep.get(total.options(node="n0").remote([0]), timeout=PATIENCE) == 3


@pytest.mark.parametrize("maker", [None, "n0", "n1"])
def test_a_process_that_keeps_a_ref_which_has_gone_late_is_not_used_again(
    make_cluster, tmp_path, maker
):
    def load():
        return gated.options(node="n1").remote(tmp_path, "gate")

    @hopstep.remote(node="n0")
    def cached():
        if not hasattr(os, "kept_ref"):
            os.kept_ref = (
                hopstep.get(hopstep.remote(node=maker)(load).remote()) if maker else load()
            )
        return [os.kept_ref]

    make_cluster(2, 1)
    assert_late(*hopstep.get(cached.options(deadline=AMPLE).remote()))
    note(tmp_path / "gate")
    assert hopstep.get(*hopstep.get(cached.remote()), timeout=PATIENCE)


def test_a_process_that_keeps_the_ref_of_a_cancelled_child_is_not_used_again(
    make_cluster, tmp_path
):
    @hopstep.remote
    def cached():
        if not hasattr(os, "kept_ref"):
            os.kept_ref = gated.remote(tmp_path, "gate")
        return hopstep.get(os.kept_ref)

    make_cluster(1, 1)
    first = cached.remote()
    eventually(lambda: lines(tmp_path / "began"), PATIENCE)
    hopstep.cancel(first)
    eventually(lambda: lines(tmp_path / "interrupted"), PATIENCE)
    note(tmp_path / "gate")
    assert all(hopstep.get([cached.remote() for _ in range(4)], timeout=PATIENCE))


@hopstep.remote
def leg(km):
    return 2 * km


@hopstep.remote
def route():
    first = leg.remote(1)
    second = leg.remote(first)
    return hopstep.get(second) + hopstep.get(leg.options(deadline=AMPLE).remote(3))


@pytest.mark.debugger
@pytest.mark.parametrize("place", ["leg", "route"])
@pytest.mark.parametrize("is_saved", [False, True])
def test_a_pause_stops_a_deadline(cluster, place, is_saved):
    from hopstep.debug import Session

    task = route.options(deadline=AMPLE)
    with Session() as session:
        point = session.break_at(place)
        with session.marking():
            handle = hopstep.submit(task) if is_saved else task.remote()
        stop = session.wait(PATIENCE)
        point.remove()
        time.sleep(AMPLE + 1)
        stop.resume()
        assert (
            handle.result(PATIENCE) if is_saved else hopstep.get(handle, timeout=PATIENCE)
        ) == 10


@pytest.mark.debugger
def test_a_deadline_runs_on_after_a_pause(cluster, tmp_path):
    from hopstep.debug import Session

    with Session() as session:
        ref, stop = stop_in(session, "gated", gated.options(deadline=AMPLE), tmp_path, "gate")
        assert hopstep.wait([ref], timeout=0) == ([], [ref])
        stop.resume()
        assert_late(ref)
        note(tmp_path / "gate")


@pytest.mark.debugger
@pytest.mark.parametrize("way", ["is caught", "reads a paused task"])
def test_a_pause_stops_the_deadline_of_a_returned_ref_that_nobody_waits_for(cluster, tmp_path, way):
    from hopstep.debug import Session

    @hopstep.remote
    def total(box):
        until((tmp_path / "returned").exists)
        return hopstep.get(box[0] if box else leg.remote(5))

    request = hopstep.remote(deadline=AMPLE)(lambda box: total.remote(box))
    with Session() as session:
        if way == "is caught":
            session.catch("leg")
            ref = hopstep.get(request.remote([]))
            note(tmp_path / "returned")
            stop = session.wait(PATIENCE)
        else:
            paused, stop = stop_in(session, "leg", leg, 5)
            ref = hopstep.get(request.remote([paused]))
            note(tmp_path / "returned")
        time.sleep(AMPLE + 2)
        stop.resume()
        assert hopstep.get(ref, timeout=PATIENCE) == 10
