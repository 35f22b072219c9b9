"""Steps and attaches beside a moved task, a drain or a missed deadline."""

import pytest

import hopstep
from hopstep.debug import Session, StillWaiting
from hopstep.exceptions import DeadlineExceededError
from support import PATIENCE, launch, run_hopstep, run_script
from traces import note, until

FOLLOWS = """
    import hopstep, tariffs
    from hopstep.debug import Session

    @hopstep.remote(node="n0")
    def maker():
        pass

    @hopstep.remote
    def reader(_):
        return tariffs.VERSION

    # Placement is by chance, and a client remembers which nodes are unfit.
    for _ in range(4):
        hopstep.init()
        with Session() as s:
            s.break_at("maker")
            with s.marking():
                ref = reader.remote(maker.remote())
            stop = s.wait(30).follow(timeout=30)
        print(stop.reason, stop.function, stop.node, hopstep.get(ref))
        hopstep.shutdown()
"""


def test_a_follow_lands_in_a_reader_that_moves_for_a_version(make_cluster, write_script, tmp_path):
    def install(version):
        about = f"tariffs-{version}.dist-info/RECORD"
        write_script(f"{about},,\ntariffs.py,,\n", f"{version}/site-packages/{about}")
        write_script(f"VERSION = {version!r}", f"{version}/site-packages/tariffs.py")
        return str(tmp_path / version / "site-packages")

    old, new = install("1.0.0"), install("2.0.0")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", new, prepend=":")
        cluster = make_cluster(1, connect=False)
        patch.setenv("PYTHONPATH", old, prepend=":")
        cluster.names = ["n0", "n1", "n2"]
        cluster.up()
        patch.setenv("PYTHONPATH", new, prepend=":")
        done = run_script(write_script(FOLLOWS, "app/script.py"), cluster=cluster)
    assert done.stdout == "follow reader n0 2.0.0\n" * 4


def test_a_follow_outlasts_the_drain_of_a_node_that_once_had_the_ref(make_cluster, tmp_path):
    cluster = make_cluster(node="n0")
    held, followed, drained = tmp_path / "held", tmp_path / "followed", tmp_path / "drained"

    @hopstep.remote(node="n1")
    def holder(_):
        note(held)
        until(followed.exists)

    @hopstep.remote(node="n0")
    def parent():
        ref = hopstep.remote(node="n2")(lambda: 1).remote()
        holder.remote([ref])
        until(held.exists)
        breakpoint()
        note(followed)
        until(drained.exists)
        return hopstep.get(ref)

    with Session() as s:
        _ref = launch(s, parent)
        with pytest.raises(StillWaiting):
            s.wait(PATIENCE).follow("ref", timeout=0.1)
        assert until(followed.exists)
        run_hopstep("drain", "n1", cluster=cluster)
        note(drained)
        assert s.wait(PATIENCE).reason == "follow"


def test_a_saved_job_that_runs_past_its_deadline_can_be_attached(cluster, tmp_path):
    began, over = tmp_path / "began", tmp_path / "over"

    @hopstep.remote(num_cpus=0, deadline=2)
    def slow():
        note(began)
        until(over.exists)

    job = hopstep.submit(slow)
    try:
        with pytest.raises(DeadlineExceededError):
            job.result(timeout=PATIENCE)
        if not began.exists():
            pytest.skip("the deadline passed before the task started")
        with Session() as s:
            s.attach(job.id)
            assert s.pause(job.id, timeout=PATIENCE).task_id == job.id
    finally:
        note(over)
