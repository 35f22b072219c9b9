"""Work that has been ended leaves nothing that runs on, or that harms later work."""

import functools
import os
import signal
import time

import psutil
import pytest

import hopstep
from hopstep.exceptions import TaskCancelledError, WorkerCrashedError
from support import PATIENCE, run_hopstep
from traces import lines, note, until


@hopstep.remote(num_cpus=0)
def work(folder):
    try:
        note(folder / "began", hopstep.current().job_id)
        until((folder / "go").exists, 600)
    except KeyboardInterrupt:
        note(folder / "interrupted")
        raise
    return 120


@hopstep.remote
def start_work(folder):
    work.options(node=hopstep.current().node).remote(folder)


@functools.cache
def kept_rate(folder, maker):
    def load():
        return work.options(node="n0").remote(folder)

    return hopstep.get(hopstep.remote(node=maker)(load).remote()) if maker else load()


@hopstep.remote(node="n1")
def rate(folder, maker):
    return kept_rate(folder, maker)


@pytest.mark.parametrize("maker", [None, "n0"], ids=["its own", "a child's"])
@pytest.mark.parametrize("what", ["job", "ref"])
def test_a_cancel_leaves_no_cancelled_ref_to_later_jobs(make_cluster, tmp_path, what, maker):
    make_cluster(2, 1, node="n0")
    ref = hopstep.get(rate.remote(tmp_path, maker), timeout=PATIENCE)
    assert until(lambda: lines(tmp_path / "began"))
    if what == "job":
        assert hopstep.job(*lines(tmp_path / "began")).cancel()
    else:
        hopstep.cancel(ref)
    assert until((tmp_path / "interrupted").exists)
    note(tmp_path / "go")
    later = hopstep.submit(rate, tmp_path, maker).result(PATIENCE)
    assert hopstep.get(later, timeout=PATIENCE) == 120


@pytest.mark.parametrize("end", ["cancel", "job's cancel", "crash"])
def test_a_task_submits_nothing_after_its_end(make_cluster, tmp_path, end):
    make_cluster(1, 1)
    book = hopstep.remote(lambda _, what: what)

    @hopstep.remote(max_retries=0)
    def order(refs):
        note(tmp_path / "ordering", f"{os.getpid()} {hopstep.current().job_id}")
        hopstep.submit(book, refs[0], "the old order", key="order")

    price = work.remote(tmp_path)
    ref = order.remote([price])
    assert until(lambda: lines(tmp_path / "ordering"))
    pid, job = lines(tmp_path / "ordering")[0].split()
    # The only slot is free once the `submit` waits.
    hopstep.get(book.remote(0, 0), timeout=PATIENCE)
    if end == "cancel":
        hopstep.cancel(ref)
    elif end == "job's cancel":
        assert hopstep.job(job).cancel()
    else:
        os.kill(int(pid), signal.SIGKILL)
    with pytest.raises(WorkerCrashedError if end == "crash" else TaskCancelledError):
        hopstep.get(ref, timeout=PATIENCE)
    assert until(lambda: not psutil.pid_exists(int(pid)))
    note(tmp_path / "go")
    # The node has the value after this.
    hopstep.get(hopstep.remote(hopstep.get).remote([price]), timeout=PATIENCE)
    assert hopstep.submit(book, price, "the new one", key="order").result(PATIENCE) == "the new one"


@pytest.mark.parametrize("between", [[], ["n2", "n0"]], ids=["a child", "further down"])
def test_an_ancestors_cancel_binds_no_key_to_a_cancelled_ref(make_cluster, tmp_path, between):
    make_cluster(3, 1, node="n0")
    total = hopstep.remote(lambda refs: sum(hopstep.get(refs)))

    @hopstep.remote
    def book(refs, *nodes):
        if nodes:
            refs = refs or [total.remote(work.remote(tmp_path))]
            return hopstep.get(book.options(node=nodes[0]).remote(refs, *nodes[1:]))
        note(tmp_path / "booking", os.getpid())
        return hopstep.submit(total, refs, key="order").result()

    top = book.options(node="n0").remote([], *between, "n1")
    assert until(lambda: lines(tmp_path / "booking"))
    # That node's only slot is free once the `submit` waits.
    hopstep.get(total.options(node="n1").remote([]), timeout=PATIENCE)
    hopstep.cancel(top)
    assert until(lambda: not psutil.pid_exists(int(lines(tmp_path / "booking")[0])))
    assert hopstep.submit(total, [hopstep.put(120)], key="order").result(PATIENCE) == 120


@pytest.mark.parametrize("are_lost", [False, True], ids=["slow", "lost"])
def test_a_cancel_from_above_ended_ancestors_binds_no_key(make_cluster, tmp_path, are_lost):
    cluster = make_cluster(5, 1, node="n3") if are_lost else make_cluster(3, 1, node="n0")
    total = hopstep.remote(lambda refs: sum(hopstep.get(refs)))

    @hopstep.remote(node="n1")
    def book(refs):
        try:
            note(tmp_path / "booking")
            hopstep.submit(total, refs, key="order")
        finally:
            note(tmp_path / "left")

    @hopstep.remote(node="n2")
    def start(refs):
        hopstep.get(hopstep.remote(node="n1")(lambda: book.remote(refs) and None).remote())

    @hopstep.remote(node="n0")
    def order():
        hopstep.get(start.remote([total.remote(work.options(node="n0").remote(tmp_path))]))
        note(tmp_path / "started")
        time.sleep(600)

    top = order.remote()
    assert until(lambda: lines(tmp_path / "booking") and lines(tmp_path / "started"))
    # That node's only slot is free once the `submit` waits.
    hopstep.get(total.options(node="n1").remote([]), timeout=PATIENCE)
    cluster.freeze("n2")
    hopstep.cancel(top)
    hopstep.wait([top])
    # This follows the ref's error.
    hopstep.get(total.options(node="n1").remote([]), timeout=PATIENCE)
    if are_lost:
        cluster.kill("n0", "n2")
    else:
        cluster.thaw("n2")
    assert until(lambda: lines(tmp_path / "left"))
    assert hopstep.submit(total, [hopstep.put(120)], key="order").result(PATIENCE) == 120


def test_a_task_below_ended_ancestors_can_submit_a_cancelled_ref(make_cluster, tmp_path):
    @hopstep.remote
    def book(*nodes):
        if nodes:
            book.options(node=nodes[0]).remote(*nodes[1:])
            return
        until((tmp_path / "returned").exists)
        hopstep.cancel(ref := work.remote(tmp_path))
        note(tmp_path / "count", hopstep.submit(hopstep.remote(len), [ref]).result())

    make_cluster(3, 1)
    hopstep.get(book.remote("n2", "n0", "n0", "n1"), timeout=PATIENCE)
    note(tmp_path / "returned")
    assert until(lambda: lines(tmp_path / "count") == ["1"])


def test_a_task_can_submit_a_ref_that_it_has_cancelled(make_cluster, tmp_path):
    @hopstep.remote(node="n1")
    def book():
        hopstep.cancel(ref := work.remote(tmp_path))
        return hopstep.submit(hopstep.remote(len), [ref]).result()

    make_cluster(2, 1)
    top = hopstep.remote(node="n0")(lambda: hopstep.get(book.remote()))
    assert hopstep.submit(top).result(PATIENCE) == hopstep.get(top.remote(), timeout=PATIENCE) == 1


@pytest.mark.parametrize("end", ["cancel", "shutdown"])
def test_an_end_reaches_below_an_attempt_that_crashed(make_cluster, tmp_path, end):
    make_cluster(2, 4, node="n0")

    @hopstep.remote(node="n1")
    def leg():
        hopstep.get(start_work.options(node="n1").remote(tmp_path))
        note(tmp_path / "started")
        time.sleep(600)

    @hopstep.remote(node="n0")
    def route():
        if hopstep.current().attempt == 1:
            leg.remote()
            until(lambda: (tmp_path / "started").exists() and (tmp_path / "began").exists())
            os._exit(1)

    @hopstep.remote(node="n0")
    def top():
        hopstep.get(route.remote())
        note(tmp_path / "routed")
        time.sleep(600)

    ref = top.remote()
    assert until((tmp_path / "routed").exists)
    hopstep.cancel(ref) if end == "cancel" else hopstep.shutdown()
    assert until((tmp_path / "interrupted").exists)


@pytest.mark.parametrize(
    "way", [["n1", "n2"], ["n0", "n1", "n3", "n2"]], ids=["the top's node", "two below it"]
)
def test_a_shutdown_reaches_below_nodes_that_have_left(make_cluster, tmp_path, way):
    cluster = make_cluster(5, 1, node="n0")

    @hopstep.remote
    def pass_on(node, *rest):
        step = pass_on if rest else start_work
        hopstep.get(step.options(node=node).remote(*rest or [tmp_path]))

    hopstep.get(pass_on.options(node=way[0]).remote(*way[1:]), timeout=PATIENCE)
    assert until((tmp_path / "began").exists)
    if "n3" in way:
        # Together, or one could take the other's place.
        cluster.freeze("n1", "n3")
        cluster.kill("n1", "n3")
        for node in ("n1", "n3"):
            cluster.wait_for_state(node, "lost")
    else:
        run_hopstep("drain", "n1", cluster=cluster)
    hopstep.shutdown()
    assert until((tmp_path / "interrupted").exists)


def test_a_shutdown_starts_no_task_again(make_cluster, tmp_path):
    @hopstep.remote(node="n0")
    def book(refs):
        note(tmp_path / "booking", os.getpid())
        hopstep.get(refs)

    make_cluster(2, 2, node="n0")
    order = hopstep.remote(node="n1")(lambda refs: book.remote(refs) and None)
    batch = hopstep.remote(node="n0")(lambda refs: hopstep.get(order.remote(refs)))
    hopstep.get(batch.remote([work.remote(tmp_path)]), timeout=PATIENCE)
    assert until(lambda: lines(tmp_path / "booking"))
    hopstep.shutdown()
    assert until(lambda: not psutil.pid_exists(int(lines(tmp_path / "booking")[0])))
    assert not until(lambda: len(lines(tmp_path / "booking")) > 1, 1)
