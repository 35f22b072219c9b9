"""Records, from the terminal and from an editor."""

import contextlib
from pathlib import Path

import pytest
from front_support import Editor, assert_in_order, debug
from programs import billing

import hopstep
from support import PATIENCE, run_hopstep

BILLING = Path(billing.__file__)


@pytest.fixture
def job(cluster):
    ref = billing.invoice.options(node="n0").remote(10, "ferry", ["n0", "n1", "n2"])
    assert hopstep.get(ref, timeout=PATIENCE) == 17600
    return hopstep.job(ref)


def test_the_terminal_walks_a_job_and_then_its_file_with_no_cluster(cluster, job, tmp_path):
    walk = "tasks\nn\nn\nn\nback total\nback fuel\np rate\nwhere\nup\np mode\n"
    live = debug(cluster, f"{walk}jobs finished\nkeep kept.job\n", "--job", job.id, cwd=tmp_path)
    assert_in_order(live, rf"{job.id} .* finished .* 17600", "Kept job")
    for transcript in live, debug(None, walk, "--job", "kept.job", cwd=tmp_path):
        assert "***" not in transcript and "differs" not in transcript
        assert_in_order(
            transcript,
            rf"Starting in invoice at .*billing.py:\d+ on n0 \(task {job.id}, from its record\)",
            r"n2 +finished .* fuel_surcharge\(1100, 'ferry'\) .* 16500",
            r"Went back to add_up .* on n1",
            r"Returning: 17600",
            r"Went back to fuel_surcharge .* on n2",
            r"^15$",
            rf"launched by task {job.id} on n0",
            r"Went up to invoice",
            r"fuel = fuel_surcharge",
            r"^'ferry'$",
        )


def test_the_terminal_opens_at_the_prompt_and_runs_to_the_end(cluster, job):
    transcript = debug(cluster, f"open {job.id}\nback km\ninto\np km\ncontinue\n")
    assert_in_order(
        transcript, "km is not a ref", "Stepped into haulage", "^10$", "run of haulage .* has ended"
    )


def test_the_terminal_says_that_a_run_differs_before_its_first_prompt(cluster, tmp_path):
    (rate := tmp_path / "rate").write_text("1")
    ref = hopstep.remote(record=True)(lambda: rate.read_text()).remote()
    hopstep.get(ref, timeout=PATIENCE)
    rate.write_text("2")
    transcript = debug(cluster, "where\n", "--job", hopstep.job(ref).id)
    assert_in_order(transcript, "returned '2' where the task returned '1'", r"\(hopstep\) where")
    assert transcript.count("differs from") == 1


def test_a_job_with_no_record_is_an_error(cluster):
    done = run_hopstep("debug", "--job", "8000000000000001-1", cluster=cluster, check=False)
    assert done.returncode == 1 and "not recorded" in done.stderr
    with contextlib.closing(Editor(cluster)) as editor:
        editor.start("attach", open="8000000000000001-1")
        editor.ask("configurationDone")
        editor.event("terminated")
        assert "not recorded" in editor.output


@pytest.mark.parametrize("is_kept", [False, True])
def test_an_editor_walks_a_record(cluster, job, tmp_path, is_kept):
    job.keep(tmp_path / "kept.job")
    with contextlib.closing(Editor(None if is_kept else cluster)) as editor:
        editor.start("attach", open="kept.job" if is_kept else job.id, cwd=str(tmp_path))
        editor.ask("configurationDone")
        stop = editor.stopped("entry", BILLING)
        for request in "next", "stepIn":
            editor.ask(request, threadId=stop["threadId"])
            stop = editor.stopped("step", BILLING)
        assert editor.evaluate(stop, "base, mode") == "(1100, 'ferry')"
        for command, function in (":back base", "haulage"), (":up", "invoice"):
            editor.evaluate(stop, command)
            stop = editor.stopped("step", BILLING)
            assert stop["frames"][0]["name"].startswith(function)
        editor.evaluate(stop, f":keep {tmp_path / 'again.job'}")
        assert (tmp_path / "again.job").exists()
        editor.ask("continue", threadId=stop["threadId"])
        editor.event("terminated")


def test_the_prompt_and_the_console_list_failures_and_records(cluster, job):
    @hopstep.remote
    def look_up_currency():
        raise KeyError("CHF")

    hopstep.wait([ref := look_up_currency.remote()], timeout=PATIENCE)
    failed = hopstep.job(ref).id
    commands = f"failures --function look_up_currency\nfailures {failed}\nfailures x\n"
    assert_in_order(
        debug(cluster, commands), f"{failed} .* KeyError", "in look_up_currency", r"\*\*\* .*'x'"
    )
    with contextlib.closing(Editor(cluster)) as editor:
        editor.start("attach", catch="nothing_of_that_name")
        editor.ask("configurationDone")
        for command, text in {
            f":failures {failed}": "KeyError: 'CHF'",
            ":jobs finished": job.id,
            f":tasks {job.id}": "fuel_surcharge(1100, 'ferry')",
        }.items():
            assert text in editor.ask("evaluate", expression=command)["result"]
