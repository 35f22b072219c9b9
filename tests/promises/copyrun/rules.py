"""What the record of `copy_run.py` must show. Each rule yields the rows that break it."""

import json
from collections import Counter, defaultdict

from actor_rules import AFTERMATH, grouped

from .users import ENGINEERS, HOLD, SPOTS

MEDIA = ["file", "database", "server"]
PROMPT = 5
"""Seconds in which a job of milliseconds ends, when nothing has failed."""
EVICTION_AND_LAST_WORD = 5


def harms(by, begin, end, node=None):
    """A fault of the debuggers alone has no nodes."""
    return [
        fault
        for fault in by["fault"]
        if fault["begun"] < end and begin < fault["t"] + AFTERMATH
        if node in {None, *fault["names"]}
    ]


def machine_harms(by, begin, end):
    return [fault for fault in harms(by, begin, end) if fault["names"]]


def answered(by, what):
    return [row for row in by[what] if "value" in row]


def only_production_writes(by):
    """A copy has another job's id, and a reopened record repeats its original's mark."""
    jobs = {row["tag"]: row["job"] for row in by["booked"]}
    yield from (row for row in by["written"] if row["mark"]["job"] != jobs.get(row["mark"]["tag"]))
    yield from (each for each in grouped(by["written"], "medium", "mark") if len(each) > 1)


def production_loses_no_write(by):
    written = {(row["medium"], json.dumps(row["mark"])) for row in by["written"]}
    for row in answered(by, "booked"):
        wanted = {(medium, json.dumps(mark)) for medium in MEDIA for mark, _ in row["value"]}
        yield from [row] * (not wanted <= written)


def found_no_node(by, row):
    """A new session does not wait for the cluster, as a running client does."""
    is_a_session = row["tag"].startswith(tuple(ENGINEERS)) and row["error"] == "ConnectionError"
    is_new = all(it["tag"] != row["tag"] for it in by["connected"])
    hows = {fault["how"] for fault in harms(by, row["sent"], row["t"]) if row["sent"] < fault["t"]}
    return is_a_session and is_new and not hows.isdisjoint({"all", "cut_debuggers"})


def every_answer_is_right(by):
    for row in by["booked"]:
        marks = [(mark["tag"], mark["job"]) for mark, _ in row.get("value", [])]
        yield from [row] * (marks != [(row["tag"], row["job"])] * 2)
    yield from (row for row in by["quoted"] if row.get("value") != row["tag"])
    yield from (row for row in by["parcels"] if row.get("value") is not True)
    yield from (row for row in by["raised"] if not found_no_node(by, row))


def no_copy_delays_production(by):
    yield from (row for row in by["sat"] if not row["went_on"])
    for row in by["booked"]:
        if row["t"] - row["sent"] > PROMPT and not machine_harms(by, row["sent"], row["t"]):
            yield row


def a_copy_sees_its_own_write(by):
    return [row for row in by["sat"] if not row["sees_its_write"]]


def a_copy_is_of_the_call_that_was_caught(by):
    calls = {row["job"]: row for row in by["booked"]}
    for stop in (row for row in by["stop"] if row["how"] == "copy"):
        call = calls.get(stop["copy_of"], {"lane": None})
        yield from [stop] * (call["lane"] != stop["lane"] or stop["job_id"] in calls)


def into_lands_in_the_child(by):
    return [row for row in by["landed"] if (row["child"], row["at"]) != (row["parent"], "book_leg")]


def a_session_fails_only_for_a_fault(by):
    opened = {row["tag"]: row["sent"] for row in by["opening"]}
    for row in by["failed"]:
        is_explicit = row["error"] != "StillWaiting"
        if not (is_explicit and harms(by, opened.get(row["tag"], row["sent"]), row["t"])):
            yield row


def labels_reach_every_task_and_listing(by):
    for row in answered(by, "booked"):
        order = {"order": row["tag"]}
        labels = [labels for _, labels in row["value"]]
        yield from [row] * (labels != [order, order | {"leg": row["pin"]}])
    for row in by["charging"] + by["listed"]:
        yield from [row] * (row["labels"] != {"order": row["key"]})
    for row in by["found"]:
        may_be_lost = not row["found"] and machine_harms(by, row["sent"], row["t"])
        yield from [row] * (row["found"] != [row["job"]] and not may_be_lost)


def holds(by):
    calls = {row["job"]: row for row in by["quoted"]}
    return [(row, calls[row["job"]]) for row in by["held"]]


def a_hold_bounds_the_callers_wait(by):
    """No fault of a debugger excuses anything, and a killed node only its eviction."""
    for held, call in holds(by):
        limit = held["t"] + HOLD + 2
        for fault in machine_harms(by, call["sent"], call["t"]):
            is_kill = fault["how"] in {"kill", "holder", "workers"}
            over = fault["begun" if is_kill else "t"]
            limit = max(limit, over + HOLD + 2) + EVICTION_AND_LAST_WORD
        yield from [(held, call)] * (call["t"] > limit)


def a_held_task_stands_still_and_runs_once(by):
    """Its `timeout` is half of the hold, so a clock that ran on would show too."""
    for held, call in holds(by):
        if not machine_harms(by, call["sent"], call["t"]):
            runs = [row for row in by["rated"] if row["tag"] == call["tag"]]
            is_early = any(row["t"] < call["sent"] + HOLD for row in runs)
            if is_early or [row["attempt"] for row in runs] != [held["attempt"]]:
                yield held, runs


def the_end_of_a_hold_is_reported(by):
    events = {row["tag"]: [kind for kind, _ in row["events"]] for row in by["left"]}
    for held, call in holds(by):
        if not harms(by, call["sent"], call["t"] + 1):
            yield from [held] * ("hold_expired" not in events.get(held["tag"], []))


def a_result_never_changes(by):
    for each in grouped(by["charged"], "job"):
        results = {json.dumps([row.get("value"), row.get("error")]) for row in each}
        yield from [each] * (len(results) > 1)
    for row in by["charged"]:
        is_its_own = row["job"] in (row["value"] if "value" in row else row["text"])
        yield from [row] * (not is_its_own and row.get("error") != "TaskCancelledError")


def a_keys_jobs_form_one_chain(by):
    """Two retries of a job give one new job, and a success has none."""
    listed = {row["job_id"]: row for row in by["listed"]}
    for each in grouped(by["listed"], "key", "retry_of"):
        yield from [each] * (len(each) > 1)
    for row in by["retried"]:
        old = listed.get(row["old"], {})
        yield from [row] * (old.get("retried_as") != row["job"] or old["state"] == "succeeded")
    yield from (row for row in by["named"] if listed.get(row["job"], {}).get("key") != row["key"])


def a_key_never_names_a_job_that_was_retried(by):
    retried = {row["old"]: row["t"] for row in reversed(by["retried"])}
    return [row for row in by["named"] if retried.get(row["job"], row["sent"]) < row["sent"]]


def a_retry_starts_after_the_old_job_has_ended(by):
    times = defaultdict(list)
    for row in by["charging"]:
        times[row["job"]].append(row["t"])
    for row in by["retried"]:
        old, new = times[row["old"]], times[row["job"]]
        yield from [row] * bool(old and new and max(old) > min(new))


def a_retry_is_refused_only_with_cause(by):
    successes = {row["job"] for row in answered(by, "charged")}
    for row in by["refused"]:
        if row["job"] not in successes and not machine_harms(by, row["sent"], row["t"]):
            yield row


def spot_machines_have_no_vote_or_store(by):
    return [row for row in by["votes"] if {*row["voters"], *row["stores"]} & set(SPOTS)]


def everything_ends(by):
    yield from (row for row in by["end"] if any(row["codes"]) or row["leftovers"])
    yield from (row for row in by["fault"] if row.get("trouble"))


def the_run_tried_everything(by):
    kinds = ["booked", "parcels", "written", "sat", "landed", "held", "retried", "found", "end"]
    yield from (kind for kind in kinds if not by[kind])
    yield from {"copy", "rerun", "open"} - {row["how"] for row in by["stop"]}
    yield from {"effect"} - {row["reason"] for row in by["stop"]}


RULES = [
    only_production_writes,
    production_loses_no_write,
    every_answer_is_right,
    no_copy_delays_production,
    a_copy_sees_its_own_write,
    a_copy_is_of_the_call_that_was_caught,
    into_lands_in_the_child,
    a_session_fails_only_for_a_fault,
    labels_reach_every_task_and_listing,
    a_hold_bounds_the_callers_wait,
    a_held_task_stands_still_and_runs_once,
    the_end_of_a_hold_is_reported,
    a_result_never_changes,
    a_keys_jobs_form_one_chain,
    a_key_never_names_a_job_that_was_retried,
    a_retry_starts_after_the_old_job_has_ended,
    a_retry_is_refused_only_with_cause,
    spot_machines_have_no_vote_or_store,
    everything_ends,
    the_run_tried_everything,
]


def judge(record):
    """The findings of each rule that is broken."""
    by = defaultdict(list)
    for row in record:
        by[row["what"]].append(row)
    return {rule: found for rule in RULES if (found := list(rule(by)))}


def report(record):
    print(dict(Counter(row["what"] for row in record)))
    print(dict(Counter(f"{it['how']}: {it['reason']}" for it in record if it["what"] == "stop")))
    print(dict(Counter(row["error"] for row in record if row["what"] == "failed")))
    for fault in (row for row in record if row["what"] == "fault"):
        print(round(fault["begun"]), round(fault["t"]), fault["how"], *fault["names"])
    findings = judge(record)
    for rule, found in findings.items():
        print(rule.__name__, len(found), *(f"\n    {each}" for each in found[:4]))
    print(len(findings), "of", len(RULES), "rules were broken")
    return int(bool(findings))
