"""Refs that an actor's method returns."""

import os

import pytest
from actor_classes import Ledger, await_file

import hopstep
from hopstep import get
from support import PATIENCE, eventually, is_running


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


def test_a_second_actor_that_was_given_a_pending_ref_can_read_it(make_cluster, tmp_path):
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

        def read(self):
            return get(self.ref)

    cluster = make_cluster(node="n0")
    clerk, buyers = Clerk.remote(), [Buyer.options(node=node).remote() for node in ("n0", "n1")]
    for buyer in buyers:
        get(buyer.ask.remote(clerk), timeout=PATIENCE)
    cluster.kill("n2")
    (tmp_path / "go").touch()
    assert get([buyer.read.remote() for buyer in buyers], timeout=PATIENCE) == [120, 120]
