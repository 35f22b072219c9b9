"""Holds a record against the promises. Each rule yields what broke it, and imports no hopstep."""

import json
import math
from collections import defaultdict
from collections.abc import Callable, Iterator

from .history import History, Pause
from .record import Row

BOUND = 5.0
"""Seconds within which a command answers, or a loss is reported."""
SLACK = 0.5
"""For the recorder's own delays. A call that waits 5 s by design needs a moment to return."""
GRACE = 15.0
"""Seconds after which a vanished debugger's tasks resume."""
IN_FLIGHT = 0.5
"""A timer that fired just before a pause began can be recorded this much after."""
RESEND = 2.0
"""Seconds that TCP may take to send again, after a cut too short to cost a node its life."""
MOST_ATTEMPTS = 20
"""More than the longest outage can explain, at one for each timeout."""
READS = ("get", "result", "audit", "bequeath")
EXPLICIT = ("MachineLost", "TaskFinished", "ConnectionError")

RULES: dict[str, Callable[[History], Iterator[object]]] = {}


def rule(check):
    RULES[check.__name__] = check
    return check


def judge(rows: list[Row]) -> dict[str, list[object]]:
    history = History(rows)
    found = {name: list(check(history)) for name, check in RULES.items()}
    return {name: broken for name, broken in found.items() if broken}


def _disagreements(pairs) -> Iterator[object]:
    seen = defaultdict(set)
    for key, value in pairs:
        seen[key].add(json.dumps(value))
    return ((key, values) for key, values in seen.items() if len(values) > 1)


def _commands(history: History) -> list[Row]:
    return [call for call in history.calls if call.label and call.op not in (*READS, "submit")]


def _safe_until(history: History, pause: Pause) -> float:
    """When the pause ended, or a fault struck its own machine or its debugger."""
    harms = history.harms(history.opened(pause.label), pause.ended, pause.actor, pause.node)
    if any(row.at < pause.begun + IN_FLIGHT for row in history.restarts(pause.label)):
        return pause.begun  # The job was retried before the pause, so this may be a stray attempt.
    return min([pause.ended, *(fault.begun for fault in harms if fault.how != "link")])


def _disturbed_races(history: History) -> set[str]:
    """The refs and saved jobs of races that ran through a node's fault, which may decide them."""
    races = {call.label for call in history.calls if call.story == "race"}

    reads = [call for call in history.calls if call.op in READS]

    def is_disturbed(call):
        # The race is over by the first read that returns, whoever makes it.
        decided = min(it.ended for it in reads if (it.job or it.ref) == (call.job or call.ref))
        harms = history.harms(history.opened(call.label), decided, call.actor)
        return any(fault.whom != "engineer" for fault in harms)

    return {call.job or call.ref for call in reads if call.label in races and is_disturbed(call)}


@rule
def every_answer_is_right(history):
    disturbed = _disturbed_races(history)
    for call in history.calls:
        if call.op in READS:
            wrong = call.got and call.answer not in (None, call.got[0])
            if call.error or (wrong and (call.job or call.ref) not in disturbed):
                yield call


@rule
def a_ref_never_changes(history):
    return _disagreements((call.ref, call.got) for call in history.calls if call.ref and call.got)


@rule
def a_saved_result_never_changes(history):
    return _disagreements((call.job, call.got) for call in history.calls if call.job and call.got)


@rule
def a_key_names_one_job(history):
    return _disagreements((call.key, call.got) for call in history.calls if call.key and call.got)


@rule
def every_saved_job_is_read_through_every_node(history):
    auditors = {row.actor for row in history.rows["actor"] if row.actor.startswith("audit")}
    read = {(call.actor, call.job) for call in history.calls if call.op == "audit" and call.got}
    for job in {call.got for call in history.calls if call.op == "submit" and call.got}:
        if not auditors or any((auditor, job) not in read for auditor in auditors):
            yield job


@rule
def nothing_hangs(history):
    for call in history.calls:
        if call.ended == math.inf and call.pid not in history.killed:
            yield call
    done = {row.pid for row in history.rows["done"]} | history.killed.keys()
    yield from (row for row in history.rows["actor"] if row.process not in done)


@rule
def commands_answer_in_time(history):
    for call in _commands(history):
        harms = history.harms(call.at, call.ended, call.actor)
        # A frozen debugger answers when it thaws, and a new session opens when it can connect.
        blocking = [
            f for f in harms if (f.whom, f.how) == ("engineer", "freeze") or call.op == "open"
        ]
        since = max([call.at, *(f.undone for f in blocking), *(f.struck for f in harms)])
        if since + BOUND + SLACK < call.ended < math.inf:
            yield f"{call.ended - since:.1f} s", call


@rule
def landings_are_exact(history):
    for call in _commands(history):
        if call.want and call.got:
            landed, want = call.got, call.want
            own = [row for row in history.of("task", call.label) if row.task == landed["task"]]
            if (
                (landed["function"], landed["line"]) != (want["function"], want["line"])
                or any(row.role != want["role"] for row in own)
                or any(r.node != landed["node"] for r in own if r.attempt == landed["attempt"])
            ):
                yield call
        elif call.shows not in (None, call.got) and not call.error and call.ended < math.inf:
            yield call


@rule
def errors_are_explicit_and_have_a_cause(history):
    """So a half-second stall is not a death."""

    def excused(label, actor, at):
        return history.harms(history.opened(label), at, actor)

    for call in _commands(history):
        harms = excused(call.label, call.actor, call.ended)
        expired = any(f.whom == "engineer" and f.undone - f.begun > GRACE - 1 for f in harms)
        fine = (call.error in EXPLICIT and harms) or (call.error == "SessionClosed" and expired)
        if call.error not in (None, "StillWaiting") and not fine:
            yield call
    for row in history.rows["event"]:
        if row.event == "machine_lost" and not excused(row.label, row.actor, row.at):
            yield row


@rule
def a_paused_task_stands_still_and_is_not_copied(history):
    for pause in history.pauses:
        until = _safe_until(history, pause)
        for row in history.of("task", pause.label):
            if row.role == pause.role and pause.begun < row.at < until:
                yield pause, row


def _way_blocked(history: History, pause: Pause, timeout: Row) -> bool:
    """Whether a fault kept news of the pause from a caller. It would keep the result away too."""
    way = {row.node for row in history.of("task", pause.label) if row.role in ("route", "leg")}
    for fault in history.harms(pause.begun - RESEND, pause.begun, pause.actor):
        # The record does not say which node a client has moved to, or which link is cut.
        unknown = fault.how == "link" or (timeout.role == "client" and fault.how != "kill")
        if timeout.at < fault.at + RESEND and (unknown or way.intersection(fault.names)):
            return True
    return False


@rule
def callers_of_a_paused_task_wait(history):
    for pause in history.pauses:
        begun, until = pause.begun + IN_FLIGHT, _safe_until(history, pause)
        for row in history.of("timeout", pause.label) + history.of("task", pause.label):
            fired = "timeout" in (row.kind, row.mark) and begun < row.at < until
            if fired and not _way_blocked(history, pause, row):
                yield pause, row
        for row in history.restarts(pause.label):
            faulty = history.harms(history.opened(pause.label), row.at, pause.actor)
            if begun < row.at < until and not faulty:
                yield pause, row


def losses(history: History) -> Iterator[tuple[Pause, Row]]:
    """Paused tasks whose machine was then killed, or silent for long enough to be lost."""
    for pause in history.pauses:
        for fault in history.harms(pause.begun, pause.ended, pause.actor, pause.node):
            lost = fault.how == "kill" or fault.undone - fault.struck > BOUND
            if (
                lost
                and pause.node in fault.names
                and fault.how != "link"
                and pause.begun < fault.begun
            ):
                yield pause, fault
            break


@rule
def a_lost_machine_is_reported(history):
    for pause, fault in losses(history):
        due = fault.struck + BOUND
        events = history.of("event", pause.label)
        told = [row for row in events if row.event == "machine_lost" and row.at <= due]
        if pause.ended > due and not told:
            yield pause, fault


@rule
def only_harmed_nodes_are_lost(history):
    for row in history.rows["lost"]:
        # The watching client hears late if its own gateway is silent.
        harms = history.harms(row.at - 2 * BOUND, row.at, row.actor, row.node)
        if all(fault.whom == "engineer" for fault in harms):
            yield row


@rule
def a_replaced_attempt_runs_no_further(history):
    for pause, _ in losses(history):
        rows = [row for row in history.of("task", pause.label) if row.task == pause.task]
        replaced = min((row.at for row in rows if row.attempt > pause.attempt), default=math.inf)
        for row in rows:
            if row.attempt == pause.attempt and row.at > replaced + history.skew:
                yield pause, row


@rule
def a_dead_debuggers_saved_job_resumes(history):
    for call in history.calls:
        if call.op == "result" and call.ended == math.inf and call.pid in history.killed:
            due = history.killed[call.pid] + GRACE + BOUND
            late = [row for row in history.of("task", call.label) if row.at > due]
            if late and not history.harms(due - BOUND * 2, late[0].at, "nobody"):
                yield late[0]


@rule
def production_shares_no_process_with_marked_work(history):
    production = {row.process for row in history.rows["task"] if row.mode == "production"}
    for row in history.rows["task"]:
        if row.mode == "marked" and row.process in production:
            # Work stops being marked when its session ends, or a node cannot reach that session.
            sent = history.of("sent", row.label)
            detached = [call.at for call in sent if call.op == "detach"]
            ended = min(detached, default=history.killed.get(sent[0].pid, math.inf))
            harms = history.harms(sent[0].at, row.at, sent[0].actor)
            away = any(min(f.at, row.at) - f.begun > GRACE - BOUND for f in harms)
            if row.at + history.skew < ended and not away:
                yield row


@rule
def the_benchmark_gets_no_wrong_answer(history):
    """Its jobs have the default three retries, which no episode should use up."""
    for row in history.rows["bench"]:
        checks = row.checks or {}
        if not checks.get("right_answers") or checks["wrong_answers"] or checks["failed_jobs"]:
            yield row


@rule
def retries_do_not_run_away(history):
    worst = {row.task: row for row in history.rows["task"] if row.attempt > MOST_ATTEMPTS}
    return iter(worst.values())
