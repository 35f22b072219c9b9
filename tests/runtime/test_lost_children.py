"""A child outlives the machine of its ended parent, or else its loss is reported."""

import json
import os
import signal
import time

import pytest

import hopstep
from hopstep.exceptions import GetTimeoutError
from support import PATIENCE, eventually, run_hopstep
from traces import lines, note, until


@hopstep.remote(node="n2", num_cpus=0)
def book(folder, papers=()):
    note(folder / "began", hopstep.current().task_id)
    until((folder / "go").exists)
    note(folder / "booked", hopstep.get(list(papers)))


@hopstep.remote(node="n1")
def order(folder, is_returned=False):
    booking = book.remote(folder)
    return booking if is_returned else None


def result(ref):
    return hopstep.get(ref, timeout=PATIENCE)


def losses(cluster):
    rows = json.loads(run_hopstep("failures", "--json", cluster=cluster).stdout)["failures"]
    return [(row["function"], row["task_id"]) for row in rows if "ObjectLostError" in row["error"]]


def await_report(cluster, capfd, folder, words):
    (task,) = eventually(lambda: lines(folder / "began"), PATIENCE, "the child")
    assert eventually(lambda: losses(cluster), PATIENCE, "the failure") == [("book", task)]
    printed = []
    eventually(lambda: printed.append(capfd.readouterr().err) or task in "".join(printed), PATIENCE)
    assert words in "".join(printed)


@hopstep.remote(node="n1", num_cpus=0)
def settle():
    """Its node picks a standby 5 ms after a parent's end. These calls follow what it then says."""
    time.sleep(0.05)
    for name in hopstep.nodes() * 2:
        result(hopstep.remote(node=name, num_cpus=0)(abs).remote(0))


def lose(cluster, folder, *names):
    assert until((folder / "began").exists)
    result(settle.remote())
    cluster.kill(*names)
    eventually(lambda: not set(names) & set(hopstep.nodes()), PATIENCE, "the eviction")


def assert_booked(cluster, capfd, folder, papers="[]"):
    note(folder / "go")
    assert eventually(lambda: lines(folder / "booked"), PATIENCE, "the booking")[0] == papers
    assert losses(cluster) == []
    assert "was lost" not in capfd.readouterr().err


@hopstep.remote(node="n2", num_cpus=0)
def book_late(folder, papers=()):
    """Only a retry gets to book."""
    note(folder / "began", hopstep.current().task_id)
    until(lambda: hopstep.current().attempt > 1)
    note(folder / "booked", list(papers))


def test_a_standby_does_not_run_a_departed_clients_task(make_cluster, tmp_path):
    cluster = make_cluster(5, node="n0")
    result(order.remote(tmp_path))
    assert until((tmp_path / "began").exists)
    result(settle.remote())
    os.kill(cluster.pid("n1"), signal.SIGSTOP)
    hopstep.shutdown()
    cluster.wait_for_state("n1", "lost")
    hopstep.init(cluster.file, node="n0")
    # A rerun would have begun by the end of these.
    for name in hopstep.nodes():
        result(hopstep.remote(node=name, num_cpus=0)(time.sleep).remote(1))
    assert len(lines(tmp_path / "began")) == 1


@pytest.mark.parametrize("way", ["unread", "no result", "dropped", "a chain", "nested"])
def test_a_child_outlives_its_ended_parents_machine(make_cluster, tmp_path, capfd, way):
    @hopstep.remote(node="n1")
    def accept():
        if way == "a chain":
            first = book_late.remote(tmp_path / "first", hopstep.put(["paper"]))
            hopstep.remote(lambda _: note(tmp_path / "booked", [])).remote(first)
            return until((tmp_path / "first/began").exists) and note(tmp_path / "began")
        booking = book_late.options(num_returns=int(way != "no result")).remote(tmp_path)
        return [booking] if way == "dropped" else None

    (tmp_path / "first").mkdir()
    cluster = make_cluster(node="n0")
    outer = hopstep.remote(node="n0")(lambda: result(accept.remote()))
    result((outer if way == "nested" else accept).remote())
    # The client lets go of a ref with its next message.
    result(hopstep.remote(abs).remote(0))
    lose(cluster, tmp_path, "n1")
    assert_booked(cluster, capfd, tmp_path)


@pytest.mark.parametrize("raiser", ["the top-level task", "an attempt that is retried"])
def test_a_saved_jobs_child_outlives_a_raisers_machine(make_cluster, tmp_path, capfd, raiser):
    @hopstep.remote(node="n1", retry_exceptions=raiser != "the top-level task")
    def refuse():
        if hopstep.current().attempt == 1:
            book_late.remote(tmp_path)
            raise KeyError

    cluster = make_cluster(node="n0")
    if raiser == "the top-level task":
        with pytest.raises(KeyError):
            hopstep.submit(refuse).result(PATIENCE)
    else:
        hopstep.submit(hopstep.remote(node="n0")(lambda: result(refuse.remote()))).result(PATIENCE)
    lose(cluster, tmp_path, "n1")
    assert_booked(cluster, capfd, tmp_path)


def test_a_child_outlives_the_owner_of_a_ref_in_its_arguments(make_cluster, tmp_path, capfd):
    @hopstep.remote(node="n1")
    def accept(papers):
        book.remote(tmp_path, papers)

    cluster = make_cluster(4, node="n0")
    result(
        hopstep.remote(node="n3")(lambda: result(accept.remote([hopstep.put("paper")]))).remote()
    )
    lose(cluster, tmp_path, "n3")
    assert_booked(cluster, capfd, tmp_path, "['paper']")


@pytest.mark.parametrize("caller", [None, "n1", "n3"])
def test_a_child_with_no_retry_is_reported(make_cluster, tmp_path, capfd, caller):
    """It is so even if the node that its parent answered is lost too."""
    cluster = make_cluster(5 if caller == "n3" else 3, node="n0")
    once = hopstep.remote(node="n1")(lambda: book.options(max_retries=0).remote(tmp_path) and None)
    call = hopstep.remote(node=caller)(lambda: hopstep.get(once.remote()))
    result(call.remote() if caller else once.remote())
    lose(cluster, tmp_path, *{"n1", caller or "n1"})
    await_report(cluster, capfd, tmp_path, "was lost with machine n1")


def test_a_child_that_loses_an_unfinished_ref_is_reported(make_cluster, tmp_path, capfd):
    @hopstep.remote(node="n3")
    def prepare():
        paper = hopstep.remote(max_retries=0)(until).remote((tmp_path / "never").exists)
        result(
            hopstep.remote(node="n1")(lambda it: book.remote(tmp_path, it) and None).remote([paper])
        )

    cluster = make_cluster(4, node="n0")
    result(prepare.remote())
    lose(cluster, tmp_path, "n3")
    note(tmp_path / "go")
    (task,) = lines(tmp_path / "began")
    eventually(lambda: ("book", task) in losses(cluster), PATIENCE, "the failure")
    printed = []

    def is_printed():
        printed.append(capfd.readouterr().err)
        return "needs a ref that was lost" in "".join(printed)

    eventually(is_printed, PATIENCE, "the report")


def test_a_raisers_children_add_nothing_to_a_saved_result(make_cluster, tmp_path):
    @hopstep.remote
    def scan():
        until((tmp_path / "raised").exists)
        return os.urandom(30 << 20)

    @hopstep.remote
    def refuse():
        scan.remote()
        raise KeyError

    def check():
        hopstep.wait([ref := refuse.remote()])
        note(tmp_path / "raised")
        return [ref]

    cluster = make_cluster(1, 2)
    with pytest.raises(KeyError):
        result(hopstep.submit(check).result(PATIENCE)[0])
    stored = (cluster.data_dir("n0") / "control").rglob("*")
    assert 0 < sum(file.stat().st_blocks * 512 for file in stored) < 30 << 20


@pytest.mark.parametrize("returns", [0, 2])
def test_a_saved_job_waits_for_a_raisers_grandchild(make_cluster, tmp_path, returns):
    @hopstep.remote(node="n2", num_returns=returns)
    def quote():
        until((tmp_path / "caught").exists)
        booking = book.remote(tmp_path)
        if not returns:
            raise KeyError
        return 120, [booking]

    @hopstep.remote(node="n1")
    def leg():
        quote.remote()
        raise KeyError

    @hopstep.remote(node="n0")
    def confirm():
        with pytest.raises(KeyError):
            result(leg.remote())
        note(tmp_path / "caught")

    make_cluster(node="n0")
    job = hopstep.submit(confirm)
    assert until((tmp_path / "began").exists)
    with pytest.raises(GetTimeoutError):
        job.result(0.5)
    note(tmp_path / "go")
    job.result(PATIENCE)
    assert lines(tmp_path / "booked")


@pytest.mark.parametrize("child", ["has finished", "was returned"])
def test_nothing_is_reported_if_nothing_is_lost(make_cluster, tmp_path, capfd, child):
    cluster = make_cluster(node="n0")
    booking = result(order.remote(tmp_path, child == "was returned"))
    assert until((tmp_path / "began").exists)
    if child == "has finished":
        note(tmp_path / "go")
        # It leaves only once it owns no task.
        run_hopstep("drain", "n1", cluster=cluster)
    else:
        cluster.kill("n1")
        note(tmp_path / "go")
        result(booking)
    eventually(lambda: "n1" not in hopstep.nodes(), PATIENCE, "the eviction")
    assert losses(cluster) == []
    assert "was lost" not in capfd.readouterr().err
