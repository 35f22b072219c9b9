"""What the record of `actor_run.py` must show. Each rule yields the rows that break it."""

import itertools
import json
from collections import Counter, defaultdict

# An eviction, and what follows from it, can come this long after the cluster is whole again.
AFTERMATH = 3


def grouped(rows, *keys):
    groups = defaultdict(list)
    for row in rows:
        groups[json.dumps([row[key] for key in keys])].append(row)
    return groups.values()


def error_of(row):
    return row["value"]["error"] if isinstance(row["value"], dict) else None


def harms(by, begin, end, node=None):
    return [
        fault
        for fault in by["fault"]
        if fault["begun"] < end and begin < fault["t"] + AFTERMATH
        if node in {None, *fault["names"]}
    ]


def a_call_runs_at_most_once(by):
    runs = grouped(by["ran"], "actor", "caller", "number")
    return [each for each in runs if len(each) > 1 and each[0]["actor"] != "again"]


def an_answer_is_what_an_instance_gave(by):
    given = {(row["caller"], row["number"], *row["stamp"]) for row in by["ran"]}
    answers = (row for row in by["answer"] if not error_of(row))
    return [row for row in answers if (row["caller"], row["number"], *row["value"]) not in given]


def calls_start_in_their_callers_order(by):
    answers = [row for row in by["answer"] if not error_of(row) and row["actor"] != "threads"]
    for each in grouped(answers, "caller"):
        yield from ((a, b) for a, b in itertools.pairwise(each) if a["value"] >= b["value"])


def no_instance_answers_what_was_asked_after_its_successor_began(by):
    yield from (each for each in grouped(by["born"], "actor", "epoch") if len(each) > 1)
    for row, born in itertools.product(by["answer"], by["born"]):
        is_later = born["actor"] == row["actor"] and born["t"] < row["sent"]
        if is_later and not error_of(row) and row["value"][0] < born["epoch"]:
            yield row, born


def a_call_ends_and_fails_only_for_a_fault(by):
    for row in filter(error_of, by["answer"]):
        may_fail = row["actor"] != "again" and harms(by, row["sent"], row["t"])
        if error_of(row) != "ActorUnavailableError" or not may_fail:
            yield row


def every_task_has_its_answer(by):
    for row in by["got"]:
        if row["kind"] != "caller":
            yield from [row] * (row["value"] != row["tag"])
        elif error_of(row) != "WorkerCrashedError" or not harms(by, row["sent"], row["t"]):
            yield from [row] * bool(error_of(row))


def only_a_lost_record_raises(by):
    for row in by["raised"]:
        if not (row["error"].startswith("MachineLost") and harms(by, row["sent"], row["t"])):
            yield row


def a_resource_has_one_holder(by):
    for each in grouped(by["held"], "place"):
        yield from ((a, b) for a, b in itertools.pairwise(each) if b["began"] < a["t"])


def a_pin_lapses_only_for_a_harmed_node(by):
    moved = (row for row in by["pinned"] if row["node"] != row["pin"])
    return [row for row in moved if not harms(by, row["t"], row["t"], row["pin"])]


def logs_are_whole_and_in_order(by):
    for row in by["logs"]:
        yield from misordered(row["lines"])
        if len(row["lines"]) < 15 and not harms(by, row["sent"], row["t"]):
            yield row
    yield from misordered(by["followed"])
    yield from by["followed"][-1:] * (by["followed"][-1]["time"] < by["fault"][-1]["t"])


def misordered(lines):
    for each in grouped(lines, "task_id", "attempt"):
        yield from [it for n, it in enumerate(each) if int(it["text"].split()[-1]) != n][:1]


def a_kept_job_is_whole_or_warns(by):
    for row in by["kept"]:
        if not harms(by, row["sent"], row["t"]) if row["warned"] else row["children"] != 3:
            yield row


def probes_of_unharmed_nodes_succeed(by):
    failed = (row for row in by["probe"] if not row["answer"].startswith(("ok", '{"status"')))
    return [row for row in failed if not harms(by, row["sent"], row["t"], row["name"])]


def drains_and_clients_end_and_leave_nothing(by):
    yield from (row for row in by["fault"] if row["trouble"])
    (end,) = by["end"]
    yield from [end] * bool(end["leftovers"] or end["codes"] != [0, 0, None])


RULES = [
    a_call_runs_at_most_once,
    an_answer_is_what_an_instance_gave,
    calls_start_in_their_callers_order,
    no_instance_answers_what_was_asked_after_its_successor_began,
    a_call_ends_and_fails_only_for_a_fault,
    every_task_has_its_answer,
    only_a_lost_record_raises,
    a_resource_has_one_holder,
    a_pin_lapses_only_for_a_harmed_node,
    logs_are_whole_and_in_order,
    a_kept_job_is_whole_or_warns,
    probes_of_unharmed_nodes_succeed,
    drains_and_clients_end_and_leave_nothing,
]


def judge(record, followed):
    """Prints the counts and the findings, and says whether there were any."""
    by = defaultdict(list)
    for row in record:
        by[row["what"]].append(row)
    batches = (json.loads(text) for text in followed if text.startswith("{"))
    by["followed"] = [line for batch in batches for line in batch["lines"]]
    print({what: len(rows) for what, rows in by.items()})
    print(dict(Counter(map(error_of, by["answer"]))))
    for fault in by["fault"]:
        print(round(fault["begun"]), round(fault["t"]), fault["how"], *fault["names"])
    findings = {rule.__name__: list(rule(by)) for rule in RULES}
    for name, found in findings.items():
        print(name, len(found), *(f"\n    {each}" for each in found[:4]))
    return int(any(findings.values()))
