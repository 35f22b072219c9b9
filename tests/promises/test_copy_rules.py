"""Each rule of `copy_run.py` catches a record that was doctored to break it, and no other does."""

import pytest

pytestmark = pytest.mark.debugger


def sound():
    """The rows of a run with no fault, by name."""
    top = {"tag": "b", "job": "B", "task": "B", "attempt": 1}
    leg = top | {"task": "L"}
    answer = [[top, {"order": "b"}], [leg, {"order": "b", "leg": "n1"}]]
    saved = {"key": "k", "labels": {"order": "k"}}
    old = {"job_id": "S1", "retry_of": None, "retried_as": "S2", "state": "failed"}
    new = {"job_id": "S2", "retry_of": "S1", "retried_as": None, "state": "succeeded"}
    rows = {
        "booked": {"tag": "b", "job": "B", "pin": "n1", "value": answer},
        "parcels": {"value": True},
        "stop copy": {"how": "copy", "reason": "catch", "copy_of": "B", "job_id": "C"},
        "stop rerun": {"how": "rerun", "reason": "entry"},
        "stop open": {"how": "open", "reason": "effect"},
        "sat": {"went_on": True, "sees_its_write": True},
        "landed": {"parent": "C", "child": "C", "at": "book_leg"},
        "found": {"job": "B", "found": ["B"]},
        "held": {"tag": "h", "job": "Q", "attempt": 1},
        "rated": {"tag": "q", "attempt": 1, "t": 4},
        "quoted": {"tag": "q", "job": "Q", "value": "q", "t": 4},
        "left": {"tag": "h", "events": [["hold_expired", ""]]},
        "named": {"key": "k", "job": "S1"},
        "charging old": saved | {"job": "S1"},
        "charged old": {"job": "S1", "error": "ValueError", "text": "S1 was declined"},
        "retried": {"old": "S1", "job": "S2", "t": 2},
        "charging new": saved | {"job": "S2", "t": 3},
        "charged new": {"job": "S2", "value": ["S2", 0.5]},
        "refused": {"job": "S2"},
        "listed old": saved | old,
        "listed new": saved | new,
        "votes": {"voters": ["n0"], "stores": ["n0"]},
        "end": {"codes": [0], "leftovers": {}},
    }
    for medium in "file", "database", "server":
        for mark in top, leg:
            rows[f"written {medium} {mark['task']}"] = {"medium": medium, "mark": mark}
    return rows


def broken(changes):
    """A change edits the row of that name, adds it, or is None and removes it."""
    from copyrun.rules import judge

    rows = sound()
    for name, change in changes.items():
        rows[name] = change and rows.get(name, {}) | change
    usual = {"lane": 0, "tag": "", "sent": 0, "t": 1}
    record = [usual | {"what": name.split()[0]} | row for name, row in rows.items() if row]
    return [rule.__name__ for rule in judge(record)]


def fault(how, *names, lasts=60):
    return {"fault": {"how": how, "names": names, "begun": 1, "t": lasts}}


A_COPYS_MARK = {"tag": "b", "job": "C", "task": "C", "attempt": 1}
NO_SESSION = {"tag": "opener", "error": "ConnectionError", "t": 2}
DOCTORINGS = {
    "only_production_writes": [
        {"written by a copy": {"medium": "server", "mark": A_COPYS_MARK}},
        {"written by a record": sound()["written database B"]},
    ],
    "production_loses_no_write": [{"written file L": None}, {"written database B": None}],
    "every_answer_is_right": [
        {"parcels": {"value": False}},
        {"quoted": {"value": "another's"}},
        {"booked too": {"job": "B2", "error": "GetTimeoutError"}} | fault("kill", "n1"),
        {"raised": {"tag": "office", "error": "ConnectionError", "t": 2}} | fault("all", "n1"),
        {"raised": NO_SESSION} | fault("kill", "n1"),
        {"raised": NO_SESSION, "connected": {"tag": "opener"}} | fault("all", "n1"),
        {"raised": NO_SESSION | {"sent": 61, "t": 62}} | fault("all", "n1"),
    ],
    "no_copy_delays_production": [
        {"sat": {"went_on": False}} | fault("kill", "n1"),
        {"booked": {"t": 7}} | fault("debuggers"),
    ],
    "a_copy_sees_its_own_write": [{"sat": {"sees_its_write": False}}],
    "a_copy_is_of_the_call_that_was_caught": [
        {"stop copy": {"lane": 1}},
        {"stop copy": {"job_id": "B"}},
    ],
    "into_lands_in_the_child": [{"landed": {"child": "B"}}, {"landed": {"at": "book"}}],
    "a_session_fails_only_for_a_fault": [
        {"failed": {"error": "MachineLost"}},
        {"failed": {"error": "StillWaiting", "t": 2}} | fault("kill", "n1"),
    ],
    "labels_reach_every_task_and_listing": [
        {"booked": {"pin": "n2"}},
        {"charging new": {"labels": {}}},
        {"found": {"found": []}},
        {"found": {"found": ["B", "C"]}} | fault("kill", "n1"),
    ],
    "a_hold_bounds_the_callers_wait": [
        {"quoted": {"t": 7}} | fault("debuggers"),
        {"quoted": {"t": 16}} | fault("holder", "n1"),
    ],
    "a_held_task_stands_still_and_runs_once": [
        {"rated": {"t": 2}},
        {"rated again": {"tag": "q", "attempt": 2, "t": 4}},
    ],
    "the_end_of_a_hold_is_reported": [{"left": {"events": []}}],
    "a_result_never_changes": [
        {"charged later": {"job": "S2", "value": ["S2", 0.7]}},
        {"charged later": {"job": "S1", "value": ["S2", 0.5]}},
    ],
    "a_keys_jobs_form_one_chain": [
        {"listed twin": sound()["listed new"] | {"job_id": "S3"}},
        {"retried too": {"old": "S1", "job": "S3"}},
        {"listed old": {"state": "succeeded"}},
        {"named": {"job": "unlisted"}},
    ],
    "a_key_never_names_a_job_that_was_retried": [{"named": {"sent": 3}}],
    "a_retry_starts_after_the_old_job_has_ended": [{"charging old": {"t": 4}}],
    "a_retry_is_refused_only_with_cause": [{"refused": {"job": "S1"}}],
    "spot_machines_have_no_vote_or_store": [
        {"votes": {"voters": ["n7"]}},
        {"votes": {"stores": ["n11"]}},
    ],
    "everything_ends": [
        {"end": {"codes": [1]}},
        {"end": {"leftovers": {"sessions on n1": 1}}},
        {"fault": fault("drain", "n1")["fault"] | {"trouble": "it hung"}},
    ],
    "the_run_tried_everything": [{"sat": None}, {"stop rerun": None}],
}


def test_a_sound_record_passes_and_each_rule_has_a_doctored_one():
    from copyrun.rules import RULES

    assert broken({}) == []
    assert [rule.__name__ for rule in RULES] == list(DOCTORINGS)


def test_a_new_session_may_find_no_node_while_all_are_down():
    assert broken({"raised": NO_SESSION} | fault("all", "n1")) == []


@pytest.mark.parametrize("rule", DOCTORINGS)
def test_a_doctored_record_is_caught(rule):
    for changes in DOCTORINGS[rule]:
        assert broken(changes) == [rule], changes
