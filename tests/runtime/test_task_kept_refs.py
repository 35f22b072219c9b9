"""Refs that a process keeps from one task to the next."""

import functools
import gc
import os
import time
from pathlib import Path

import numpy
import pytest
from runtime_tasks import announce, block_until, gated

import hopstep
from hopstep.exceptions import TaskTimeoutError
from support import PATIENCE, eventually


@functools.cache
def rates(gate):
    return gated.options(node="n0").remote(gate, 120)


@hopstep.remote(node="n1", max_retries=0)
def warm_up(gate):
    rates(gate)


@hopstep.remote(node="n1", max_retries=0)
def current_rates(gate):
    return rates(gate)


@hopstep.remote(node="n2", max_retries=0)
def pass_on(gate):
    return hopstep.get(current_rates.remote(gate))


@pytest.mark.parametrize("source", [current_rates, pass_on], ids=["returned", "returned twice"])
def test_a_kept_ref_that_is_returned_outlives_its_node(make_cluster, tmp_path, source):
    cluster, gate = make_cluster(3, 1, node="n0"), tmp_path / "gate"
    hopstep.get(warm_up.remote(gate))
    ref = hopstep.get(source.remote(gate))
    cluster.kill("n1")
    gate.touch()
    assert hopstep.get(ref, timeout=PATIENCE) == 120


@pytest.mark.parametrize("source", [current_rates, pass_on], ids=["directly", "by another node"])
def test_a_second_caller_gets_a_ref_of_its_own_that_outlives_its_node(
    make_cluster, tmp_path, source
):
    cluster, gate = make_cluster(3, 1, node="n0"), tmp_path / "gate"
    # With all in reach from the start, they have one state, and so one process.
    hopstep.put((warm_up, current_rates, pass_on))
    first = hopstep.get(current_rates.remote(gate)).hex()
    ref = hopstep.get(source.remote(gate))
    assert ref.hex() != first
    cluster.kill("n1")
    gate.touch()
    assert hopstep.get(ref, timeout=PATIENCE) == 120


@hopstep.remote(node="n2", max_retries=0)
def quote(gate, has_ref):
    ref = hopstep.get(current_rates.remote(gate))
    announce(has_ref, "")
    block_until(gate)
    return hopstep.get(ref)


@pytest.mark.parametrize("other", ["holds it", "has dropped it since"])
def test_it_does_so_beside_a_task_that_got_the_first(make_cluster, tmp_path, other):
    @hopstep.remote(node="n2", max_retries=0)
    def hold():
        ref = hopstep.get(current_rates.remote(gate))
        announce(tmp_path / "held", ref.hex())
        block_until(tmp_path / "drop")

    cluster, gate = make_cluster(3, 1, node="n0"), tmp_path / "gate"
    # With all in reach from the start, they have one state, and so one process.
    hopstep.put((current_rates, hold))
    holder = hold.remote()
    eventually((tmp_path / "held").exists, PATIENCE)
    ref = hopstep.get(current_rates.remote(gate))
    assert ref.hex() != (tmp_path / "held").read_text()
    if other == "has dropped it since":
        (tmp_path / "drop").touch()
        hopstep.get(holder)
    cluster.kill("n1")
    gate.touch()
    assert hopstep.get(ref, timeout=PATIENCE) == 120


def test_a_callers_timeout_leaves_a_kept_ref_to_later_jobs(make_cluster, tmp_path):
    make_cluster(3, 1)
    gate = tmp_path / "gate"
    hopstep.get(warm_up.remote(tmp_path))
    with pytest.raises(TaskTimeoutError):
        hopstep.get(quote.options(timeout=3).remote(gate, tmp_path / "first"))
    assert (tmp_path / "first").exists()
    later = quote.remote(gate, tmp_path / "later")
    eventually(lambda: (tmp_path / "later").exists() or hopstep.wait([later], timeout=0)[0])
    gate.touch()
    assert hopstep.get(later, timeout=PATIENCE) == 120


@functools.cache
def shelf():
    return {}


@hopstep.remote(max_retries=0)
def price(km):
    return km * hopstep.get(shelf()["find"]())


def keep_alone(ref):
    shelf()["find"] = lambda: ref


def ways_to_keep(ref):
    settings = {"rates": [ref]}

    def in_a_container():
        own = settings
        shelf()["find"] = lambda: own["rates"][0]

    def in_a_closure():
        shelf()["find"] = lambda: ref

    def and_raise():
        keep_alone(ref)
        raise KeyError

    return {"alone": lambda: keep_alone(ref), **locals()}


@pytest.mark.parametrize("way", ["alone", "in_a_container", "in_a_closure", "and_raise"])
def test_a_captured_ref_that_a_module_keeps_can_be_read_by_the_next_task(make_cluster, way):
    make_cluster(1, 1)
    # With all in reach from the start, they have one state, and so one process.
    hopstep.put((price, keep_alone))
    hopstep.wait([hopstep.remote(ways_to_keep(hopstep.put(120))[way]).remote()])
    gc.collect()
    assert hopstep.get(price.remote(10), timeout=PATIENCE) == 1200


def ways_to_use(ref):
    @hopstep.remote
    def child():
        return hopstep.get(ref)

    def leaves_garbage():
        cycle = [ref, hopstep.get(ref)]
        cycle.append(cycle)

    async def awaits():
        return await ref

    return {
        "reads": lambda: hopstep.get(ref),
        "returns": lambda: [ref],
        "passes": lambda: hopstep.get(hopstep.remote(len).remote([ref])),
        "launches": lambda: hopstep.get(child.remote()),
        "defines": lambda: hopstep.get(hopstep.remote(lambda: hopstep.get(ref)).remote()),
        "leaves garbage": leaves_garbage,
        "awaits": awaits,
    }


def test_a_captured_ref_that_nothing_keeps_is_freed(make_cluster):
    cluster = make_cluster(1, 1)

    def count_values():
        links = Path(f"/proc/{cluster.pid('n0')}/fd").iterdir()
        return sum("hopstep-value" in os.path.realpath(link) for link in links)

    for way in ways_to_use(None):
        ref = hopstep.remote(ways_to_use(hopstep.put(bytes(300_000)))[way]).remote()
        hopstep.get(ref, timeout=PATIENCE)
        del ref
        eventually(
            lambda: gc.collect() >= 0 and count_values() == 0, 10, f"it to go when one {way}"
        )


def in_a_class(ref, use):
    class Model:
        def run(self):
            return use(self, ref)

    return hopstep.remote(lambda: Model().run())


def overlapping(ref, use, folder):
    def meet():
        (folder / os.urandom(8).hex()).touch()
        while len(list(folder.iterdir())) < 4:
            time.sleep(0.01)
        return use(None, ref)

    return hopstep.remote(shares_process=True, num_cpus=0)(meet)


@pytest.mark.parametrize("way", ["in_a_class", "overlapping"])
def test_a_captured_ref_is_freed_after_a_method_or_overlapping_calls(make_cluster, tmp_path, way):
    cluster = make_cluster(1, 1)
    (folder := tmp_path / "began").mkdir()

    def count_values():
        links = Path(f"/proc/{cluster.pid('n0')}/fd").iterdir()
        return sum("hopstep-value" in os.path.realpath(link) for link in links)

    def size(_, ref):
        return len(hopstep.get(ref))

    ref = hopstep.put(bytes(300_000))
    task = in_a_class(ref, size) if way == "in_a_class" else overlapping(ref, size, folder)
    assert hopstep.get([task.remote() for _ in range(4)], timeout=PATIENCE) == [300_000] * 4
    del ref, task
    eventually(lambda: gc.collect() >= 0 and count_values() == 0, 10, "the value to go")


@pytest.mark.parametrize("way", ["in_an_array", "returned_by_overlapping_calls"])
def test_a_captured_ref_is_freed_from_an_array_or_after_it_is_returned(make_cluster, tmp_path, way):
    cluster = make_cluster(1, 1)
    (folder := tmp_path / "began").mkdir()

    def count_values():
        links = Path(f"/proc/{cluster.pid('n0')}/fd").iterdir()
        return sum("hopstep-value" in os.path.realpath(link) for link in links)

    ref = hopstep.put(bytes(300_000))
    if way == "in_an_array":
        task = in_an_array(ref, lambda refs: hopstep.get(refs[0]) and [refs[0]])
    else:
        task = overlapping(ref, lambda _, ref: hopstep.get(ref) and [ref], folder)
    boxes = hopstep.get([task.remote() for _ in range(4)], timeout=PATIENCE)
    assert [len(hopstep.get(*it)) for it in boxes] == [300_000] * 4
    del ref, task, boxes
    eventually(lambda: gc.collect() >= 0 and count_values() == 0, 10, "the value to go")


def in_an_array(ref, use):
    refs = numpy.array([ref], dtype=object)
    return hopstep.remote(lambda: use(refs))


def test_a_captured_ref_that_is_kept_from_an_array_can_be_read_by_the_next_task(make_cluster):
    make_cluster(1, 1)
    hopstep.put((price, keep_alone))
    hopstep.get(in_an_array(hopstep.put(120), lambda refs: keep_alone(refs[0])).remote())
    gc.collect()
    assert hopstep.get(price.remote(10), timeout=PATIENCE) == 1200


def test_a_captured_ref_that_a_method_keeps_can_be_read_by_the_next_task(make_cluster):
    make_cluster(1, 1)
    hopstep.put((price, keep_alone))
    hopstep.get(in_a_class(hopstep.put(120), lambda _, ref: keep_alone(ref)).remote())
    gc.collect()
    assert hopstep.get(price.remote(10), timeout=PATIENCE) == 1200
