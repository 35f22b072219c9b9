"""Open bugs of the refs that actors make."""

import time

from open_bugs import expect, known, outcome, result

import hopstep
from hopstep.exceptions import ObjectLostError


@known("it is only lent, as the actor may give it to several callers")
def test_a_ref_that_a_method_returned_outlives_the_actors_node(make_cluster, tmp_path):
    @hopstep.remote(node="n1")
    def price():
        while not (tmp_path / "go").exists():
            time.sleep(0.01)
        return 120

    @hopstep.remote(node="n2")
    class Clerk:
        def order(self):
            return price.remote()

    cluster = make_cluster(node="n0")
    ref = result(Clerk.remote().order.remote())
    cluster.kill("n2")
    (tmp_path / "go").touch()
    expect(outcome(lambda: result(ref), ObjectLostError), 120)
