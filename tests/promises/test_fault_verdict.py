"""Each rule of the verdict catches a record that was doctored to break it, and no other.

`sample/record.jsonl` is cut from a real run: one debugged job, one saved job and one ref.
The debugged job runs on n0, n1 and n4, and its engineer connects through n5.
"""

from pathlib import Path

import pytest
from faultrun import record, verdict
from faultrun.history import History
from faultrun.record import Row


class Doctor:
    def __init__(self):
        self.rows = record.read(Path(__file__).parent / "sample")
        self.pause = max(History(self.rows).pauses, key=lambda pause: pause.ended - pause.begun)
        self.during = self.pause.begun + 2

    def find(self, **fields):
        return [row for row in self.rows if fields.items() <= vars(row).items()][-1]

    def back(self, op):
        return self.find(kind="back", call=self.find(op=op).call)

    def add(self, kind, at, **fields):
        self.rows.append(Row(kind=kind, at=at, **{"label": self.pause.label} | fields))

    def task_row(self, at, **changes):
        own = vars(self.find(kind="task", task=self.pause.task))
        self.rows.append(Row(**own | {"at": at} | changes))

    def fault(self, how, *names, whom=None, after=0.1, lasts=8):
        at = self.pause.begun + after
        what = {"how": how, "whom": whom or names[0], "names": names}
        self.add("fault", at + lasts + 1, begun=at, undone=at + lasts, **what)

    def report_loss(self, node, after=2):
        report = {"event": "machine_lost", "node": node, "detail": f"machine {node} is lost"}
        self.add("event", self.pause.begun + after, **report)

    def lose_machine(self, told_after, named=None):
        self.fault("freeze", self.pause.node)
        self.report_loss(named or self.pause.node, told_after)

    def fail(self, op, error, text=""):
        vars(self.back(op)).update(got=None, error=error, text=text)

    def verdict(self):
        return verdict.judge(sorted(self.rows, key=lambda row: row.at))


def replace(row, index, value):
    row.got[index] = value


def zombie(d, after=0.1, lasts=8):
    d.fault("freeze", d.pause.node, after=after, lasts=lasts)
    d.task_row(d.pause.begun + after + 3, attempt=d.pause.attempt + 1, mark="start")
    d.task_row(d.pause.begun + after + lasts, attempt=d.pause.attempt, mark="line")


def death_by_stall(d):
    d.fault("stall", d.pause.node)
    d.report_loss(d.pause.node)


def expire(d, frozen_for):
    d.fault("freeze", d.pause.actor, whom="engineer", after=-frozen_for, lasts=frozen_for)
    d.fail("detach", "SessionClosed")


def copy_after(d, *fault, **when):
    d.fault(*fault, **when)
    d.task_row(d.during, task="a copy", mark="start")


def copy_in_a_job_that_was_retried_before(d):
    d.task_row(d.pause.begun - 0.01, role="route", mark="start", task="the retry")
    d.task_row(d.during, task="a copy", mark="start")


def retry_after_a_crash(d, after):
    """The paused attempt started 0.11 s before its stop arrived."""
    d.fault("crash", d.pause.node, after=after, lasts=-0.99)
    d.task_row(d.during, attempt=2, mark="start")


def start_elsewhere(d, how, **when):
    d.fault(how, "n3", **when)
    d.task_row(d.during, task="a copy", mark="start", node="n3")


def launch(d, parent, attempt, child, role, at, **changes):
    """An attempt of `parent` launches `child`, which starts."""
    d.add("launch", at, task=parent, attempt=attempt, children=[child])
    d.task_row(at, task=child, role=role, mark="start", **changes)


def make_the_job_a_retry(d):
    """What the sample holds becomes the second attempt of its top task, which is returned."""
    top = d.find(role="route").task
    for row in d.rows:
        if row.task == top:
            row.attempt = 2
    d.task_row(d.pause.begun - 0.18, task=top, role="route", mark="start", attempt=1, node="n3")
    return top


def leg_of_attempt(d, attempt, how="mute", **changes):
    """The top task's first attempt was on n3. One of its attempts launches a leg in the pause."""
    top = make_the_job_a_retry(d)
    if how:
        d.fault(how, "n3", after=-4)
    launch(d, top, attempt, "another leg", "leg", d.during, **changes)


def retry_of_the_paused_task(d):
    leg_of_attempt(d, 1)
    d.task_row(d.during, attempt=2, mark="start")


def time_out_below_attempt(d, attempt, how="kill"):
    """A leaf is paused, and another leg than its parent times out."""
    top = make_the_job_a_retry(d)
    pause_in(d, "rate0")
    if how:
        # It is over by the pause, so it blocks no news.
        d.fault(how, "n3", after=-6, lasts=2)
        d.find(op="open", label=d.pause.label).at -= 7
    launch(d, top, attempt, "another leg", "leg", d.pause.begun - 0.1)
    d.task_row(d.during, task="another leg", mark="timeout")


def pause_in(d, role):
    """The long pause is now in a child of the task that the sample pauses."""
    d.find(op="follow").want["role"] = role
    d.back("follow").got["task"] = role
    launch(d, d.pause.task, 1, role, role, d.pause.begun - 0.001)


def time_out_above(d, role, attempt=2, muted="n4", adopted=False):
    """The paused task's parent times out, and the machine of one of its rates may be muted."""
    pause_in(d, role)
    d.fault("mute", muted)
    d.task_row(d.during - 1.5, attempt=attempt, mark="start")
    if adopted:
        d.add("event", d.during - 1, event="adopted", task=role)
    d.task_row(d.during, attempt=attempt, mark="timeout")


def time_out_behind(d, node, how="freeze"):
    d.fault(how, node, after=-0.5)
    d.add("timeout", d.during, role="client")


def time_out_behind_a_dead_owner(d, after):
    d.fault("kill", "n5", after=after)
    d.add("event", d.during, event="retrying", detail="the one that owned the saved job was lost")
    d.add("timeout", d.during, role="client")


def lose_packets(d, device="links", lost=1):
    d.add("relay", d.during, device=device, lost=lost)


def time_out_on_links(d, after, **links):
    lose_packets(d, **links)
    d.add("timeout", d.pause.begun + after, role="client")


def expire_task(d, role, after):
    task = d.find(kind="task", role=role).task
    d.add("event", d.pause.begun + after, event="retrying", task=task, detail="ran out of its 2 s")


def cut_after_an_expiry(d, role="route", heard=0.4, cut=0.7, lost=1):
    expire_task(d, role, heard)
    time_out_on_links(d, 3, lost=lost)
    d.fault("freeze", "n5", after=cut)


def time_out_in_a_retry(d, how, takes=1.5, **when):
    d.fault("kill", "n0")
    d.fault(how, "n3", **when)
    d.task_row(d.during, role="route", mark="start", task="the retry", node="n3")
    d.task_row(d.during + takes, role="route", mark="timeout", task="the retry", node="n3")


def lose_a_link(d, cut):
    d.fault("cut", cut)
    d.fail("detach", "MachineLost", "machine n1 has stopped answering machine n4; the step was")


def cancel(d, told, ends_get):
    d.add("sent", d.pause.begun + 0.1, op="cancel", call="cancel")
    d.add("back", d.pause.begun + 0.1, call="cancel")
    if told:
        d.add("event", d.during, event="cancel_waits")
    get = d.find(kind="back", call=d.find(op="get", label=d.pause.label).call)
    vars(get).update(got=None, error="TaskCancelledError", at=d.during if ends_get else get.at)


def fail_to_resume(d, how, runs, struck=0.1, says="the task has run on"):
    """The resume is sent 1 s into the pause and fails at 2 s. The task `runs` at that time."""
    begun = d.pause.begun
    d.fault(how, d.pause.node, after=struck, lasts=3)
    d.add("sent", begun + 1, op="resume", call="resume")
    d.add("back", begun + 2, call="resume", error="MachineLost")
    d.task_row(begun + runs, mark="line")
    d.add("event", begun + 4, event="machine_back", detail=says)
    d.add("missed", begun + 5)


def drop_breakpoints(d):
    d.add("event", d.during, event="breakpoints_dropped", detail="")
    d.add("missed", d.during)


def let_matches_go(d, told_of):
    d.fault("cut", d.pause.actor, whom="engineer")
    for task in "a match", "the next match":
        d.task_row(d.during, task=task, role="rate1", mode="caught")
    for task in told_of:
        d.add("event", d.during, event="breakpoints_dropped", task=task, detail="")
    d.add("missed", d.during)


def miss_after_attaching(d, by):
    d.add("sent", d.pause.begun - 0.1, op="attach", call="attach", by=d.pause.begun + by)
    d.add("back", d.pause.begun, call="attach")
    d.add("missed", d.during)


def detach_slowly(d, how, name, seconds):
    d.fault(how, name, lasts=20)
    d.back("detach").at += seconds


def paused_for_ever(d):
    d.add("sent", d.during, op="result", call="last", pid=1)
    d.add("killed", d.during + 1, process=1)
    d.task_row(d.during + 60)


def open_earlier(d):
    d.find(op="open", label=d.pause.label).at -= 20
    d.back("open").at -= 20


SIX = [f"n{index}" for index in range(6)]


def fail_to_connect(d, who, *killed, text="no node of the cluster answers"):
    d.find(kind="names").names |= {f"address {index}": f"n{index}" for index in range(6)}
    d.fault("kill", *killed, after=100)
    at = d.pause.begun + 101
    if who == "bench":
        d.add("bench", at + 1, label=None, begun=at, checks=None, problems=[text])
    else:
        d.add("sent", at, label=None, call="late", op="init")
        d.add("back", at + 1, label=None, call="late", error="ConnectionError", text=text)


def fail_to_submit(d, *killed):
    d.find(kind="names").names |= {f"address {index}": f"n{index}" for index in range(6)}
    d.fault("kill", *killed, after=d.find(op="submit").at - d.pause.begun - 1)
    d.fail("submit", "ConnectionError")


def wait_after(d, **when):
    open_earlier(d)
    d.fault("kill", "n0", **when)
    d.fail("into", "StillWaiting")


def land_late(d, waits=1, **ending):
    """`into` is still waiting. So is each of the waits that follow it, but the last."""
    sent, back = (dict(vars(row)) for row in (d.find(op="into"), d.back("into")))
    d.fail("into", "StillWaiting")
    for turn in range(1, waits + 1):
        call, at = f"wait {turn}", back["at"] + turn * 1e-6
        outcome = ending if turn == waits else {"got": None, "error": "StillWaiting"}
        d.rows.append(Row(**sent | {"op": "wait", "call": call, "at": at}))
        d.rows.append(Row(**back | {"call": call, "at": at} | outcome))


def restart_after(d, *fault, **when):
    open_earlier(d)
    d.fault(*fault, **when)
    d.task_row(d.during, role="route", mark="start", task="the retry")


def copy_after_a_short_outage(d, evicted):
    copy_after(d, "freeze", d.pause.node, lasts=2)
    if evicted:
        d.add("lost", d.during, node=d.pause.node)


def restart_a_saved_job(d, how):
    d.find(op="open", label=d.pause.label).saved = True
    restart_after(d, how, "n3")


def share_a_process(d):
    d.find(mode="production").process = d.find(kind="task", task=d.pause.task).process


def lose_a_race(d, *fault, **when):
    """Its judge is on n0, the slow task on n1 and the fast one on n2. It takes six seconds."""
    label, begun = "a race", d.pause.begun
    opened = {"story": "race", "nodes": ["n0", "n1", "n2"] * 2, "actor": "racer"}
    d.add("sent", begun, label=label, op="open", call="open", **opened)
    d.add("back", begun, call="open")
    d.add("sent", begun, label=label, op="get", call="race", ref=label, answer=0.05)
    d.task_row(begun, label=label, role="race", mark="start", task="judge", node="n0")
    d.add("back", begun + 6, call="race", got=[2, "the slow one"])
    if fault:
        d.fault(*fault, **when)


def lose_a_race_that_began_after_the_fault(d):
    lose_a_race(d, "freeze", "n2", lasts=2)
    d.task_row(d.during + 0.2, label="a race", role="fast", mark="start", task="fast", node="n2")
    d.task_row(d.during + 2.2, label="a race", role="slow", mark="line", task="slow", node="n1")


def lose_a_race_after_a_pause(d, how, **when):
    """The fast task is paused for the first three seconds, and then ends."""
    lose_a_race(d, how, "n2", **when)
    begun, race = d.pause.begun, {"label": "a race"}
    fast = {"task": "fast", "attempt": 1, "node": "n2"}
    want = {"role": "fast", "function": None, "line": None}
    d.task_row(begun, role="fast", mark="start", **fast, **race)
    d.add("sent", begun, op="wait", call="stop", want=want, **race)
    d.add("back", begun + 0.01, call="stop", got=fast | want)
    d.add("sent", begun + 3, op="detach", call="leave", **race)
    d.add("back", begun + 3, call="leave")
    d.task_row(begun + 3.1, role="fast", mark="line", **fast, **race)


def meet_a_deadline(d, *fault):
    lose_a_race(d, *fault)
    d.find(op="open", label="a race").story = "overdue"


def pass_a_breakpoint(d, task=None, used=False):
    """A run goes by the breakpoint before the session's first step."""
    d.find(op="break").marker = "priced"
    at = d.find(op="remove").at - 0.001
    d.task_row(at, role="rate1", mark="line", task=task or d.pause.task, attempt=2)
    if used:
        get = d.find(op="get", label=d.pause.label)
        d.find(kind="back", call=get.call).got.append([task, 2])


def restart_after_a_mishap(d, role, before=0.1):
    d.add("mishap", d.during - before, role=role)
    d.task_row(d.during, role="route", mark="start", task="the retry")


def retry_long_after_a_failure(d, attempt):
    d.add("mishap", d.during - 6, role="route", task="the top", attempt=1)
    d.task_row(d.during, role="route", mark="start", task="the top", attempt=attempt)


def time_out_above_untidy_tasks(d, *waiting):
    d.find(op="open", label=d.pause.label).habits = {"wait": "get"}
    for role in waiting:
        d.add("waits", d.pause.begun, task=d.find(kind="task", role=role).task, attempt=1)
    d.add("timeout", d.during, role="client")


def time_out_after_a_crash(d, node, after=0.5, mode="caught", waits_again=False):
    """The timeout comes 2 s into the pause."""
    time_out_above_untidy_tasks(d, "route", "leg")
    d.find(op="open", label=d.pause.label).mode = mode
    d.fault("crash", node, after=after, lasts=-0.9)
    if waits_again:
        retry = {"task": d.find(kind="task", role="route").task, "attempt": 2}
        d.task_row(d.during - 1.2, role="route", mark="start", node="n0", **retry)
        d.add("waits", d.during - 1, **retry)
        d.add("event", d.during - 1, event="adopted", task=d.pause.task)


def work_long_after_a_crash(d, node, attempt=2, retried=3):
    """The top task began on n0. Its retry launches a child 6 s into the pause."""
    top, at = d.find(kind="task", role="route").task, d.pause.begun
    d.fault("crash", node, lasts=-0.9)
    d.task_row(at + retried, role="route", mark="start", task=top, attempt=attempt, node="n0")
    d.task_row(at - 0.05, role="broker", mark="start", task="the first")
    launch(d, top, attempt, "the second", "broker", at + 6)


def start_a_sibling(d, *attempts, parents_attempt=1):
    """Its role has started before, as below an attempt that timed out before the pause."""
    parent = d.find(kind="launch", role="route")
    d.add("launch", parent.at, task=parent.task, attempt=parents_attempt, children=["late"])
    for later, attempt in enumerate(attempts):
        d.task_row(d.during + later, role="rate2", mark="start", task="late", attempt=attempt)


def start_two_siblings_in_one_role(d):
    start_a_sibling(d, 1)
    d.find(kind="launch", children=["late"]).children.append("its copy")
    d.task_row(d.during + 1, role="rate2", mark="start", task="its copy", attempt=1)


def leave_a_pinned_node(d, lasts):
    d.fault("freeze", "n3", lasts=lasts)
    d.task_row(d.during, role="tree", task="a backup", pinned="n3")


def leave_a_killed_node(d, after, is_for_good=True, runs_again=False):
    d.fault("kill", "n3")
    d.find(kind="fault").is_for_good = is_for_good
    d.task_row(d.pause.begun + after, role="tree", task="moved", pinned="n3")
    if runs_again:
        d.task_row(d.pause.begun + after - 1, role="tree", task="another", node="n3")


def back_up_the_top_task(d, how, after, mode="marked"):
    """It is on n0, which is harmed 0.1 s into the pause."""
    d.fault(how, "n0")
    top = {"task": d.find(role="route").task, "role": "route", "mode": mode}
    d.task_row(d.pause.begun + after, **top, mark="start", attempt=2, node="n3")


def copy_after_a_mishap(d, role):
    d.add("mishap", d.during - 0.1, role=role)
    d.task_row(d.during, task="a copy", mark="start")


DOCTORINGS = {
    "every_answer_is_right": [
        lambda d: replace(d.back("get"), 0, -1),
        lambda d: vars(d.back("get")).update(got=None, error="ObjectLostError"),
        lambda d: d.fail("get", "TaskCancelledError"),
        lose_a_race,
        lambda d: lose_a_race(d, "kill", "racer", whom="engineer"),
        lambda d: lose_a_race(d, "freeze", "n3"),
        lambda d: lose_a_race(d, "freeze", "n1"),
        lambda d: lose_a_race(d, "kill", "n0"),
        lambda d: lose_a_race(d, "freeze", "n0", after=2.5),
        lambda d: lose_a_race(d, "kill", "n2", after=7),
        lose_a_race_that_began_after_the_fault,
        lambda d: lose_a_race(d, "stall", "n2"),
        lambda d: lose_a_race(d, "link", "n2", "n1"),
        lambda d: lose_a_race_after_a_pause(d, "freeze", after=0.5, lasts=2),
        lambda d: lose_a_race_after_a_pause(d, "freeze", after=5.5),
        meet_a_deadline,
        lambda d: meet_a_deadline(d, "freeze", "n1"),
    ],
    "a_ref_never_changes": [
        lambda d: replace(d.back("get"), 1, "made again"),
        lambda d: d.add("reads", d.during, values=[[1, "made"], [1, "made again"]]),
    ],
    "a_saved_result_never_changes": [
        lambda d: replace(d.back("audit"), 1, "made again"),
        lambda d: d.fail("audit", "TaskCancelledError"),
    ],
    "a_key_names_one_job": [lambda d: vars(d.back("submit")).update(got="another job")],
    "every_saved_job_is_read_through_every_node": [lambda d: d.rows.remove(d.find(op="audit"))],
    "nothing_hangs": [
        lambda d: d.rows.remove(d.back("follow")),
        lambda d: d.rows.remove(d.find(kind="done")),
    ],
    "commands_answer_in_time": [
        lambda d: vars(d.back("detach")).update(at=d.back("detach").at + 6),
        lambda d: (d.fault("kill", "n3", after=8), vars(d.back("detach")).update(at=d.during + 10)),
        lambda d: detach_slowly(d, "flaky", "n0", 9),
        lambda d: detach_slowly(d, "flaky", "n3", 7),
        lambda d: detach_slowly(d, "link", "n0", 7),
    ],
    "no_stop_comes_late": [
        land_late,
        lambda d: land_late(d, waits=3),
        lambda d: (d.fault("kill", "n3", after=-1), land_late(d)),
    ],
    "no_stop_fails_to_come": [
        lambda d: land_late(d, got=None, error="TaskFinished"),
        lambda d: d.fail("into", "StillWaiting"),
        lambda d: (d.fault("kill", "n3", after=-1), d.fail("into", "StillWaiting")),
        lambda d: (d.fault("kill", "n0"), d.add("missed", d.during)),
        lambda d: fail_to_resume(d, "mute", runs=1.1, says="the task is still paused"),
        lambda d: let_matches_go(d, []),
        lambda d: wait_after(d, after=-15),
        lambda d: miss_after_attaching(d, by=0.05),
        lambda d: let_matches_go(d, ["a match"]),
    ],
    "no_breakpoint_is_passed": [
        pass_a_breakpoint,
        lambda d: pass_a_breakpoint(d, "another task", used=True),
    ],
    "a_failed_command_moves_nothing_later": [
        lambda d: fail_to_resume(d, "freeze", runs=3.2),
        lambda d: fail_to_resume(d, "deaf", runs=3.2),
        lambda d: fail_to_resume(d, "cut", runs=4.2, struck=1.1),
        lambda d: fail_to_resume(d, "freeze", runs=4.9, struck=1.8),
    ],
    "landings_are_exact": [
        lambda d: d.back("into").got.update(task=d.find(role="route").task),
        lambda d: d.back("into").got.update(node="elsewhere"),
        lambda d: d.back("follow").got.update(line=1),
        lambda d: vars(d.back("eval")).update(got="'another job'"),
    ],
    "errors_are_explicit_and_have_a_cause": [
        lambda d: d.fail("follow", "MachineLost"),
        lambda d: (d.fault("kill", "n3"), d.fail("detach", "TaskFinished")),
        lambda d: (d.fault("kill", "n0"), d.fail("detach", "MachineLost", "machine n1 is lost")),
        lambda d: (d.fault("kill", "n0"), d.fail("detach", "ConnectionError")),
        lambda d: (d.fault("kill", "n0"), d.report_loss("n1")),
        lambda d: d.fail("submit", "ConnectionError"),
        lambda d: expire(d, frozen_for=8),
        death_by_stall,
        lambda d: (d.fault("crash", "n0"), d.report_loss("n0")),
        lambda d: (d.fault("freeze", d.pause.actor, whom="engineer"), d.report_loss("n0")),
        lambda d: fail_to_submit(d, "n0", "n1"),
        lambda d: fail_to_connect(d, "client", *SIX[1:]),
        drop_breakpoints,
        lambda d: lose_a_link(d, cut="n0"),
        lambda d: (d.fault("reset", d.pause.node), d.report_loss(d.pause.node)),
        lambda d: (d.fault("drain", d.pause.node), d.report_loss(d.pause.node)),
    ],
    "a_paused_task_stands_still_and_is_not_copied": [
        lambda d: d.task_row(d.during, mark="line"),
        lambda d: copy_after(d, "kill", "n0"),
        lambda d: copy_after(d, "freeze", d.pause.actor, whom="engineer"),
        lambda d: copy_after(d, "kill", d.pause.node, after=-9.5),
        copy_in_a_job_that_was_retried_before,
        lambda d: start_elsewhere(d, "freeze"),
        lambda d: start_elsewhere(d, "kill", after=-1),
        lambda d: start_elsewhere(d, "freeze", after=-1),
        lambda d: leg_of_attempt(d, 1, how=None),
        lambda d: leg_of_attempt(d, 2),
        lambda d: leg_of_attempt(d, 3),
        lambda d: leg_of_attempt(d, 3, node="n3"),
        retry_of_the_paused_task,
        lambda d: copy_after_a_short_outage(d, evicted=False),
        lambda d: (d.fault("cut", d.pause.node), d.task_row(d.during, mark="line")),
        lambda d: retry_after_a_crash(d, after=-0.2),
        lambda d: copy_after_a_mishap(d, "route"),
        lambda d: copy_after_a_mishap(d, "client"),
    ],
    "callers_of_a_paused_task_wait": [
        lambda d: start_a_sibling(d, 1),
        lambda d: start_a_sibling(d, 2),
        lambda d: start_a_sibling(d, 1, 1),
        lambda d: start_a_sibling(d, 1, parents_attempt=2),
        start_two_siblings_in_one_role,
        lambda d: d.add("timeout", d.during, role="client"),
        lambda d: d.task_row(d.during, role="route", mark="timeout"),
        lambda d: time_out_behind(d, "n3"),
        lambda d: time_out_behind(d, "n5", "kill"),
        lambda d: restart_after(d, "kill", "n3"),
        lambda d: restart_after(d, "kill", "n4"),
        lambda d: restart_after(d, "kill", "n0", after=-15),
        lambda d: restart_after(d, "freeze", d.pause.actor, whom="engineer"),
        lambda d: restart_a_saved_job(d, "crash"),
        lambda d: restart_after_a_mishap(d, "leg"),
        lambda d: restart_after_a_mishap(d, "route", before=6),
        lambda d: retry_long_after_a_failure(d, attempt=3),
        lambda d: time_out_above_untidy_tasks(d, "route", "leg"),
        lambda d: time_out_after_a_crash(d, "n3"),
        lambda d: time_out_after_a_crash(d, "n0", after=2.2),
        lambda d: time_out_after_a_crash(d, "n0", mode="marked"),
        lambda d: time_out_after_a_crash(d, "n0", waits_again=True),
        lambda d: work_long_after_a_crash(d, "n3"),
        lambda d: work_long_after_a_crash(d, "n0", attempt=3),
        lambda d: work_long_after_a_crash(d, "n0", retried=5.9),
        lambda d: time_out_below_attempt(d, 1, how=None),
        lambda d: time_out_below_attempt(d, 3),
        lambda d: time_out_on_links(d, 2.1),
        lambda d: time_out_in_a_retry(d, "mute", after=2.5),
        lambda d: time_out_in_a_retry(d, "mute", lasts=1.5),
        lambda d: time_out_in_a_retry(d, "crash"),
        lambda d: (lose_packets(d), time_out_in_a_retry(d, "crash", takes=3)),
        lambda d: (time_out_on_links(d, 3, lost=0), d.fault("freeze", "n5", after=0.3)),
        lambda d: (time_out_on_links(d, 3), d.fault("freeze", "n5", after=0.6)),
        lambda d: cut_after_an_expiry(d, cut=1),
        lambda d: cut_after_an_expiry(d, heard=0.6),
        lambda d: cut_after_an_expiry(d, lost=0),
        lambda d: cut_after_an_expiry(d, role="rate0"),
        lambda d: expire_task(d, "route", after=2),
        lambda d: (
            time_out_in_a_retry(d, "flaky"),
            d.add("timeout", d.during + 1.5, role="client"),
        ),
        lambda d: time_out_on_links(d, 1, lost=0),
        lambda d: time_out_on_links(d, 1, device="flaky"),
        lambda d: time_out_behind_a_dead_owner(d, after=0.1),
        lambda d: time_out_behind_a_dead_owner(d, after=-1.5),
        lambda d: (time_out_below_attempt(d, 1), d.task_row(d.during, mark="timeout")),
        lambda d: time_out_above(d, "add", attempt=1),
        lambda d: time_out_above(d, "add", adopted=True),
        lambda d: time_out_above(d, "add", muted="n3"),
        lambda d: time_out_above(d, "rate0"),
        lambda d: (
            time_out_above(d, "add", muted="n3"),
            launch(d, d.pause.task, 1, "an old rate", "rate2", d.pause.begun - 0.01, node="n3"),
        ),
    ],
    "cancelling_waits_for_the_resume": [
        lambda d: cancel(d, told=False, ends_get=False),
        lambda d: cancel(d, told=True, ends_get=True),
    ],
    "a_lost_machine_is_reported": [
        lambda d: d.lose_machine(told_after=5.5),
        lambda d: d.lose_machine(told_after=3, named="n0"),
    ],
    "only_harmed_nodes_are_lost": [
        lambda d: (d.fault("kill", "n0"), d.add("lost", d.during, node="n1")),
        lambda d: (d.fault("stall", "n1"), d.add("lost", d.during, node="n1")),
        lambda d: (d.fault("crash", "n1"), d.add("lost", d.during, node="n1")),
        lambda d: (d.fault("link", "n1", "n2"), d.add("lost", d.during, node="n1")),
    ],
    "a_replaced_attempt_runs_no_further": [zombie, lambda d: zombie(d, lasts=4)],
    "a_dead_debuggers_saved_job_resumes": [paused_for_ever],
    "nothing_outlasts_its_users": [
        lambda d: d.add("leftovers", d.during, held={"tasks_paused on n0": 1})
    ],
    "production_shares_no_process_with_marked_work": [share_a_process],
    "no_other_task_changes_a_tasks_process": [lambda d: d.add("state", d.during, changed=["seed"])],
    "a_process_serves_one_client": [lambda d: d.task_row(d.pause.ended + 1, client="another")],
    "pinned_tasks_and_those_with_no_retries_get_no_backup": [
        lambda d: leave_a_pinned_node(d, lasts=2),
        lambda d: leave_a_killed_node(d, after=60, is_for_good=False),
        lambda d: leave_a_killed_node(d, after=60, runs_again=True),
        lambda d: leave_a_killed_node(d, after=0),
        lambda d: [d.task_row(d.during + later, role="once", task="once") for later in (0, 1)],
    ],
    "marked_tasks_and_those_above_a_pause_get_no_backup": [
        lambda d: back_up_the_top_task(d, "freeze", 1),
        lambda d: back_up_the_top_task(d, "cut", 1, mode="caught"),
    ],
    "a_drain_ends_and_runs_nothing_twice": [
        lambda d: d.add("drained", d.during, error="timed out"),
        lambda d: (
            d.fault("drain", "n3"),
            [
                d.task_row(
                    d.during + t, role="tree", mark="start", task="t", node="n3", label="plain"
                )
                for t in (0, 1)
            ],
        ),
    ],
    "the_benchmark_gets_no_wrong_answer": [
        lambda d: d.find(kind="bench").checks.update(wrong_answers=1),
        lambda d: fail_to_connect(d, "bench", *SIX[1:]),
        lambda d: fail_to_connect(d, "bench", *SIX, text="a generator ended early"),
    ],
    "retries_do_not_run_away": [lambda d: d.task_row(d.pause.ended + 1, attempt=3000)],
}


ALLOWED = [
    lambda d: None,
    lambda d: d.lose_machine(told_after=3),
    lambda d: lose_a_race(d, "kill", "n2"),
    lambda d: lose_a_race(d, "freeze", "n0"),
    lambda d: lose_a_race(d, "link", "n2", "n0"),
    lambda d: lose_a_race_after_a_pause(d, "freeze", after=2.5, lasts=2),
    lambda d: meet_a_deadline(d, "freeze", "n0"),
    lambda d: restart_after_a_mishap(d, "route"),
    lambda d: restart_after_a_mishap(d, "client"),
    lambda d: retry_long_after_a_failure(d, attempt=2),
    lambda d: leave_a_pinned_node(d, lasts=5),
    lambda d: leave_a_killed_node(d, after=60),
    lambda d: back_up_the_top_task(d, "freeze", 3.5),
    lambda d: back_up_the_top_task(d, "kill", 1),
    lambda d: time_out_above_untidy_tasks(d, "route"),
    lambda d: time_out_after_a_crash(d, "n0"),
    lambda d: work_long_after_a_crash(d, "n0"),
    lambda d: (
        time_out_above_untidy_tasks(d, "route", "leg"),
        d.add("event", d.during - 0.1, event="retrying", task=d.pause.task),
    ),
    lambda d: (d.fault("kill", "n0"), d.fail("detach", "MachineLost", "machine n0 is lost")),
    lambda d: (d.fault("cut", d.pause.actor, whom="engineer"), drop_breakpoints(d)),
    lambda d: let_matches_go(d, ["a match", "the next match"]),
    lambda d: miss_after_attaching(d, by=-0.05),
    lambda d: detach_slowly(d, "flaky", "n0", 7),
    lambda d: fail_to_resume(d, "mute", runs=1.1),
    lambda d: fail_to_resume(d, "freeze", runs=4.1, struck=1.01),
    lambda d: expire(d, frozen_for=18),
    lambda d: retry_after_a_crash(d, after=-0.05),
    lambda d: leg_of_attempt(d, 1),
    lambda d: leg_of_attempt(d, 1, "freeze", node="n3"),
    lambda d: time_out_behind(d, "n5"),
    lambda d: time_out_below_attempt(d, 1),
    lambda d: time_out_above(d, "add"),
    lambda d: time_out_behind_a_dead_owner(d, after=-0.5),
    lambda d: time_out_on_links(d, 1),
    lambda d: lose_a_link(d, cut="n4"),
    lambda d: time_out_in_a_retry(d, "flaky"),
    lambda d: (lose_packets(d), time_out_in_a_retry(d, "crash")),
    lambda d: (time_out_on_links(d, 3), d.fault("freeze", "n5", after=0.3)),
    cut_after_an_expiry,
    lambda d: zombie(d, after=d.pause.ended - d.pause.begun + 0.01),
    lambda d: restart_after(d, "kill", "n0"),
    lambda d: restart_a_saved_job(d, "kill"),
    lambda d: wait_after(d, after=-2, lasts=2),
    lambda d: fail_to_submit(d, "n0", "n1", "n2"),
    lambda d: fail_to_connect(d, "client", *SIX),
    lambda d: fail_to_connect(d, "bench", *SIX),
    lambda d: copy_after_a_short_outage(d, evicted=True),
    lambda d: cancel(d, told=True, ends_get=False),
]


@pytest.mark.parametrize("doctoring", ALLOWED, ids=range(len(ALLOWED)))
def test_what_a_fault_explains_passes(doctoring):
    doctor = Doctor()
    doctoring(doctor)
    assert doctor.verdict() == {}


@pytest.mark.parametrize("rule", verdict.RULES)
def test_a_doctored_record_is_caught(rule):
    for index, doctoring in enumerate(DOCTORINGS[rule]):
        doctor = Doctor()
        doctoring(doctor)
        assert rule in doctor.verdict(), index


def test_each_wait_without_a_cause_breaks_one_of_the_two_rules_for_stops():
    late, never = Doctor(), Doctor()
    land_late(late, waits=3)
    land_late(never, waits=3, got=None, error="StillWaiting")
    never.add("missed", never.during)
    assert {rule: len(it) for rule, it in late.verdict().items()} == {"no_stop_comes_late": 3}
    assert {rule: len(it) for rule, it in never.verdict().items()} == {"no_stop_fails_to_come": 5}


@pytest.mark.parametrize("mode", ["marked", "caught"])
@pytest.mark.parametrize("launch", ["remote", "submit"])
def test_a_copy_from_a_retry_in_the_pause_is_a_break(mode, launch):
    d = Doctor()
    vars(d.find(op="open", label=d.pause.label)).update(mode=mode, habits={"launch": launch})
    restart_after_a_mishap(d, "route")
    d.task_row(d.during + 0.1, task="a copy", mark="start")
    assert len(d.verdict()["a_paused_task_stands_still_and_is_not_copied"]) == 1


@pytest.mark.parametrize("launch", ["remote", "submit"])
def test_only_a_saved_job_that_started_before_the_pause_may_run_on_in_it(launch):
    d = Doctor()
    d.find(op="open", label=d.pause.label).habits = {"launch": launch}
    for row in d.rows:
        if row.label == d.pause.label and row.want:
            row.want = row.want | {"role": "rate0"}
    d.task_row(d.pause.begun - 1, task="a twin", role="rate0", mark="start")
    d.task_row(d.pause.begun + 0.6, task="a twin", role="rate0", mark="end")
    is_copied = "a_paused_task_stands_still_and_is_not_copied" in d.verdict()
    assert is_copied == (launch == "remote")
