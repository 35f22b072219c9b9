"""The benchmark's own debugged job, when the paused quote's callers are lost."""

import pytest

import hopstep
from hopstep.kestrel.bench import probes
from hopstep.kestrel.bench.tally import Tally
from hopstep.kestrel.freight import landmarks
from hopstep.kestrel.freight.orders import OrderBook, docket
from support import eventually


@pytest.mark.debugger
@pytest.mark.parametrize("lost", ["n1", "n2"])
def test_a_paused_quote_is_adopted_by_callers_on_other_nodes(make_cluster, lost):
    from hopstep.debug import Session

    cluster = make_cluster(nodes=5, node="n0")
    pins = {"price_route": {"node": "n1"}, "price_leg": {"node": "n2"}, "quote": {"node": "n3"}}
    order = OrderBook("adoption", median_steps=0).order(legs=1, quotes=1)
    probe = probes.Probe(order, docket(1, traced=True, options=pins))
    with Session() as session:
        session.break_at(f"{landmarks.FILE}:{landmarks.IN_QUOTE}")
        with session.marking():
            probe.launch()
        stop = probes.wait_for_landing(session)
        cluster.kill(lost)
        eventually(lambda: any(event.kind == "adopted" for event in session.events()))
        stop.resume()
        price, tally = hopstep.get(probe.ref, timeout=30), Tally()
    probe.check(price, tally)
    assert tally.counts["right_answers"] == 1
    assert price["sightings"][probes.in_quote(order, 0).role][0] == stop.task_id
