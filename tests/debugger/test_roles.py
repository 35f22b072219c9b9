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


@hopstep.remote
def keeps_secret(secret, gate):
    return hopstep.get(gated.remote(gate, secret))


@pytest.mark.parametrize("saved", [False, True])
def test_only_its_user_and_the_oncall_role_see_a_jobs_arguments(issue, gate, saved):
    name = "saved" if saved else "plain"
    files = [issue(f"{name}{n}", role) for n, role in enumerate(["engineer", "oncall", "engineer"])]
    with hopstep.init(files[0]), Session() as own:
        call = ("hush", gate)
        job = hopstep.submit(keeps_secret, *call) if saved else keeps_secret.remote(*call)
        job_id = running_task(own, "gated").job_id
        for file, may_see in zip(files, [True, True, False], strict=True):
            for words in (["jobs"], ["jobs", "--json"], ["tasks", job_id], ["sessions", "--json"]):
                text = run_hopstep(*words, cluster=file).stdout
                if words[0] != "sessions":
                    assert "keeps_secret" in text and ("hush" in text) == may_see
                assert may_see or "hush" not in text
        gate.touch()
        assert (job.result() if saved else result(job)) == "hush"


def test_an_engineer_sees_the_values_of_their_own_refs(issue):
    def look():
        ref = double.remote(21)
        hopstep.wait([ref])
        breakpoint()
        return ref

    with hopstep.init(issue("fay", "engineer")), Session() as s:
        with s.marking():
            hopstep.remote(look).remote()
        assert s.wait(timeout=30).describe("ref").value == "42"
