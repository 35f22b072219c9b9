"""Tasks that nobody waits for outlive others that have had the same pending ref."""

import os
import signal

import pytest

import hopstep
from support import PATIENCE, eventually, run_hopstep
from traces import lines, note, until


@hopstep.remote(node="n2", num_cpus=0)
def load_rate(folder):
    until((folder / "go").exists)
    return 120, "EUR"


@hopstep.remote(node="n2")
def book(folder, rate):
    note(folder / "booked", rate)


@hopstep.remote(node="n1")
def choose(folder, rates, way):
    if way == "grandchild":
        return choose_later.remote(folder, rates)
    return hopstep.get(rates[0])[0] if way == "child, from a value" else rates[0]


@hopstep.remote(node="n1")
def choose_later(folder, rates):
    until((folder / "asked").exists)
    return rates[0]


@hopstep.remote(node="n0")
def invoice(folder, rates, way):
    until((folder / "accepted").exists)
    rate = hopstep.get(choose.remote(folder, rates, way))
    if way == "grandchild":
        note(folder / "asked")
        rate = hopstep.get(rate)
    note(folder / "attempts", os.getpid())
    note(folder / "invoiced", hopstep.get(rate))


@hopstep.remote(node="n1")
def order(folder, way):
    rate, _ = load_rate.options(num_returns=2).remote(folder)
    invoice.remote(folder, [hopstep.put([rate]) if way == "child, from a value" else rate], way)
    book.remote(folder, rate)
    return "accepted"


def first_line(path):
    return eventually(lambda: lines(path), PATIENCE, f"a line in {path.name}")[0]


@pytest.mark.parametrize(
    ("way", "lost"),
    [
        ("child", "worker"),
        ("child", "node"),
        ("child, from a value", "node"),
        ("grandchild", "worker"),
    ],
)
def test_a_crash_spares_a_pending_ref_that_was_handed_back(make_cluster, tmp_path, way, lost):
    cluster = make_cluster(node="n2")
    assert hopstep.get(order.remote(tmp_path, way), timeout=PATIENCE) == "accepted"
    note(tmp_path / "accepted")
    worker = int(first_line(tmp_path / "attempts"))
    if lost == "worker":
        os.kill(worker, signal.SIGKILL)
    else:
        cluster.kill("n0")
    eventually(lambda: len(lines(tmp_path / "attempts")) > 1, PATIENCE, "the retry")
    note(tmp_path / "go")
    assert first_line(tmp_path / "booked") == first_line(tmp_path / "invoiced") == "120"


@hopstep.remote(node="n1")
def quote(folder, returned):
    results = load_rate.options(num_returns=2).remote(folder)
    book.remote(folder, results[0])
    return {"status": "accepted", "results": results[:returned]}


@hopstep.remote(node="n3")
def checkout(folder, returned):
    return hopstep.get(quote.remote(folder, returned))["status"]


@pytest.mark.parametrize("returned", [1, 2])
def test_a_drain_spares_a_pending_ref_that_the_node_has_dropped(make_cluster, tmp_path, returned):
    cluster = make_cluster(4, node="n0")
    assert hopstep.get(checkout.remote(tmp_path, returned), timeout=PATIENCE) == "accepted"
    run_hopstep("drain", "n3", cluster=cluster)
    note(tmp_path / "go")
    assert first_line(tmp_path / "booked") == "120"


@hopstep.remote(node="n2")
def charge(folder):
    try:
        note(folder / "began")
        until((folder / "go").exists)
    except KeyboardInterrupt:
        note(folder / "cancelled")


@hopstep.remote(node="n1")
def review(folder, refs):
    until((folder / "accepted").exists)
    hopstep.get(choose.remote(folder, refs, "child"))
    note(folder / "reviewed")


@hopstep.remote(node="n1")
def start_charge(folder):
    review.remote(folder, [charge.remote(folder)])


@hopstep.remote(node="n0")
def pay(folder):
    hopstep.get(start_charge.remote(folder))
    note(folder / "accepted")
    until((folder / "go").exists)


def test_a_cancel_reaches_a_task_whose_ref_was_handed_back(make_cluster, tmp_path):
    make_cluster()
    ref = pay.remote(tmp_path)
    first_line(tmp_path / "began")
    first_line(tmp_path / "reviewed")
    # No event shows that a node has tidied the trails of ended tasks, which it does every second.
    assert not hopstep.wait([ref], timeout=3)[0]
    hopstep.cancel(ref)
    first_line(tmp_path / "cancelled")


def test_a_lost_node_spares_a_pending_ref_that_a_grandchild_handed_back(make_cluster, tmp_path):
    cluster = make_cluster(node="n2")
    assert hopstep.get(order.remote(tmp_path, "grandchild"), timeout=PATIENCE) == "accepted"
    note(tmp_path / "accepted")
    first_line(tmp_path / "attempts")
    cluster.kill("n0")
    cluster.wait_for_state("n0", "lost")
    note(tmp_path / "go")
    assert first_line(tmp_path / "booked") == "120"
