"""A short run of `store_run.py`, and doctored records that its rules must catch."""

import pytest
from store_run import run
from storerun import rules


@pytest.mark.debugger
@pytest.mark.timeout(280)
def test_a_short_store_run_finds_no_break(tmp_path):
    rows = run(tmp_path, 1, ["power_cut", "token", "restore"])
    assert rules.judge(rows) == []
    assert len(rules.answered(rows, "audit")) > 100


@pytest.mark.timeout(280)
def test_a_cluster_that_shrinks_grows_and_has_two_disks_rolled_back_has_no_break(tmp_path):
    assert rules.judge(run(tmp_path, 1, ["regrowth"])) == []


def row(op, at, **more):
    return {"op": op, "sent": at, "done": at + 1, **more}


def submit(at, tag, key="paid", job="J"):
    return row("submit", at, key=key, tag=tag, got=job)


def read(at, *value):
    return row("result", at, job="J", got=list(value))


def unknown(at):
    return row("result", at, job="J", error=f"ObjectLostError: {rules.UNKNOWN}")


@pytest.mark.parametrize(
    ("rule", "forged"),
    [
        (rules.a_result_never_changes, [read(4, "a", 1), read(6, "a", 2)]),
        (rules.a_saved_job_is_never_unknown, [unknown(4)]),
        (rules.a_saved_job_is_never_unknown, [row("restore", 4, backup=2), unknown(6)]),
        (None, [row("restore", 4, backup=0), unknown(6)]),
        (rules.the_first_job_with_a_key_is_the_job, [submit(2, "b"), read(4, "b", 1)]),
        (rules.a_key_names_one_job_and_no_key_a_new_one, [submit(2, "b", job="K")]),
        (rules.a_key_names_one_job_and_no_key_a_new_one, [submit(2, "b", key=None)]),
        (rules.nothing_is_saved_or_unknown_while_a_voter_is_missing, [row("wait", -1, done=2)]),
        (
            rules.every_job_ends_and_a_fault_costs_only_time,
            [row("audit", 4, job="J", error="GetTimeoutError")],
        ),
    ],
)
def test_each_rule_catches_a_doctored_record(rule, forged):
    found = {name for name, _ in rules.judge([submit(0, "a"), *forged])}
    assert found == ({rule.__name__} if rule else set())
