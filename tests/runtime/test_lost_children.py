"""In a plain job, a child that is lost after its parent has ended is reported."""

import json

import pytest

import hopstep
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


@pytest.mark.parametrize("caller", [None, "n0", "n1"])
def test_a_child_that_is_lost_with_its_parents_machine(make_cluster, tmp_path, capfd, caller):
    cluster = make_cluster(node="n0")
    call = hopstep.remote(node=caller)(lambda: hopstep.get(order.remote(tmp_path)))
    result(call.remote() if caller else order.remote(tmp_path))
    assert until((tmp_path / "began").exists)
    cluster.kill("n1")
    await_report(cluster, capfd, tmp_path, "was lost with machine n1")


def test_a_child_that_loses_a_ref_in_its_arguments(make_cluster, tmp_path, capfd):
    @hopstep.remote(node="n1")
    def accept(papers):
        book.remote(tmp_path, papers)

    cluster = make_cluster(4, node="n0")
    result(
        hopstep.remote(node="n3")(lambda: result(accept.remote([hopstep.put("paper")]))).remote()
    )
    assert until((tmp_path / "began").exists)
    cluster.kill("n3")
    cluster.wait_for_state("n3", "lost")
    note(tmp_path / "go")
    await_report(cluster, capfd, tmp_path, "needs a ref that was lost")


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
