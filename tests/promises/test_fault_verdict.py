"""Each rule of the verdict catches a record that was doctored to break it.

`sample/record.jsonl` is cut from a real run: one debugged job, one saved job and one ref.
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

    def fault(self, how, node):
        at = self.pause.begun + 0.1
        self.add("fault", at + 9, how=how, whom=node, names=[node], begun=at, undone=at + 8)

    def lose_machine(self, told_after):
        self.fault("freeze", self.pause.node)
        self.add("event", self.pause.begun + told_after, event="machine_lost")


def replace(row, index, value):
    row.got[index] = value


def zombie(d):
    d.lose_machine(told_after=3)
    d.task_row(d.during + 1, attempt=d.pause.attempt + 1, mark="start")
    d.task_row(d.during + 2, attempt=d.pause.attempt, mark="line")


def death_by_stall(d):
    d.fault("stall", d.pause.node)
    d.add("event", d.during, event="machine_lost")


def expire_too_soon(d):
    d.fault("freeze", d.pause.actor)
    d.rows[-1].whom = "engineer"
    vars(d.back("follow")).update(got=None, error="SessionClosed")


def copy_after_the_parents_death(d):
    d.fault("kill", "another")
    d.task_row(d.during, task="a copy", mark="start")


def paused_for_ever(d):
    d.add("sent", d.during, op="result", call="last", pid=1)
    d.add("killed", d.during + 1, process=1)
    d.task_row(d.during + 60)


def share_a_process(d):
    d.find(mode="production").process = d.find(kind="task", task=d.pause.task).process


def lose_a_race(d, whom):
    read = next(row for row in d.rows if row.op == "get")
    vars(read).update(label="a race", story="race")
    back = d.find(kind="back", call=read.call)
    replace(back, 0, -1)
    at = back.at
    d.add("fault", at + 9, how="kill", whom=whom, names=[read.actor], begun=at - 1, undone=at + 8)


def lose_a_race_before_a_fault(d):
    """Its own client never reads it, so only the audit shows when it was over."""
    audit = d.back("audit")
    job = d.find(op="audit").job
    d.add("sent", d.during, op="result", call="unanswered", story="race", job=job, pid=1)
    replace(audit, 0, -1)
    at = audit.at + 100
    d.add("fault", at + 9, how="kill", whom="n0", names=["n0"], begun=at, undone=at + 8)


DOCTORINGS = {
    "every_answer_is_right": [
        lambda d: replace(d.back("get"), 0, -1),
        lambda d: vars(d.back("get")).update(got=None, error="ObjectLostError"),
        lambda d: lose_a_race(d, "engineer"),
        lose_a_race_before_a_fault,
    ],
    "a_ref_never_changes": [lambda d: replace(d.back("get"), 1, "made again")],
    "a_saved_result_never_changes": [lambda d: replace(d.back("audit"), 1, "made again")],
    "a_key_names_one_job": [lambda d: vars(d.back("submit")).update(got="another job")],
    "every_saved_job_is_read_through_every_node": [lambda d: d.rows.remove(d.find(op="audit"))],
    "nothing_hangs": [
        lambda d: d.rows.remove(d.back("follow")),
        lambda d: d.rows.remove(d.find(kind="done")),
    ],
    "commands_answer_in_time": [
        lambda d: vars(d.back("detach")).update(at=d.back("detach").at + 6)
    ],
    "landings_are_exact": [
        lambda d: d.back("into").got.update(task=d.find(role="route").task),
        lambda d: d.back("into").got.update(node="elsewhere"),
        lambda d: d.back("follow").got.update(line=1),
        lambda d: vars(d.back("eval")).update(got="'another job'"),
    ],
    "errors_are_explicit_and_have_a_cause": [
        lambda d: vars(d.back("follow")).update(got=None, error="MachineLost"),
        death_by_stall,
        expire_too_soon,
    ],
    "a_paused_task_stands_still_and_is_not_copied": [
        lambda d: d.task_row(d.during, mark="line"),
        copy_after_the_parents_death,
    ],
    "callers_of_a_paused_task_wait": [
        lambda d: d.add("timeout", d.during, role="client"),
        lambda d: d.task_row(d.during, role="route", mark="timeout"),
        lambda d: d.task_row(d.during, role="route", mark="start", task="the retry"),
    ],
    "a_lost_machine_is_reported": [lambda d: d.lose_machine(told_after=5.5)],
    "only_harmed_nodes_are_lost": [
        lambda d: (d.fault("kill", "n0"), d.add("lost", d.during, node="n1")),
        lambda d: (d.fault("stall", "n1"), d.add("lost", d.during, node="n1")),
    ],
    "a_replaced_attempt_runs_no_further": [zombie],
    "a_dead_debuggers_saved_job_resumes": [paused_for_ever],
    "production_shares_no_process_with_marked_work": [share_a_process],
    "the_benchmark_gets_no_wrong_answer": [
        lambda d: d.find(kind="bench").checks.update(wrong_answers=1)
    ],
    "retries_do_not_run_away": [lambda d: d.task_row(d.pause.ended + 1, attempt=3000)],
}


def test_the_real_record_passes_and_so_does_a_loss_that_was_reported():
    doctor = Doctor()
    assert verdict.judge(doctor.rows) == {}
    doctor.lose_machine(told_after=3)
    assert verdict.judge(doctor.rows) == {}


def test_a_lost_node_may_decide_a_race():
    doctor = Doctor()
    lose_a_race(doctor, "n0")
    assert "every_answer_is_right" not in verdict.judge(sorted(doctor.rows, key=lambda row: row.at))


@pytest.mark.parametrize("rule", verdict.RULES)
def test_a_doctored_record_is_caught(rule):
    for doctoring in DOCTORINGS[rule]:
        doctor = Doctor()
        doctoring(doctor)
        assert rule in verdict.judge(sorted(doctor.rows, key=lambda row: row.at))
