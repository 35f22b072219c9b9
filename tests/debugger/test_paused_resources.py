"""Timeouts on a task that waits for a resource which a paused task holds."""

import pytest
from debugging import event, kinds, result

import hopstep
from hopstep.debug import Session
from hopstep.exceptions import GetTimeoutError
from support import PATIENCE, eventually, launch, run_hopstep, stop_in


@hopstep.remote(resources={"crane": 1})
def lift():
    return 1


@hopstep.remote
def load_in_time(resource, folder):
    ref = hopstep.remote(abs).options(resources={resource: 1}).remote(-2)
    (folder / resource).touch()
    return hopstep.get(ref, timeout=2)


@hopstep.remote(resources={"dock": 1})
class Ship: ...


def catch_lift(session):
    """Production waits only for a pause in production."""
    session.catch("lift")
    lift.remote()
    return session.wait(PATIENCE)


@pytest.mark.parametrize("cranes", [1, 2])
def test_they_stop_and_those_for_another_resource_run_out(make_cluster, tmp_path, cranes):
    cluster = make_cluster(1, connect=False)
    resources = '{"crane": 1, "dock": 1}'
    run_hopstep("up", "--nodes", 1 + cranes, "--dir", cluster.dir, "--resources", resources)
    hopstep.init(cluster.file)
    ships = [Ship.remote() for _ in range(cranes)]
    hopstep.get([ship.__ray_ready__.remote() for ship in ships])
    with Session() as session:
        stops = [catch_lift(session) for _ in range(cranes)]
        refs = [launch(session, load_in_time, "crane", tmp_path)]
        refs.append(load_in_time.remote("crane", tmp_path))
        eventually((tmp_path / "crane").exists, PATIENCE)
        # These last as long as two of the timeouts that must stand still.
        for _ in range(2):
            with pytest.raises(GetTimeoutError):
                hopstep.get(load_in_time.remote("dock", tmp_path))
        assert hopstep.wait(refs, timeout=0)[0] == []
        for stop in stops:
            stop.resume()
        assert hopstep.get(refs) == [2, 2]
    hopstep.shutdown()
    run_hopstep("down", "--dir", cluster.dir)


@pytest.mark.parametrize("cranes", [1, 2])
def test_production_releases_a_pause_in_an_engineers_own_job(make_cluster, cranes):
    cluster = make_cluster(1, connect=False)
    run_hopstep("up", "--nodes", 1 + cranes, "--dir", cluster.dir, "--resources", '{"crane": 1}')
    hopstep.init(cluster.file)
    with Session() as session:
        paused = [stop_in(session, "lift", lift)[0]]
        if cranes > 1:
            assert result([lift.remote() for _ in range(4)]) == [1] * 4
            assert "shared_actor" not in kinds(session)
            paused.append(stop_in(session, "lift", lift)[0])
        assert result(lift.remote()) == 1
        assert "a resource" in event(session, "shared_actor").detail
        session.detach()
        assert result(paused) == [1] * cranes
    hopstep.shutdown()
    run_hopstep("down", "--dir", cluster.dir)
