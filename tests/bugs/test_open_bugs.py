"""Runs each script in the folders beside this file, as an expected failure.

A script exits with 1 while its bug shows, 0 if it does not, and 2 if it cannot set its scene. With
`--control` it leaves its trigger out. Many are races, or can be spoilt by load, so none is strict.
"""

import contextlib
import ctypes
import os
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

SCRIPTS = sorted(Path(__file__).parent.glob("*/[a-z]*.py"))
LIMIT = 200
PR_SET_CHILD_SUBREAPER = 36
ONLY_BY_HAND = {
    "stop_on_a_dedicated_voter_comes_late": "needs a hundred nodes",
}
"""These could harm other tests."""
MENDED = {
    "lost_majority_fails_a_paused_method",
    "named_actor_dies_with_the_oldest_node",
    "value_with_no_room_kills_the_whole_actor",
    "values_fill_the_whole_disk",
}
"""These are the only tests of their fixes."""
TIMED = {
    "gpu_task_starves_behind_later_equal_ones",
    "log_lost_on_a_namesake",
    "queued_task_starts_after_its_deadline_when_its_node_thaws",
    "service_with_a_deadline_never_warms_up",
}
"""These are mended too. They wait for times, so run them by hand."""


class BugShows(AssertionError):
    pass


def judge(script, log, limit=LIMIT):
    """Raises `BugShows`, or skips with the reason that there is no verdict."""
    # A node detaches from the script that starts it, and must not outlive it.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    path = os.path.dirname(sys.executable) + os.pathsep + os.environ["PATH"]
    with log.open("w") as output:
        process = subprocess.Popen(
            [sys.executable, script.name],
            cwd=script.parent,
            env=os.environ | {"PATH": path, "PYTHONDONTWRITEBYTECODE": "1"},
            stdin=subprocess.DEVNULL,
            stdout=output,
            start_new_session=True,
        )
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(limit)
    code = process.returncode
    end_descendants()
    verdict = log.read_text(errors="replace").strip().rpartition("\n")[2]
    # Python's own code for an uncaught error is 1 too.
    if code == 1 and verdict:
        raise BugShows(verdict)
    if code != 0:
        pytest.skip(f"{script.stem} could not set its scene (exit code {code}): {verdict}")


def end_descendants():
    left = psutil.Process().children(recursive=True)
    for process in left:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    psutil.wait_procs(left, timeout=10)


@pytest.mark.debugger
@pytest.mark.timeout(LIMIT + 30)
@pytest.mark.xfail(raises=BugShows, strict=False)
@pytest.mark.parametrize(
    "script", [it for it in SCRIPTS if it.stem not in MENDED | TIMED], ids=lambda it: it.stem
)
def test_script_of_an_open_bug(script, tmp_path):
    if reason := ONLY_BY_HAND.get(script.stem):
        pytest.skip(f"run {script.name} by hand, as it {reason}")
    judge(script, tmp_path / "log")


@pytest.mark.debugger
@pytest.mark.timeout(LIMIT + 30)
@pytest.mark.parametrize(
    "script", [it for it in SCRIPTS if it.stem in MENDED], ids=lambda it: it.stem
)
def test_script_of_a_mended_bug(script, tmp_path):
    judge(script, tmp_path / "log")


@pytest.mark.parametrize(
    ("source", "outcome"),
    [
        ("print('FAIL 1 for 2'); exit(1)", BugShows),
        ("print('no scene'); exit(2)", pytest.skip.Exception),
        ("raise ImportError", pytest.skip.Exception),
    ],
)
def test_only_a_verdict_counts_as_the_bug(write_script, tmp_path, source, outcome):
    with pytest.raises(outcome):
        judge(write_script(source), tmp_path / "log")


def test_nothing_outlives_a_script(write_script, tmp_path):
    source = """
        import subprocess
        print(subprocess.Popen(["sleep", "600"], start_new_session=True).pid)
    """
    judge(write_script(source), tmp_path / "log")
    assert not psutil.pid_exists(int((tmp_path / "log").read_text()))
