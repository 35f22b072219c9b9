"""Holds a record against the promises. Each rule yields what broke it, and imports no hopstep."""

import json
import math
import re
from collections import defaultdict
from collections.abc import Callable, Iterator

from .history import LANDINGS, MOVES, PLACES, History, Pause
from .record import Row

BOUND = 5.0
"""Seconds within which a command answers, or a loss is reported."""
SLACK = 0.5
"""For the recorder's own delays. A call that waits 5 s by design needs a moment to return."""
SILENCE = 3.0
"""Seconds after which a silent machine is lost."""
GRACE = 15.0
"""Seconds after which a vanished debugger's tasks resume."""
IN_FLIGHT = 0.5
"""A timer that fired just before a pause began can be recorded this much after."""
STRIKE = 0.05
"""Seconds that it takes to freeze every process of an episode."""
RESEND = 2.0
"""Seconds that TCP may take to send again, after a cut too short to cost a node its life."""
RACE = 2.0
"""Seconds that the slow task of a race takes."""
BACKUP = 2.0
"""Seconds into a silence in which a new attempt can only be a backup, as nobody is evicted yet."""
MOST_ATTEMPTS = 20
"""More than the longest outage can explain, at one for each timeout."""
READS = ("get", "result", "audit", "bequeath")
KILLS = ("kill", "crash")
ABOVE = {"route": (), "leg": ("route",), "race": (), "slow": ("race",), "fast": ("race",)}
"""The ancestors of each role but the leaves of a leg."""
UNTIDY = ("roam", "stranger", "contest", "overdue")
"""The stories whose jobs import real libraries."""
CAUGHT = ("caught", "rate1")
"""The mode and role of the tasks that a catch matches."""
NAMED = re.compile(
    r"machine (\S+) (?:is lost|is out of reach|has stopped answering(?: machine ([\w.-]*\w))?)"
)
"""The machine that a report blames, and the one that it fell silent to, if that is named."""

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


def _has_a_result(call: Row) -> bool:
    return bool(call.got) or call.error == "TaskCancelledError"


def _commands(history: History) -> list[Row]:
    return [call for call in history.calls if call.label and call.op not in (*READS, "submit")]


def _expired(history: History, label: str, at: float) -> bool:
    """Whether the session may have been out of reach for its grace time by then."""
    visit = history.visit(label)
    absences = history.absences(visit.at, at, visit.actor)
    return any(min(fault.undone, at) - fault.begun > GRACE - RESEND for fault in absences)


def _is_a_loss(history: History, fault: Row, node: str) -> bool:
    """A machine that is silent for less than `SILENCE`, and is not evicted, keeps its tasks."""
    evictions = (row.at for row in history.rows["lost"] if row.node == node)
    return fault.how != "link" and (
        fault.how in KILLS
        or fault.undone - fault.begun >= SILENCE
        or any(fault.begun < at < fault.at + 2 * BOUND for at in evictions)
    )


def _held_until(history: History, pause: Pause) -> float:
    """When the pause ended, or its session may have expired."""
    absences = history.absences(history.visit(pause.label).at, pause.ended, pause.actor)
    expired = (f.begun + GRACE - RESEND for f in absences if _expired(history, pause.label, f.at))
    return min([pause.ended, *expired])


def _safe_until(history: History, pause: Pause) -> float:
    """The same, or when its own machine was lost."""
    harms = history.harms(pause.begun, pause.ended, [pause.node])
    # On a slow link, a stop can arrive after its worker has been killed.
    rows = history.of("task", pause.label)
    own = [row.at for row in rows if (row.task, row.attempt) == (pause.task, pause.attempt)]
    earlier = history.harms(own[0], pause.begun, [pause.node]) if own else []
    harms += [fault for fault in earlier if fault.how in KILLS and own[0] < fault.begun]
    lost = (fault.begun for fault in harms if _is_a_loss(history, fault, pause.node))
    return min([_held_until(history, pause), *lost])


def _cost_the_fast_task_nothing(history: History, label: str, fault: Row) -> bool:
    """Whether the fault was over within a pause that it left alone, or came after the result."""
    rows = [row for row in history.of("task", label) if row.role == "fast"]
    if len({(row.task, row.attempt) for row in rows}) != 1:
        return False
    over = fault.undone + (0 if fault.how == "freeze" else RESEND)
    pauses = (pause for pause in history.pauses if pause.label == label)
    inside = any(
        it.begun < fault.begun and over < it.ended and not _is_a_loss(history, fault, it.node)
        for it in pauses
    )
    return inside or any(row.mark == "line" and row.at + RESEND < fault.begun for row in rows)


def _is_decided_by_a_fault(history: History, label: str, decided: float) -> bool:
    """Whether a fault delayed the fast task or its news, as it would have done undebugged."""
    last = {(row.role, row.mark): row for row in history.of("task", label) if row.at < decided}
    race, start, slow_end = map(last.get, [("race", "start"), ("fast", "start"), ("slow", "line")])
    # If it started in good time, only what came after that counts.
    prompt = start and slow_end and start.at + IN_FLIGHT < slow_end.at
    visit = history.visit(label)
    judge = history.machines(label, "race")
    if visit.mode == "caught":  # The client judges this one.
        race, judge = visit, history.gateways(label, decided)
        if history.absences(visit.at, visit.at + RACE, visit.actor):
            return True
    fast = {start.node} if prompt else history.machines(label, "fast")
    for fault in history.harms(visit.at, decided, judge | fast):
        if prompt and fault.undone + (0 if fault.how == "freeze" else RESEND) < start.at:
            continue
        hits_judge, hits_fast = judge.intersection(fault.names), fast.intersection(fault.names)
        if hits_fast and _cost_the_fast_task_nothing(history, label, fault):
            hits_fast = set()
        # Killing the judge only starts the race again, and a later fault finds it over.
        in_time = fault.how not in KILLS and (not race or fault.begun < race.at + RACE)
        if fault.how == "link":
            if hits_judge and hits_fast and in_time:
                return True
        elif hits_fast or (hits_judge and in_time):
            return True
    return False


def _deadline_is_blurred(history: History, label: str, decided: float) -> bool:
    """Whether the machine that keeps the time stood still, and woke to find both tasks done."""
    harms = history.harms(history.visit(label).at, decided, history.machines(label, "race"))
    return any(fault.how == "freeze" for fault in harms)


def _disturbed_races(history: History) -> Iterator[str]:
    """The refs and saved jobs of races that either task may win."""
    reads = [call for call in history.calls if call.op in READS]
    excuses = dict.fromkeys(("race", "contest"), _is_decided_by_a_fault)
    excuses["overdue"] = _deadline_is_blurred
    for call in reads:
        if call.label and (excuse := excuses.get(history.visit(call.label).story)):
            # The race is over by the first read that returns, whoever makes it.
            decided = min(it.ended for it in reads if (it.job or it.ref) == (call.job or call.ref))
            if excuse(history, call.label, decided):
                yield call.job or call.ref


@rule
def every_answer_is_right(history):
    disturbed = set(_disturbed_races(history))
    cancelled = {call.job or call.label: call.at for call in history.calls if call.op == "cancel"}
    for call in history.calls:
        if call.op in READS:
            asked = cancelled.get(call.job or call.label, math.inf) < call.ended
            failed = call.error and not (asked and call.error == "TaskCancelledError")
            wrong = call.got and call.answer not in (None, call.got[0])
            if failed or (wrong and (call.job or call.ref) not in disturbed):
                yield call


@rule
def a_ref_never_changes(history):
    yield from _disagreements((it.ref, it.got) for it in history.calls if it.ref and it.got)
    yield from (row for row in history.rows["reads"] if row.values[0] != row.values[1])


@rule
def a_saved_result_never_changes(history):
    reads = (call for call in history.calls if call.job and _has_a_result(call))
    return _disagreements((call.job, call.got) for call in reads)


@rule
def a_key_names_one_job(history):
    return _disagreements((call.key, call.got) for call in history.calls if call.key and call.got)


@rule
def every_saved_job_is_read_through_every_node(history):
    auditors = {row.actor for row in history.rows["actor"] if row.actor.startswith("audit")}
    read = {
        (call.actor, call.job)
        for call in history.calls
        if call.op == "audit" and _has_a_result(call)
    }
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
        faults = [f for f in history.troubles(call.label, call.ended) if f.at >= call.at]
        # A frozen debugger answers when it thaws, and a new session opens when it can connect.
        blocking = [
            f for f in faults if (f.whom, f.how) == ("engineer", "freeze") or call.op == "open"
        ]
        since = max([call.at, *(f.undone for f in blocking), *(f.struck for f in faults)])
        # A flaky machine can fall silent at any moment, and a call then waits for the verdict.
        verdict = SILENCE if any(fault.how == "flaky" for fault in faults) else 0
        if since + BOUND + verdict + SLACK < call.ended < math.inf:
            yield f"{call.ended - since:.1f} s", call


@rule
def landings_are_exact(history):
    for call in _commands(history):
        if call.want and call.got:
            landed, want = call.got, call.want
            own = [row for row in history.of("task", call.label) if row.task == landed["task"]]
            # After a power cut, a saved job can use an attempt's number again.
            same = (row for row in own if row.attempt == landed["attempt"])
            nearest = min(same, key=lambda row: abs(row.at - call.ended), default=None)
            if (
                any(want[key] not in (None, landed[key]) for key in ("function", "line"))
                or any(row.role != want["role"] for row in own)
                or (nearest and nearest.node != landed["node"])
            ):
                yield call
        elif call.shows not in (None, call.got) and not call.error and call.ended < math.inf:
            yield call


def _waits_without_cause(history: History) -> Iterator[Row]:
    """The workload's own code keeps only an untidy job's first stop waiting, with its imports."""
    for call in _commands(history):
        waiting = call.error == "StillWaiting" and call.op != "arm"
        # Any fault excuses the waits for a stop that never comes, as its `missed` row is judged.
        since = 0 if history.of("missed", call.label) else call.at - RESEND
        first = not any(it.label == call.label and it.begun < call.at for it in history.pauses)
        importing = first and history.visit(call.label).story in UNTIDY
        if waiting and not importing and not history.troubles(call.label, call.ended, since):
            yield call


def _came_later(history: History, waiting: Row) -> bool:
    """Whether the engineer waited on, and that ended in a stop."""
    later = (call for call in history.of("call", waiting.label) if call.at > waiting.at)
    ends = (
        call for call in later if call.op in (*LANDINGS, *MOVES) and call.error != "StillWaiting"
    )
    end = next(ends, None)
    return bool(end and end.op == "wait" and end.got)


@rule
def no_stop_comes_late(history):
    return (call for call in _waits_without_cause(history) if _came_later(history, call))


@rule
def no_stop_fails_to_come(history):
    yield from (call for call in _waits_without_cause(history) if not _came_later(history, call))
    for row in history.rows["missed"]:
        events = history.of("event", row.label)
        dropped = {event.task for event in events if event.event == "breakpoints_dropped"}
        # A catch outlives a match that it lets go, so each match that ran needs its own word.
        matches = {it.task for it in history.of("task", row.label) if (it.mode, it.role) == CAUGHT}
        told = dropped and matches <= dropped
        # A resume can arrive and its answer not. The next rule sees that it arrived in time.
        resumed = any(call.op == "resume" for call in history.of("call", row.label))
        ran_on = resumed and any(e.event == "machine_back" and "run on" in e.detail for e in events)
        # A job does not wait for ever for its attach, and may then pass the breakpoint before it.
        late = any(c.by and c.by < c.ended for c in history.of("call", row.label))
        if not (told or ran_on or late) and not _expired(history, row.label, row.at):
            yield row


@rule
def no_breakpoint_is_passed(history):
    """By the retry of a paused task, or by the run that the job's answer came from."""
    for point in (call for call in history.calls if call.op == "break" and call.marker == "priced"):
        label, calls = point.label, history.of("call", point.label)
        if any(call.op == "attach" and (call.error or call.by < call.ended) for call in calls):
            continue
        ends = [call.at for call in calls if call.op in (*MOVES, "remove")]
        until = min(ends, default=history.killed.get(point.pid, math.inf)) - history.skew
        paused = {pause.task for pause in history.pauses if pause.label == label}
        used = [call.got[2:] for call in calls if call.op in READS and call.got]
        dropped = any(row.event == "breakpoints_dropped" for row in history.of("event", label))
        for row in history.of("task", label):
            passed = (row.role, row.mark) == ("rate1", "line") and row.at < until
            matters = row.task in paused or [[row.task, row.attempt]] in used
            if passed and matters and not dropped and not _expired(history, label, row.at):
                yield row


@rule
def a_failed_command_moves_nothing_later(history):
    for pause in history.pauses:
        calls = history.of("call", pause.label)
        moves = [call for call in calls if call.op in MOVES and call.at >= pause.ended]
        if not moves or moves[0].error != "MachineLost":
            continue
        failed = moves[0]
        until = min(
            (call.at for call in moves[1:]), default=history.killed.get(failed.pid, math.inf)
        )
        rows = history.of("task", pause.label)
        own = [r for r in rows if (r.task, r.attempt) == (pause.task, pause.attempt)]
        first = next((row for row in own if row.at > pause.ended), None)
        if first and failed.ended + history.skew < first.at < until - history.skew:
            # A machine can freeze with the order on its way from the node to the worker.
            harms = history.harms(failed.at, failed.ended, [pause.node])
            overtaken = any(
                f.how == "freeze" and f.begun - IN_FLIGHT < failed.at < f.struck + STRIKE
                for f in harms
            )
            if not overtaken and not _expired(history, pause.label, first.at):
                yield failed, first


def _has_a_cause(history: History, label: str, at: float, text: str) -> bool:
    """Whether the machine that a report names was harmed, or if it names none, any of the job's."""
    visit = history.visit(label)
    named = [name for names in NAMED.findall(text) for name in names if name]
    if not named:
        return bool(history.troubles(label, at) or history.mishaps(label, 0, at))
    # A machine whose workers have died still answers.
    harms = [fault for fault in history.harms(visit.at, at, named) if fault.how != "crash"]
    # To a debugger that is cut off no machine answers. Its own freeze is no silence of theirs.
    cuts = [fault for fault in history.absences(visit.at, at, visit.actor) if fault.how != "freeze"]
    return bool(harms or cuts) or _expired(history, label, at)


def _met_no_cluster(history: History, call: Row) -> bool:
    """A client moves to another node by itself, so the loss of a few is no reason to fail."""
    harms = [fault for fault in history.harms(call.at, call.ended) if fault.how != "crash"]
    down = {name for fault in harms for name in fault.names}
    nodes = set(history.rows["names"][0].names.values())
    # One live node lets a client in, while a save needs a majority.
    enough = len(nodes) if call.op == "init" else len(nodes) / 2
    return call.error == "ConnectionError" and len(down) >= enough


@rule
def errors_are_explicit_and_have_a_cause(history):
    """So a half-second stall is not a death."""
    for call in _commands(history):
        match call.error:
            case None | "StillWaiting":
                continue
            case "MachineLost" | "TaskFinished":
                fine = _has_a_cause(history, call.label, call.ended, call.text or "")
            case "ConnectionError":
                fine = call.op == "open" and history.troubles(call.label, call.ended)
            case "SessionClosed":
                fine = _expired(history, call.label, call.ended)
            case _:
                fine = False
        if not fine:
            yield call
    for call in history.calls:
        if call.op in ("init", "submit") and call.error and not _met_no_cluster(history, call):
            yield call
    for row in history.rows["event"]:
        loss = row.event in ("machine_lost", "breakpoints_dropped")
        if loss and not _has_a_cause(history, row.label, row.at, row.detail):
            yield row


def _is_older_work(history: History, pause: Pause, row: Row) -> bool:
    """Whether the row comes from an attempt that a fault replaced with one of the pause's own.

    Such work was there first, so it does not wait for the paused task.
    """
    if row.role == "client":
        return False
    paused = history.lineage(pause.label, pause.task, pause.attempt)
    own = history.lineage(pause.label, row.task, row.attempt)
    older = any(attempt < paused.get(task, 0) for task, attempt in own.items())
    before = pause.label, history.visit(pause.label).at, pause.begun
    return older and bool(history.job_harms(*before) or history.mishaps(*before))


def _is_out_of_reach(history: History, pause: Pause, row: Row) -> bool:
    """Whether it is a copy's, and the order to stand still cannot have stopped it yet."""
    if (row.task, row.attempt) == (pause.task, pause.attempt):
        return False
    if not any(start.at < pause.begun for start in history.restarts(pause.label)):
        return False
    # It may finish its line, and the recorder's own delay is part of that.
    is_cut_off = history.job_harms(pause.label, pause.begun - BOUND, row.at)
    return row.at < pause.begun + IN_FLIGHT or (
        bool(is_cut_off) and _is_older_work(history, pause, row)
    )


def _is_an_earlier_job(history: History, pause: Pause, row: Row) -> bool:
    """Whether the row is from production's saved job with other arguments, which had started."""
    if (
        history.habit(pause.label, "argument") == "constant"
        or history.visit(pause.label).mode == "marked"
    ):
        return False
    if history.habit(pause.label, "launch") != "submit" or row.task == pause.task:
        return False
    own = (it for it in history.of("task", pause.label) if it.mark == "start")
    starts = (it for it in own if (it.task, it.attempt) == (row.task, row.attempt))
    return pause.role.startswith("rate") and any(it.at < pause.begun for it in starts)


@rule
def a_paused_task_stands_still_and_is_not_copied(history):
    for pause in history.pauses:
        safe, held = _safe_until(history, pause), _held_until(history, pause)
        for row in history.of("task", pause.label):
            # A lost machine's task is retried, but the paused attempt itself never moves.
            until = held if (row.task, row.attempt) == (pause.task, pause.attempt) else safe
            moved = row.role == pause.role and pause.begun < row.at < until
            excuses = _is_out_of_reach, _is_an_earlier_job
            if moved and not any(excuse(history, pause, row) for excuse in excuses):
                yield pause, row


def _news_sets_out(history: History, pause: Pause) -> float:
    """No hold passes an ancestor that has just timed out, until its owner hears of that."""
    above = history.lineage(pause.label, pause.task, pause.attempt).keys() - {pause.task}
    heard = (row.at for row in _expiries(history, pause.label) if row.task in above)
    return max([pause.begun, *(at for at in heard if at < pause.begun + IN_FLIGHT)])


def _expiries(history: History, label: str) -> list[Row]:
    """The session's reports of task timeouts."""
    events = history.of("event", label)
    return [row for row in events if row.event == "retrying" and "ran out of" in (row.detail or "")]


def _way_blocked(history: History, pause: Pause, timeout: Row) -> bool:
    """Whether a fault kept news of the pause from a caller. It would keep the result away too."""
    arrives = _news_sets_out(history, pause) + IN_FLIGHT if history.lossy else pause.begun
    span = pause.begun - RESEND, arrives
    faults = history.harms(*span, history.machines(pause.label, "route", "leg"))
    faults = [fault for fault in faults if fault.begun < pause.begun or fault.how not in KILLS]
    # A caller that is retried has yet to hear of the pause.
    for start in history.restarts(pause.label):
        if (start.task, start.attempt) == (
            timeout.task,
            timeout.attempt,
        ) and pause.begun < start.at:
            if history.lossy and timeout.at < start.at + RESEND:
                return True
            harms = history.harms(start.at, start.at, [start.node])
            faults += [f for f in harms if f.how not in KILLS and start.at < f.undone]
    if timeout.role == "client":
        # A client leaves a gateway that was killed at once.
        gateways = history.harms(*span, history.gateways(pause.label, timeout.at))
        faults += [f for f in gateways if f.how not in KILLS] + history.absences(*span, pause.actor)
        # But the gateway may have owned its saved job, which then has no way to it for a moment.
        events = history.of("event", pause.label)
        if any("owned the saved job was lost" in (event.detail or "") for event in events):
            kills = [f for f in gateways if f.how == "kill" and f.begun < pause.begun]
            if any(timeout.at < fault.struck + SILENCE for fault in kills):
                return True
    return any(timeout.at < fault.at + RESEND for fault in faults)


def _awaits_arguments(history: History, pause: Pause, timeout: Row) -> bool:
    """Whether a retried parent could not adopt the paused task, as a fault held up an argument."""
    lineage = history.lineage(pause.label, pause.task, pause.attempt)
    if (pause.role, timeout.role) != ("add", "leg") or lineage.get(timeout.task) == timeout.attempt:
        return False
    attempt = timeout.task, timeout.attempt
    begun = min(r.at for r in history.of("task", pause.label) if (r.task, r.attempt) == attempt)
    adopted = any(
        (row.event, row.task) == ("adopted", pause.task) and begun < row.at < timeout.at - IN_FLIGHT
        for row in history.of("event", pause.label)
    )
    launches = [r for r in history.of("launch", pause.label) if (r.task, r.attempt) == attempt]
    children = {child for row in launches for child in row.children}
    rates = {history.visit(pause.label).nodes[PLACES[f"rate{index}"]] for index in range(3)}
    rates |= {row.node for row in history.of("task", pause.label) if row.task in children}
    return not adopted and bool(history.harms(timeout.at - RESEND, timeout.at, rates))


def _waits_on_something_else(history: History, pause: Pause, timeout: Row) -> bool:
    """Whether a task between the caller and the pause had yet to wait, as an untidy one may.

    So has the retry of one that has ended, and a child that is new and has not been held back.
    """
    label, at = pause.label, timeout.at
    if not history.visit(label).habits or timeout.role == "leg":
        return False
    starts = [row for row in history.of("task", label) if row.mark == "start" and row.at < at]
    latest, events = {row.role: row for row in starts}, history.of("event", label)

    def is_waiting(start: Row | None) -> bool:
        attempt = start and (start.task, start.attempt)
        waits = (r.at for r in history.of("waits", label) if (r.task, r.attempt) == attempt)
        begun = min(waits, default=math.inf)
        ends = [e.at for e in events if e.event == "retrying" and start and e.task == start.task]
        # A session hears nothing of a submitter that it does not debug.
        ends += [row.at for row in history.rows["lost"] if start and row.node == start.node]
        if start and history.visit(label).mode == "caught":
            ends += [f.begun for f in history.harms(begun, at, [start.node]) if f.how == "crash"]
        heard = begun + (RESEND if history.lossy else IN_FLIGHT) < at
        return heard and not any(begun < end < at + IN_FLIGHT for end in ends)

    route, leg = latest.get("route"), latest.get("leg")
    if not is_waiting(leg) or (timeout.role == "client" and not is_waiting(route)):
        return True
    matches = (event.at for event in events if event.event in ("adopted", "relaunched"))
    return leg.at < route.at and not any(route.at < match < at - IN_FLIGHT for match in matches)


def _follows_a_failure(history: History, start: Row) -> bool:
    """Whether it is the one retry of an attempt that failed or crashed, or that retry's work.

    A retry that starts long after a crash may be a timeout's, so that crash explains nothing.
    """
    line = history.lineage(start.label, start.task, start.attempt)
    retry = next(((task, attempt) for task, attempt in line.items() if attempt > 1), None)
    failures = (row for row in history.of("mishap", start.label) if row.task)
    if any((row.task, row.attempt + 1) == retry for row in failures):
        return True
    starts = {(row.task, row.attempt): row for row in history.of("task", start.label)[::-1]}
    old = retry in starts and starts.get((retry[0], retry[1] - 1))
    harms = history.harms(starts[retry].at - BOUND, starts[retry].at, [old.node]) if old else []
    return any(fault.how == "crash" and old.at < fault.begun for fault in harms)


@rule
def callers_of_a_paused_task_wait(history):
    # A lost packet holds up news of a pause as it would the result, and the stop is shown without
    # waiting long for it. A timer that is never held fires again after that.
    for pause in history.pauses:
        begun = pause.begun + (RESEND if history.lossy else IN_FLIGHT)
        until = _safe_until(history, pause)
        for row in history.of("timeout", pause.label) + history.of("task", pause.label):
            fired = "timeout" in (row.kind, row.mark) and begun < row.at < until
            excuses = _way_blocked, _is_older_work, _awaits_arguments, _waits_on_something_else
            if fired and not any(excuse(history, pause, row) for excuse in excuses):
                yield pause, row
        for row in history.restarts(pause.label):
            above = ABOVE.get(row.role, ("route", "leg"))
            if row.role.startswith("rate") and history.habit(pause.label, "launch") == "returned":
                above += ("broker",)
            lately = pause.label, row.at - BOUND, row.at, row.role, *above
            harms = history.job_harms(*lately) or history.mishaps(*lately)
            if begun < row.at < until and not harms and not _follows_a_failure(history, row):
                yield pause, row
        # A retry that starts only after the pause shows its timeout in no other way.
        line = history.lineage(pause.label, pause.task, pause.attempt)
        for row in _expiries(history, pause.label):
            troubles = history.troubles(pause.label, row.at, since=row.at - BOUND)
            if row.task in line and begun < row.at < until and not troubles:
                yield pause, row


@rule
def cancelling_waits_for_the_resume(history):
    for pause in history.pauses:
        calls, until = history.of("call", pause.label), _safe_until(history, pause)
        for cancel in (call for call in calls if call.op == "cancel"):
            yield from (c for c in calls if c.op == "get" and cancel.at < c.ended < until)
            told = any(row.event == "cancel_waits" for row in history.of("event", pause.label))
            away = history.absences(cancel.at, cancel.at + BOUND, pause.actor)
            if cancel.at + BOUND < until and not told and not away:
                yield cancel


def losses(history: History) -> Iterator[tuple[Pause, Row]]:
    """Paused tasks whose machine was then killed, or silent for long enough to be lost."""
    for pause in history.pauses:
        for fault in history.harms(pause.begun, pause.ended, [pause.node]):
            lost = fault.how in KILLS or fault.undone - fault.struck > BOUND
            if lost and fault.how not in ("link", "flaky") and pause.begun < fault.begun:
                yield pause, fault
                break


@rule
def a_lost_machine_is_reported(history):
    for pause, fault in losses(history):
        away = history.absences(fault.begun, fault.struck + BOUND, pause.actor)
        due = max([fault.struck, *(f.undone for f in away)]) + BOUND
        told = any(
            (row.event, row.node) == ("machine_lost", pause.node) and pause.begun < row.at <= due
            for row in history.of("event", pause.label)
        )
        if pause.ended > due and not told:
            yield pause, fault


@rule
def only_harmed_nodes_are_lost(history):
    for row in history.rows["lost"]:
        # The watching client hears late if its own gateway is silent.
        harms = history.harms(row.at - 2 * BOUND, row.at, [row.node])
        drained = history.drains(row.at - 2 * BOUND, row.at, row.node)
        if all(fault.how in ("crash", "link") for fault in harms) and not drained:
            yield row


@rule
def a_replaced_attempt_runs_no_further(history):
    for pause in history.pauses:
        harms = history.harms(pause.begun, pause.ended, [pause.node])
        if not any(fault.struck < pause.ended for fault in harms):
            continue  # It had resumed, and a running attempt goes on until its node knows better.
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
            if late and not history.job_harms(call.label, due - BOUND * 2, late[0].at):
                yield late[0]


@rule
def nothing_outlasts_its_users(history):
    return (row.held for row in history.rows["leftovers"] if row.held)


@rule
def production_shares_no_process_with_marked_work(history):
    production = {row.process for row in history.rows["task"] if row.mode == "production"}
    for row in history.rows["task"]:
        if row.mode == "marked" and row.process in production:
            # Work stops being marked when its session ends.
            sent = history.of("sent", row.label)
            detached = [call.at for call in sent if call.op == "detach"]
            ended = min(detached, default=history.killed.get(sent[0].pid, math.inf))
            if row.at + history.skew < ended and not _expired(history, row.label, row.at):
                yield row


@rule
def no_other_task_changes_a_tasks_process(history):
    return iter(history.rows["state"])


@rule
def a_process_serves_one_client(history):
    return _disagreements((row.process, row.client) for row in history.rows["task"])


def _is_gone(history: History, node: str, at: float) -> bool:
    """Whether the node has been lost for good by then, which its own rows must bear out."""
    last = max((row.at for row in history.rows["task"] if row.node == node), default=0)
    return any(fault.is_for_good and last < fault.at for fault in history.harms(0, at, [node]))


@rule
def pinned_tasks_and_those_with_no_retries_get_no_backup(history):
    for row in history.rows["task"]:
        if row.pinned not in (None, row.node):
            # It may have been sent elsewhere some time before it started.
            harms = history.harms(row.at - 2 * BOUND, row.at, [row.pinned])
            lost = any(f.how != "crash" and _is_a_loss(history, f, row.pinned) for f in harms)
            lost = lost or _is_gone(history, row.pinned, row.at)
            if not lost and not history.drains(row.at - 2 * BOUND, row.at, row.pinned):
                yield row
    once = (row for row in history.rows["task"] if row.role == "once")
    yield from _disagreements((row.task, row.at) for row in once)


def backups(history: History) -> Iterator[Row]:
    """Starts of later attempts, early in a silence and with no death to explain them."""
    for row in history.rows["task"]:
        if row.mark == "start" and row.attempt > 1:
            harms = history.harms(row.at - BOUND, row.at)
            if harms and all(f.how not in KILLS and row.at < f.begun + BACKUP for f in harms):
                yield row


@rule
def marked_tasks_and_those_above_a_pause_get_no_backup(history):
    for row in backups(history):
        sent = history.of("sent", row.label)
        if not sent or history.of("mishap", row.label) or _expired(history, row.label, row.at):
            continue
        detached = [call.at for call in sent if call.op == "detach"]
        ended = min(detached, default=history.killed.get(sent[0].pid, math.inf))
        above = any(
            row.task in history.lineage(row.label, pause.task, pause.attempt)
            for pause in history.pauses
            if pause.label == row.label and pause.begun + IN_FLIGHT < row.at < pause.ended
        )
        own = (it for it in history.of("task", row.label) if it.task == row.task)
        left = {it.node for it in own if it.attempt == row.attempt - 1} - {row.node}
        expired = any(it.task == row.task for it in _expiries(history, row.label))
        marked = row.mode == "marked" and row.at < ended
        if (marked or above) and history.harms(row.at, row.at, left) and not expired:
            yield row


@rule
def a_drain_ends_and_runs_nothing_twice(history):
    yield from (row for row in history.rows["drained"] if row.error)
    first = {}
    for row in history.rows["task"]:
        # A frozen client's tasks may be retried with no drain.
        if (row.role, row.mark) == ("tree", "start") and not row.label.startswith("drowsy"):
            earlier = first.setdefault(row.task, row)
            drained = earlier is not row and history.drains(earlier.at, row.at, earlier.node)
            if drained and not history.harms(earlier.at - BOUND, row.at):
                yield earlier, row


def _could_not_connect(history: History, bench: Row) -> bool:
    """Whether it began no job, as the cluster was down when it started."""
    if (
        bench.checks
        or not bench.begun
        or "no node of the cluster answers" not in str(bench.problems)
    ):
        return False
    start = Row(op="init", at=bench.begun, ended=bench.begun + 2 * BOUND, error="ConnectionError")
    return _met_no_cluster(history, start)


@rule
def the_benchmark_gets_no_wrong_answer(history):
    """Its jobs have the default three retries, which no episode should use up."""
    for row in history.rows["bench"]:
        checks = row.checks or {}
        if _could_not_connect(history, row):
            continue
        if not checks.get("right_answers") or checks["wrong_answers"] or checks["failed_jobs"]:
            yield row


@rule
def retries_do_not_run_away(history):
    worst = {row.task: row for row in history.rows["task"] if row.attempt > MOST_ATTEMPTS}
    return iter(worst.values())
