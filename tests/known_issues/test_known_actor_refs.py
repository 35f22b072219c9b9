"""Open bugs of the refs that actors make."""

import time

import pytest
from open_bugs import expect, known, outcome, result

import hopstep
from hopstep.exceptions import ObjectLostError


@known("a later caller is only lent a pending ref, and can turn only to a node that still owns it")
@pytest.mark.parametrize("first", ["a client", "an actor that drops it"])
def test_a_second_actor_can_read_a_pending_ref_whoever_had_it_first(make_cluster, tmp_path, first):
    @hopstep.remote(node="n1")
    def price():
        while not (tmp_path / "go").exists():
            time.sleep(0.01)
        return 120

    @hopstep.remote(node="n2")
    class Clerk:
        def __init__(self):
            self.ref = price.remote()

        def order(self):
            return self.ref

    @hopstep.remote
    class Buyer:
        def ask(self, clerk):
            self.ref = hopstep.get(clerk.order.remote())

        def drop(self):
            self.ref = None

        def read(self):
            return hopstep.get(self.ref)

    cluster = make_cluster(node="n0")
    clerk, buyers = Clerk.remote(), [Buyer.options(node=node).remote() for node in ("n0", "n1")]
    _held = result(clerk.order.remote() if first == "a client" else buyers[0].ask.remote(clerk))
    result(buyers[1].ask.remote(clerk))
    result(buyers[0].drop.remote())
    cluster.kill("n2")
    (tmp_path / "go").touch()
    expect(outcome(lambda: result(buyers[1].read.remote()), ObjectLostError), 120)
