"""A Python that is newer than any tested runs tasks, and refuses to debug them."""

import pytest

import hopstep
from hopstep.debug import Session
from support import PATIENCE, eventually, launch, run_hopstep, run_script

REFUSAL = "cannot debug on Python 3.99"


@pytest.fixture(autouse=True)
def _new_processes_are_untested(write_script, monkeypatch):
    hook = write_script("import sys\nsys.hexversion = 0x036300F0\n", "site/sitecustomize.py")
    monkeypatch.setenv("PYTHONPATH", str(hook.parent), prepend=":")


def test_no_session_opens_and_tasks_still_run(write_script):
    script = write_script("""
        import hopstep.debug

        print(hopstep.get(hopstep.remote(lambda: 42).remote()))
        hopstep.debug.Session()
    """)
    done = run_script(script, check=False)
    assert done.stdout == "42\n" and REFUSAL in done.stderr
    done = run_hopstep("debug", script, check=False)
    assert done.returncode != 0 and REFUSAL in done.stderr


def test_a_node_says_so_to_a_session_on_another_python(make_cluster, tmp_path):
    @hopstep.remote
    def price():
        eventually((tmp_path / "go").exists)
        return 42

    cluster = make_cluster(1, 1)
    with Session() as session:
        session.break_at("price")
        ref = launch(session, price)
        [event] = eventually(session.events)
        assert event.kind == "breakpoints_dropped" and REFUSAL in event.detail
        with pytest.raises(ValueError, match=REFUSAL):
            session.pause(event.task_id)
        assert "price" in run_hopstep("jobs", cluster=cluster).stdout
        (tmp_path / "go").touch()
        assert hopstep.get(ref, timeout=PATIENCE) == 42
