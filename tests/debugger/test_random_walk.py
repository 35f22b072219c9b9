"""Whatever steps are taken, cancelled or left armed, every job ends with its undebugged result."""

import random

import pytest
from debuggees import descend, fan, parent, relay
from debugging import at, result

import hopstep
from hopstep.debug import AmbiguousTarget, Session, StillWaiting, TaskFinished
from support import PATIENCE, eventually

ROUNDS = 25
# The short ones end while the step's messages are still on their way.
TIMEOUTS = [0, 0.0005, 0.002, 0.1]


def take_a_step(s, stop, rng):
    """Returns a stop to go on from, if any task is paused."""
    timeout = rng.choice(TIMEOUTS)
    try:
        match rng.choice(["next", "step", "finish", "follow", "into", "into 0", "resume"]):
            case "resume":
                stop.resume()
            case "into 0":
                return stop.into(0, timeout=timeout)
            case step:
                return getattr(stop, step)(timeout=timeout)
    except AmbiguousTarget:
        return stop
    except StillWaiting:
        s.cancel_step()
    except TaskFinished:
        pass
    return rng.choice(s.stops() or [None])


def resume_until_done(s, refs):
    def is_done():
        s.resume_all()
        return not hopstep.wait(refs, num_returns=len(refs), timeout=0)[1]

    eventually(is_done, what="the jobs to end with the session still attached")


@pytest.mark.parametrize("seed", range(3))
def test_random_steps_leave_no_trace(cluster, seed):
    rng = random.Random(seed)
    for _ in range(ROUNDS):
        with Session() as s:
            places = ["descend", "double", "relay", at("fan"), at("descend_get")]
            point = s.break_at(rng.choice(places))
            with s.marking():
                refs = [
                    descend.options(max_retries=0).remote(4, cluster.names),
                    fan.remote(5),
                    relay.remote(["n1", "n2"], parent, 3),
                ]
            stop = s.wait(PATIENCE)
            for _ in range(rng.randrange(14)):
                stop.locals()
                if (stop := take_a_step(s, stop, rng)) is None:
                    break
            if rng.random() < 0.5:
                point.remove()
                resume_until_done(s, refs)
            assert s.events() == []
        assert result(refs) == [4, 20, 7]
