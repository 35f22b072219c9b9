"""Anyone can debug their own jobs. Others' jobs, catches and releases need a role."""

import pytest
from debuggees import double, gated
from debugging import at, result, running_task

import hopstep
from hopstep.debug import Forbidden, JobTaken, Session
from support import run_hopstep, stop_in


@pytest.fixture
def issue(shared_cluster, tmp_path):
    """Gives the cluster file of a new credential."""

    def make(user, role):
        arguments = ("credentials", "issue", user, "--role", role)
        run_hopstep(*arguments, cluster=shared_cluster, cwd=tmp_path)
        return tmp_path / user / "cluster.json"

    return make


def test_an_engineer_debugs_their_own_jobs(issue, gate):
    hopstep.init(issue("ada", "engineer"))
    try:
        with Session() as s:
            ref, stop = stop_in(s, "double", double, 1)
            stop.resume()
            running = gated.remote(gate, 7)
            s.attach(running_task(s, "gated").job_id)
            gate.touch()
            assert result([ref, running]) == [2, 7]
    finally:
        hopstep.shutdown()


def test_an_engineer_cannot_touch_what_is_not_theirs(s, issue, gate):
    ref = gated.remote(gate, 7)
    job_id = running_task(s, "gated").job_id
    with Session(issue("bob", "engineer")) as bob:
        bob.break_at(at("gated_return"))
        for use in (bob.attach, bob.pause, bob.catch):
            with pytest.raises(Forbidden, match="oncall"):
                use(job_id)
        with pytest.raises(Forbidden, match="operator"):
            bob.release(s.id)
        gate.touch()
        assert result(ref) == 7


def test_the_oncall_role_attaches_to_anyones_job(s, issue, gate):
    ref = gated.remote(gate, 7)
    job_id = running_task(s, "gated").job_id
    with Session(issue("cleo", "oncall")) as cleo:
        assert cleo.pause(job_id).job_id == job_id
        with pytest.raises(JobTaken, match="cleo"):
            s.attach(job_id)
    gate.touch()
    assert result(ref) == 7
