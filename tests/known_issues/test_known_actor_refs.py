"""Open bugs of the refs that actors make."""

import time

from open_bugs import expect, known, outcome, result

import hopstep
from hopstep.exceptions import ObjectLostError


@known("a pending ref has one line of owners, so a later caller is only lent it")
def test_a_second_actor_that_was_given_a_pending_ref_can_read_it(make_cluster, tmp_path):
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

        def read(self):
            return hopstep.get(self.ref)

    cluster = make_cluster(node="n0")
    clerk, buyers = Clerk.remote(), [Buyer.options(node=node).remote() for node in ("n0", "n1")]
    for buyer in buyers:
        result(buyer.ask.remote(clerk))
    cluster.kill("n2")
    (tmp_path / "go").touch()
    assert result(buyers[0].read.remote()) == 120
    expect(outcome(lambda: result(buyers[1].read.remote()), ObjectLostError), 120)
