"""Open bugs of GPUs and resources."""

import pytest
from open_bugs import expect, known, new_session, outcome

import hopstep
from hopstep.exceptions import GetTimeoutError
from support import PATIENCE, launch, run_hopstep, stop_in


@hopstep.remote(resources={"crane": 1})
def lift():
    return 1


@hopstep.remote
def lift_in_time():
    return hopstep.get(hopstep.remote(abs).options(resources={"crane": 1}).remote(1), timeout=2)


@pytest.mark.debugger
@known("no hold goes from a resource's holder to those that wait for it")
def test_a_timeout_stops_for_a_task_that_needs_a_paused_ones_resource(make_cluster):
    cluster = make_cluster(1, connect=False)
    run_hopstep("up", "--nodes", 2, "--dir", cluster.dir, "--resources", '{"crane": 1}')
    hopstep.init(cluster.file)
    with new_session() as session:
        stop_in(session, "lift", lift)
        ref = launch(session, lift_in_time)
        ready, _ = hopstep.wait([ref], timeout=PATIENCE)
        expect(ready and outcome(lambda: hopstep.get(ref), GetTimeoutError), [])
