"""Refs that an actor's method returns."""

import os
import subprocess
import sys

import pytest
from actor_classes import Ledger, await_file

import hopstep
from hopstep import get
from support import PATIENCE, environment, eventually, is_running, run_hopstep


@pytest.mark.parametrize("is_killed", [False, True], ids=["dropped", "killed"])
def test_a_returned_ref_outlives_its_actor(cluster, tmp_path, is_killed):
    def launch():
        return hopstep.remote(repr).remote(hopstep.remote(await_file).remote(tmp_path / "go"))

    ledger = Ledger.remote()
    ref, (_, pid) = get([ledger.apply.remote(launch), ledger.where.remote()])
    if is_killed:
        hopstep.kill(ledger)
    del ledger
    eventually(lambda: not is_running(pid), PATIENCE)
    (tmp_path / "go").touch()
    assert get(ref, timeout=PATIENCE) == "None"


def price(folder):
    await_file(folder / "go")
    return 120


@hopstep.remote(node="n2")
class Clerk:
    def __init__(self):
        self.kept = []

    def order(self, folder, keeps=False):
        ref = hopstep.remote(price).options(node="n1").remote(folder)
        self.kept += [ref] * keeps
        return ref


@pytest.mark.parametrize("keeps", [False, True], ids=["let go", "kept"])
@pytest.mark.parametrize("lifetime", [None, "detached"])
def test_a_returned_ref_outlives_the_actors_node(make_cluster, tmp_path, lifetime, keeps):
    cluster = make_cluster(node="n0")
    clerk, buyer = Clerk.options(lifetime=lifetime).remote(), Ledger.options(node="n0").remote()
    pass_on = hopstep.remote(lambda: get(clerk.order.remote(tmp_path, keeps)))
    refs = get([clerk.order.remote(tmp_path, keeps), pass_on.options(node="n0").remote()])
    get(buyer.__ray_call__.remote(lambda it: it.add(get(clerk.order.remote(tmp_path, keeps)))))
    cluster.kill("n2")
    (tmp_path / "go").touch()
    assert get(refs) == [120, 120]
    assert get(buyer.__ray_call__.remote(lambda it: get(it.entries))) == [120]


def test_all_callers_of_a_kept_ref_get_one_value_though_the_first_is_cancelled(cluster, tmp_path):
    def draw():
        await_file(tmp_path / "go")
        return os.urandom(8)

    @hopstep.remote
    def ask(ledger):
        [ref] = get(ledger.read.remote())
        (tmp_path / hopstep.current().node).touch()
        return get(ref)

    ledger, refs = Ledger.options(node="n2").remote(), []
    get(ledger.__ray_call__.remote(lambda it: it.add(hopstep.remote(draw).remote())))
    for node in "n0", "n1":
        refs.append(ask.options(node=node).remote(ledger))
        eventually((tmp_path / node).exists, PATIENCE)
    hopstep.cancel(refs[0])
    hopstep.wait(refs[:1])
    [own] = get(ledger.read.remote())
    (tmp_path / "go").touch()
    assert (
        get(refs[1]) == get(own) == get(ledger.__ray_call__.remote(lambda it: get(it.entries[0])))
    )


def test_a_recursive_cancel_spares_the_actor_and_the_calls_that_a_retried_task_made(
    cluster, tmp_path
):
    @hopstep.remote
    def call(keeper):
        if hopstep.current().attempt == 1:
            os._exit(1)
        made = Ledger.remote()
        get(keeper.add.remote([made, made.apply.remote(price, tmp_path)]))
        await_file(tmp_path / "never")

    keeper = Ledger.remote()
    ref = call.remote(keeper)
    [[made, priced]] = eventually(lambda: get(keeper.read.remote()), PATIENCE)
    hopstep.cancel(ref)
    hopstep.wait([ref])
    (tmp_path / "go").touch()
    assert get([priced, made.add.remote(0)]) == [120, 1]


@pytest.mark.parametrize("first", ["a client", "an actor", "an actor that drops it"])
def test_a_second_actor_that_was_given_a_pending_ref_can_read_it(make_cluster, tmp_path, first):
    @hopstep.remote(node="n2")
    class Clerk:
        def __init__(self):
            self.ref = hopstep.remote(node="n1")(
                lambda: await_file(tmp_path / "go") or 120
            ).remote()

        def order(self):
            return self.ref

    @hopstep.remote
    class Buyer:
        def ask(self, clerk):
            self.ref = get(clerk.order.remote())

        def drop(self):
            self.ref = None

        def read(self):
            return get(self.ref)

    cluster = make_cluster(node="n0")
    clerk, buyers = Clerk.remote(), [Buyer.options(node=node).remote() for node in ("n0", "n1")]
    held = get(clerk.order.remote() if first == "a client" else buyers[0].ask.remote(clerk))
    get(buyers[1].ask.remote(clerk))
    if first == "an actor that drops it":
        get(buyers[0].drop.remote())
    cluster.kill("n2")
    (tmp_path / "go").touch()
    refs = [buyers[1].read.remote()]
    refs += {"a client": [held], "an actor": [buyers[0].read.remote()]}.get(first, [])
    assert get(refs, timeout=PATIENCE) == [120] * len(refs)


def draw(folder):
    await_file(folder / "go")
    return os.urandom(8), [hopstep.put("table"), hopstep.remote(abs).remote(-1)]


@hopstep.remote(node="n1")
class Cache:
    def __init__(self, folder):
        self.ref = hopstep.remote(draw).options(node="n0").remote(folder)

    def lookup(self):
        return self.ref

    def read(self):
        return get(self.ref)[0]


def ask(cache, node):
    return get(hopstep.remote(lambda: get(cache.lookup.remote())).options(node=node).remote())


def test_a_cached_ref_outlives_the_node_of_its_first_caller(make_cluster, tmp_path):
    cluster = make_cluster(node="n0")
    cache, first = Cache.remote(tmp_path), Ledger.options(node="n2").remote()
    get(first.__ray_call__.remote(lambda it: it.add(get(cache.lookup.remote()))))
    ref = get(cache.lookup.remote())
    cluster.kill("n2")
    (tmp_path / "go").touch()
    assert get(ref, timeout=PATIENCE)[0] == get(cache.read.remote(), timeout=PATIENCE)


@pytest.mark.parametrize("is_killed", [False, True], ids=["stays", "is killed"])
def test_a_second_clients_ref_needs_neither_the_first_nor_the_actors_node(
    make_cluster, write_script, tmp_path, is_killed
):
    source = """
        import sys, hopstep
        hopstep.init(namespace="shop", node="n0")
        ref = hopstep.get(hopstep.get_actor("cache").lookup.remote())
        print(flush=True)
        print(hopstep.get(ref)[0].hex())
    """
    cluster = make_cluster(node="n0")
    cache = Cache.options(name="cache", namespace="shop").remote(tmp_path)
    command = [sys.executable, write_script(source)]
    with subprocess.Popen(command, env=environment(cluster), stdout=subprocess.PIPE) as first:
        try:
            first.stdout.readline()
            ref = get(cache.lookup.remote())
            first.kill() if is_killed else cluster.kill("n1")
            (tmp_path / "go").touch()
            drawn, inner = get(ref, timeout=PATIENCE)
            assert get(inner, timeout=PATIENCE) == ["table", 1]
            assert is_killed or first.stdout.readline().decode().strip() == drawn.hex()
        finally:
            first.kill()


def test_a_pending_ref_outlives_the_nodes_that_it_has_passed_one_by_one(make_cluster, tmp_path):
    cluster = make_cluster(5, node="n0")
    cache = Cache.remote(tmp_path)
    ref = ask(cache, "n2")
    cluster.kill("n2")
    cluster.wait_for_state("n2", "lost")
    assert get(cache.lookup.remote()) == ref
    cluster.kill("n1")
    (tmp_path / "go").touch()
    assert get(get(ref, timeout=PATIENCE)[1], timeout=PATIENCE) == ["table", 1]


def test_a_drain_does_not_wait_for_a_ref_that_the_node_has_dropped(make_cluster, tmp_path):
    cluster = make_cluster(4, node="n0")
    cache = Cache.remote(tmp_path)
    peek = hopstep.remote(lambda: get(cache.lookup.remote()) and None)
    get(peek.options(node="n3").remote())
    run_hopstep("drain", "n3", cluster=cluster)
    ref = get(cache.lookup.remote())
    cluster.kill("n1")
    (tmp_path / "go").touch()
    assert get(get(ref, timeout=PATIENCE)[1], timeout=PATIENCE) == ["table", 1]


@pytest.mark.parametrize("origin", ["a client's, in a value", "a client's, awaited", "an actor's"])
def test_an_actor_keeps_a_ref_without_the_node_that_passed_it_on(make_cluster, tmp_path, origin):
    cluster = make_cluster(node="n0")
    keeper, maker = (Ledger.options(node="n0").remote(), Ledger.options(node="n1").remote())
    own = [hopstep.remote(price).options(node="n0").remote(tmp_path)]

    def await_and_keep(ledger, refs):
        hopstep.wait(refs, timeout=0.1)
        ledger.add(refs)

    @hopstep.remote(node="n2")
    def pass_on():
        if origin == "an actor's":
            get(maker.__ray_call__.remote(lambda it: it.add(hopstep.put(120))))
            get(keeper.add.remote(get(maker.read.remote())))
        elif origin == "a client's, in a value":
            get(keeper.__ray_call__.remote(lambda it, box: it.add(get(box[0])), [hopstep.put(own)]))
        else:
            get(keeper.__ray_call__.remote(await_and_keep, own))
        get(keeper.where.remote())

    get(pass_on.remote())
    cluster.kill("n2")
    cluster.wait_for_state("n2", "lost")
    (tmp_path / "go").touch()
    assert get(keeper.__ray_call__.remote(lambda it: get(it.entries[0])), timeout=PATIENCE) == [120]


@pytest.mark.parametrize("is_known", [False, True], ids=["its first call", "a later one"])
def test_a_returned_call_is_sent_again_if_its_task_and_its_actor_shared_a_node(
    make_cluster, tmp_path, is_known
):
    @hopstep.remote(node="n1")
    def order():
        if is_known:
            get(desk.read.remote())
        return desk.stall.remote(tmp_path)

    cluster = make_cluster(node="n0")
    desk = Ledger.options(node="n1", max_restarts=1, max_task_retries=1).remote()
    booking = get(order.remote())
    eventually((tmp_path / "began").exists, PATIENCE)
    # Its answer follows what n1 has sent to n0.
    get(hopstep.remote(node="n1")(lambda: get(hopstep.remote(node="n0")(abs).remote(0))).remote())
    cluster.kill("n1")
    (tmp_path / "go").touch()
    assert get(booking, timeout=PATIENCE) is None
