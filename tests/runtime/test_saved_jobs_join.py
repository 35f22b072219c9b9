"""A saved job ends when its tasks have."""

import concurrent.futures
import json
import threading
import time

import pytest

import hopstep
from hopstep.exceptions import (
    DeadlineExceededError,
    GetTimeoutError,
    TaskCancelledError,
    TaskTimeoutError,
)
from support import PATIENCE, eventually, run_hopstep
from traces import lines, note, until

# Time for a few tasks to start in warm workers on a busy machine.
LIMIT = 8


@hopstep.remote(node="n2", num_cpus=0)
def archive(folder, papers=None):
    note(folder / "began")
    until((folder / "go").exists, 600)
    note(folder / "archived", hopstep.get(papers[0]) if papers else "paper")


@hopstep.remote(node="n1")
def accept(folder, papers=None, **options):
    archive.options(**options).remote(folder, papers)
    note(folder / "returned")
    return "accepted"


def await_line(path):
    eventually(lambda: lines(path), PATIENCE, f"a line in {path.name}")


def warm_up(top, folder):
    """So that no fork or import is counted against the limit."""
    (warm := folder / "warm").mkdir()
    note(warm / "go")
    hopstep.submit(top, warm).result(PATIENCE)


def finish(job, folder, result="accepted"):
    """The job has no result until its child has ended."""
    await_line(folder / "began")
    with pytest.raises(GetTimeoutError):
        job.result(timeout=0.5)
    note(folder / "go")
    assert job.result(PATIENCE) == result
    assert "paper" in lines(folder / "archived")


@pytest.mark.parametrize("returns", [0, 1, 2])
@pytest.mark.parametrize("lost", ["n0", "n1"], ids=["the job's owner", "the parent's machine"])
def test_an_unread_child_outlives_a_machine_above_it(make_cluster, tmp_path, lost, returns):
    cluster = make_cluster(node="n0")
    job = hopstep.submit(accept, tmp_path, [hopstep.put("paper")], num_returns=returns)
    await_line(tmp_path / "began")
    await_line(tmp_path / "returned")
    cluster.kill(lost)
    cluster.wait_for_state(lost, "lost")
    finish(job, tmp_path)


@hopstep.remote(node="n1")
def refuse(folder, **options):
    archive.options(**options).remote(folder)
    raise KeyError


@pytest.mark.parametrize(
    ("returns", "way"), [(0, "caught"), (1, "caught higher up"), (2, "retried"), (1, "unread")]
)
def test_an_unread_child_outlives_the_machine_of_a_parent_that_raised(
    make_cluster, tmp_path, returns, way
):
    @hopstep.remote(node="n1")
    def pass_on():
        return hopstep.get(refuse.remote(tmp_path))

    @hopstep.remote(node="n0")
    def order():
        parent = refuse.options(retry_exceptions=way == "retried", max_retries=1)
        ref = (
            pass_on.remote()
            if way == "caught higher up"
            else parent.remote(tmp_path, num_returns=returns)
        )
        if way == "unread":
            hopstep.wait([ref])
        else:
            with pytest.raises(KeyError):
                hopstep.get(ref)
        note(tmp_path / "refused")
        return "refused"

    cluster = make_cluster(node="n0")
    job = hopstep.submit(order)
    await_line(tmp_path / "refused")
    await_line(tmp_path / "began")
    cluster.kill("n1")
    cluster.wait_for_state("n1", "lost")
    finish(job, tmp_path, "refused")


@hopstep.remote(node="n0")
def hand_back(folder):
    return [archive.remote(folder)]


@hopstep.remote(node="n0")
def ignore(*_):
    return "accepted"


def ways(folder):
    return {
        "a grandchild": lambda: hopstep.get(accept.remote(folder)),
        "a child's child that nobody reads": lambda: accept.remote(folder) and "accepted",
        "a returned ref that is dropped": lambda: (
            hopstep.get(hand_back.remote(folder)) and "accepted"
        ),
        "a ref that an unread child returns": lambda: hand_back.remote(folder) and "accepted",
        "a child that it gave up on": lambda: (
            hopstep.wait([archive.remote(folder)], timeout=0.1) and "accepted"
        ),
    }


@pytest.mark.parametrize("node", ["n0", "n1"])
@pytest.mark.parametrize("way", ways(None))
def test_a_job_waits_for_a_task_at_any_depth(make_cluster, tmp_path, way, node):
    make_cluster(node="n0")
    finish(hopstep.submit(hopstep.remote(node=node)(ways(tmp_path)[way])), tmp_path)


@pytest.mark.parametrize("node", ["n0", "n1"])
def test_a_job_waits_for_a_task_that_only_a_returned_call_was_given(make_cluster, tmp_path, node):
    make_cluster(node="n0")

    @hopstep.remote(node=node)
    def order():
        asked = hopstep.remote(until).remote((tmp_path / "asked").exists)
        return ignore.remote([archive.remote(tmp_path)], asked)

    job = hopstep.submit(order)
    await_line(tmp_path / "began")
    note(tmp_path / "asked")
    with pytest.raises(GetTimeoutError):
        job.result(timeout=2)
    note(tmp_path / "go")
    assert hopstep.get(job.result(PATIENCE), timeout=PATIENCE) == "accepted"
    assert lines(tmp_path / "archived") == ["paper"]


@pytest.mark.parametrize(
    "joiner", ["the top", "a child", "one that was returned", "one that joins as it is returned"]
)
@pytest.mark.parametrize("option", ["timeout", "deadline"])
def test_the_wait_counts_against_no_limit(make_cluster, tmp_path, option, joiner):
    @hopstep.remote(node="n1")
    def accept_when_asked(folder):
        until((folder / "asked").exists)
        archive.remote(folder)
        return "accepted"

    @hopstep.remote(node="n2")
    def start(folder):
        ref = accept_when_asked.remote(folder)
        if joiner == "one that joins as it is returned":
            note(folder / "asked")
            until((folder / "began").exists)
        return ref

    def order(folder):
        if joiner == "a child":
            return hopstep.get(accept.remote(folder))
        ref = hopstep.get(start.remote(folder))
        note(folder / "asked")
        return hopstep.get(ref)

    make_cluster(node="n0")
    top = accept if joiner == "the top" else hopstep.remote(node="n0")(order)
    warm_up(top, tmp_path)
    job = hopstep.submit(top.options(max_retries=0, **{option: LIMIT}), tmp_path)
    await_line(tmp_path / "began")
    with pytest.raises(GetTimeoutError):
        job.result(timeout=LIMIT + 1)
    finish(job, tmp_path)


def test_nor_does_it_count_for_whatever_waits_for_the_joiners_result(make_cluster, tmp_path):
    @hopstep.remote(num_cpus=0, max_retries=0)
    def book(folder, name, price, **limit):
        note(folder / "booked", name)
        return hopstep.get(price[0], **limit) if isinstance(price, list) else price

    @hopstep.remote(node="n0", deadline=LIMIT, max_retries=0)
    def order(folder):
        price = accept.remote(folder)
        book.remote(folder, "unread", price)
        afar = book.options(node="n2", timeout=LIMIT).remote(folder, "afar", [price])
        return hopstep.get(
            [
                book.remote(folder, "chained", book.remote(folder, "argument", price)),
                book.options(node="n0").remote(folder, "timed", [price], timeout=LIMIT),
                book.options(node="n1").remote(folder, "behind", [afar], timeout=LIMIT),
            ],
            timeout=LIMIT,
        )

    make_cluster(node="n0")
    warm_up(order.options(deadline=PATIENCE), tmp_path)
    job = hopstep.submit(order, tmp_path)
    await_line(tmp_path / "began")
    with pytest.raises(GetTimeoutError):
        job.result(timeout=LIMIT + 1)
    finish(job, tmp_path, ["accepted"] * 3)
    assert "unread" in lines(tmp_path / "booked")


def test_a_get_still_times_out_on_another_task_beside_the_joiner(make_cluster, tmp_path):
    @hopstep.remote(node="n0")
    def order(folder):
        endless = hopstep.remote(num_cpus=0)(time.sleep).remote(600)
        try:
            hopstep.get([accept.remote(folder), endless], timeout=2)
        except GetTimeoutError:
            hopstep.cancel(endless, force=True)
            note(folder / "gave up")
            return "gave up"

    make_cluster(node="n0")
    job = hopstep.submit(order, tmp_path)
    await_line(tmp_path / "gave up")
    finish(job, tmp_path, "gave up")


@pytest.mark.parametrize(
    ("option", "error"), [("timeout", TaskTimeoutError), ("deadline", DeadlineExceededError)]
)
def test_a_limit_counts_again_after_the_wait(make_cluster, tmp_path, option, error):
    @hopstep.remote(node="n0", max_retries=0)
    def order(folder):
        hopstep.get(accept.remote(folder))
        if folder == tmp_path:
            threading.Event().wait(600)

    make_cluster(node="n0")
    warm_up(order, tmp_path)
    job = hopstep.submit(order.options(**{option: LIMIT}), tmp_path)
    await_line(tmp_path / "began")
    note(tmp_path / "go")
    with pytest.raises(error):
        job.result(PATIENCE)


@hopstep.remote(node="n2", num_cpus=0)
class Clerk:
    def archive(self, folder):
        until((folder / "go").exists, 600)


@pytest.mark.parametrize(
    "way", ["cancelled", "late", "submitted", "an actor's call", "it raises", "a child raises"]
)
def test_a_job_does_not_wait_for_what_is_not_its_own_to_finish(make_cluster, tmp_path, way):
    @hopstep.remote
    def order():
        if way == "submitted":
            hopstep.submit(archive, tmp_path)
        elif way == "a child raises":
            hopstep.get(refuse.remote(tmp_path))
        elif way == "an actor's call":
            Clerk.remote().archive.remote(tmp_path)
        else:
            loser = archive.options(deadline=2 if way == "late" else None).remote(tmp_path)
            if way == "it raises":
                raise KeyError
            if way == "cancelled":
                until((tmp_path / "began").exists)
                hopstep.cancel(loser)
        return "accepted"

    make_cluster(node="n0")
    job = hopstep.submit(order)
    if way.endswith("raises"):
        with pytest.raises(KeyError):
            job.result(PATIENCE)
    else:
        assert job.result(PATIENCE) == "accepted"


def test_a_task_that_has_returned_leaves_its_gpu_to_its_child(make_cluster, tmp_path):
    cluster = make_cluster(2, node="n0")
    run_hopstep("up", "--nodes", 3, "--dir", cluster.dir, "--gpus", 1)
    eventually(lambda: hopstep.cluster_resources().get("GPU") == 1, PATIENCE, "the GPU")
    finish(hopstep.submit(accept.options(node="n2", num_gpus=1), tmp_path, num_gpus=1), tmp_path)


def test_a_plain_job_does_not_wait(make_cluster, tmp_path):
    make_cluster(node="n0")
    assert hopstep.get(accept.remote(tmp_path), timeout=PATIENCE) == "accepted"


def test_an_unread_childs_error_is_not_the_jobs(make_cluster):
    make_cluster(1)
    fail = hopstep.remote(lambda: {}["rate"])
    assert hopstep.submit(hopstep.remote(lambda: fail.remote() and 7)).result(PATIENCE) == 7


def test_a_parent_runs_again_for_a_child_that_was_lost_before_it_returned(make_cluster, tmp_path):
    @hopstep.remote(node="n2", num_cpus=0)
    def read(papers):
        note(tmp_path / "began")
        try:
            until((tmp_path / "go").exists)
            note(tmp_path / "archived", hopstep.get(papers[0]))
        finally:
            note(tmp_path / "ended")

    @hopstep.remote(node="n1")
    def order():
        # It is only lent, as the call of an actor stays with the node that made it.
        paper = hopstep.get(find.remote())
        read.remote([paper])
        until((tmp_path / "ended").exists)
        # This follows the child's verdict.
        return hopstep.get(ignore.options(node="n2").remote([]))

    @hopstep.remote(node="n3")
    def find():
        return Printer.remote().print.remote()

    @hopstep.remote(node="n0", num_cpus=0)
    class Printer:
        def print(self):
            return until((tmp_path / "go").exists) and "paper"

    cluster = make_cluster(4, node="n0")
    job = hopstep.submit(order)
    await_line(tmp_path / "began")
    cluster.kill("n3")
    cluster.wait_for_state("n3", "lost")
    note(tmp_path / "go")
    assert job.result(PATIENCE) == "accepted"
    assert lines(tmp_path / "archived") == ["paper"]


@pytest.mark.debugger
def test_jobs_shows_the_wait_and_a_cancel_ends_it(make_cluster, tmp_path):
    cluster = make_cluster(node="n0")
    job = hopstep.submit(accept, tmp_path)

    def states():
        listing = json.loads(run_hopstep("jobs", "--json", cluster=cluster).stdout)
        return [row["state"] for row in listing["jobs"]]

    eventually(lambda: states() == ["joining"], PATIENCE, "the job to join")
    assert job.cancel()
    with pytest.raises(TaskCancelledError):
        job.result(PATIENCE)
    eventually(lambda: states() == [], PATIENCE, "its tasks to end")


@pytest.mark.debugger
@pytest.mark.parametrize("returns", [0, 1])
def test_a_pause_in_a_joined_child_stops_the_clients_timeout(make_cluster, tmp_path, returns):
    from hopstep.debug import Session

    make_cluster(node="n0")
    note(tmp_path / "go")
    with Session() as session, concurrent.futures.ThreadPoolExecutor() as pool:
        session.break_at("archive")
        with session.marking():
            job = hopstep.submit(accept.options(max_retries=0), tmp_path, num_returns=returns)
        stop = session.wait(PATIENCE)
        await_line(tmp_path / "returned")
        waited = pool.submit(job.result, timeout=LIMIT)
        time.sleep(LIMIT + 1)
        assert not waited.done()
        stop.resume()
        assert waited.result() == "accepted"
    assert lines(tmp_path / "archived") == ["paper"]
