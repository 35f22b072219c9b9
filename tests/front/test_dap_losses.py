"""What an editor sees when a machine is lost."""

import contextlib
import time

import pytest
from front_support import LEGS, ROUTES, TROUBLE, Editor

BOUND = 5


@pytest.fixture
def doomed(make_cluster):
    return make_cluster(5, connect=False)


@pytest.fixture
def editor(doomed):
    with contextlib.closing(Editor(doomed)) as editor:
        yield editor


def assert_told_in_time(editor, node):
    begun = time.monotonic()
    editor.take(
        lambda it: it.get("event") == "output" and f"machine {node}" in it["body"]["output"]
    )
    assert time.monotonic() - begun < BOUND


@pytest.mark.parametrize("harm", ["kill", "freeze"])
def test_a_lost_thread_runs_on_and_its_retry_stops(doomed, editor, harm):
    editor.launch(ROUTES, (LEGS, "leg", {"condition": "km == 10"}))
    lost = editor.stopped("breakpoint", LEGS, "leg")
    getattr(doomed, harm)("n2")
    assert_told_in_time(editor, "n2")
    assert editor.event("continued")["threadId"] == lost["threadId"]
    retry = editor.stopped("breakpoint", LEGS, "leg")
    assert not editor.response("evaluate", expression="km", frameId=lost["frameId"])["success"]
    assert editor.evaluate(retry, "km") == "10"
    editor.ask("continue", threadId=retry["threadId"])
    editor.ends_with("total 201\n")


def test_a_second_task_is_reported_where_it_will_be_seen(doomed, editor):
    editor.launch(TROUBLE, (TROUBLE, "tiny"), args=["fickle"])
    editor.stopped("breakpoint", TROUBLE, "tiny")
    doomed.kill("n1")
    told = editor.take(lambda it: "with other arguments" in it.get("body", {}).get("output", ""))
    assert told["body"]["category"] == "important"


def test_stepping_into_a_silent_machine_says_so_and_the_job_ends(doomed, editor):
    editor.launch(ROUTES, (ROUTES, "launch"))
    parent = editor.stopped("breakpoint", ROUTES, "launch")
    doomed.freeze("n2")
    editor.ask("stepIn", threadId=parent["threadId"])
    assert_told_in_time(editor, "n2")
    editor.ends_with("total 201\n")
