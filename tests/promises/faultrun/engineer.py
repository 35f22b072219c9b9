"""An engineer, who debugs one job after another and detaches at a point that the seed picks."""

import contextlib
import os
import random
import threading
import time

import hopstep
from hopstep.debug import AmbiguousTarget, MachineLost, Session, StillWaiting
from hopstep.exceptions import GetTimeoutError
from support import line_of, location_of

from . import record, workload
from .workload import Job

SIDE_EFFECTS = {
    "items.pop()": "3",
    "next(numbers)": "0",
    "noisy": "Noisy",
    "items.clear() or items": "[]",
}
LONGEST_GATE = 12
"""Seconds that a job waits for an attach, in case the word to go on never reaches its machine."""
LONGEST_WAIT = 40
"""Seconds to wait for a stop, which is more than two outages in a row."""
STORIES = (
    *("steps", "steps", "steps", "candidates", "sit", "sit", "race", "race"),
    *("armed", "uncollected", "catch", "catch", "cancel", "share", "share"),
)


class Visit:
    """One session on one job."""

    def __init__(self, caller: record.Caller, draw: random.Random, job: Job) -> None:
        self.caller, self.draw, self.job = caller, draw, job
        self.waiter = None
        self.events_seen = 0

    def call(self, op, action, show=lambda got: None, **sent):
        return self.caller.call(op, action, show, label=self.job.label, **sent)

    def play(self, story: str, saved: bool) -> None:
        # Whatever went wrong is in the record, where the verdict finds it.
        with contextlib.suppress(Exception):
            self.session = self.call(
                "open", Session, story=story, nodes=self.job.nodes, saved=saved
            )
            try:
                self.saved = saved
                getattr(self, story)()
            except MachineLost:
                # A detach would hide it if the failed command arrived after all.
                self.hold(5)
            finally:
                self.note_events()
                self.call("detach", lambda: self.session.__exit__(None, None, None))
        self.open_gate()
        if self.waiter:
            self.waiter.join()

    def open_gate(self):
        if self.job.gate_opens:
            self.opener = workload.open_gate.options(node=self.job.nodes[1]).remote(self.job)

    def break_at(self, marker, condition=None):
        place = location_of(workload, marker)
        self.point = self.call("break", lambda: self.session.break_at(place, condition))

    def launch(self, function=workload.route, answer=workload.ROUTE_ANSWER):
        job, session = self.job, self.session
        timeout = workload.TASK_TIMEOUT if function is not workload.race else None
        timed = function.options(node=job.nodes[0], timeout=timeout)
        with session.marking() if job.mode == "marked" else contextlib.nullcontext():
            if self.saved:
                handle = self.call(
                    "submit", lambda: hopstep.submit(timed, job), lambda got: got.id, answer=answer
                )
            else:
                self.ref = timed.remote(job)

        def read():
            while True:
                try:
                    if self.saved:
                        return handle.result(timeout=workload.GET_TIMEOUT)
                    return hopstep.get(self.ref, timeout=workload.GET_TIMEOUT)
                except GetTimeoutError:
                    self.caller.write("timeout", label=job.label, role="client")

        sent = {"job": handle.id} if self.saved else {"ref": job.label}
        op = "result" if self.saved else "get"

        def wait():
            with contextlib.suppress(Exception):
                self.call(op, read, lambda got: got, answer=answer, **sent)

        self.waiter = threading.Thread(target=wait)
        self.waiter.start()
        if job.mode == "attached":
            self.call("attach", lambda: session.attach(handle.id), by=job.gate_opens)
            self.open_gate()

    def land(self, op, action, function, marker, role):
        """Runs a command that should end at that place, and waits on while its job runs."""
        want = {"function": function, "line": line_of(workload, marker), "role": role}

        def show(stop):
            where = {"function": stop.function, "line": stop.line, "node": stop.node}
            return where | {"task": stop.task_id, "attempt": stop.attempt}

        give_up = time.monotonic() + LONGEST_WAIT
        while True:
            running = self.waiter.is_alive()
            try:
                stop = self.call(op, action, show, want=want)
                break
            except StillWaiting:
                if not running or time.monotonic() > give_up:
                    self.caller.write("missed", label=self.job.label, running=running)
                    raise
                op, action = "wait", self.session.wait
        self.look(stop, "job.label", repr(self.job.label))
        return stop

    def look(self, stop, expression, shows):
        self.call("eval", lambda: stop.eval(expression), str, expression=expression, shows=shows)

    def hold(self, seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            time.sleep(0.05)
            self.note_events()

    def dwell(self):
        """Now and then, outlasts every timeout of the job."""
        self.hold(self.draw.choice((0, 0, 3, 6)))

    def note_events(self):
        for event in self.session.events()[self.events_seen :]:
            self.events_seen += 1
            seen = {"event": event.kind, "node": event.node, "task": event.task_id}
            self.caller.write("event", label=self.job.label, detail=event.detail, **seen)

    def reach_leg(self):
        self.break_at("launch")
        self.launch()
        stop = self.land("wait", self.session.wait, "leg", "launch", "leg")
        self.call("remove", self.point.remove)
        self.call("locals", stop.locals)
        for expression, shows in SIDE_EFFECTS.items():
            self.look(stop, expression, shows)
        return stop

    def go_into(self, stop):
        index = self.draw.randrange(3)
        child = self.land("into", lambda: stop.into(index), "rate", "rate", f"rate{index}")
        self.look(child, "index", str(index))
        return child

    def steps(self):
        stop = self.reach_leg()
        self.dwell()
        child = self.go_into(stop)
        self.call("backtrace", child.backtrace)
        self.dwell()
        self.follow(child)

    def follow(self, child):
        place = ("add", "add", "add") if self.job.reader == "argument" else ("read", "read", "leg")
        self.land("follow", child.follow, *place)
        self.dwell()

    def catch(self):
        """Takes a leaf out of an unmarked job, and follows its result back into that job."""
        condition = f"job.label == {self.job.label!r} and index == 1"
        self.call("catch", lambda: self.session.catch("rate", condition))
        self.launch()
        stop = self.land("wait", self.session.wait, "rate", "rate", "rate1")
        self.hold(6)
        self.follow(stop)

    def cancel(self):
        """Cancels a job whose own task is paused, and sits there."""
        self.break_at("route")
        self.launch()
        stop = self.land("wait", self.session.wait, "route", "route", "route")
        self.dwell()
        self.call("cancel", lambda: hopstep.cancel(self.ref))
        self.hold(6)
        self.look(stop, "job.label", repr(self.job.label))
        self.call("resume", stop.resume)

    def candidates(self):
        stop = self.reach_leg()

        def count():
            try:
                stop.into()
            except AmbiguousTarget as several:
                return len(several.candidates)

        self.call("candidates", count, lambda got: got, shows=3)
        self.dwell()
        if self.draw.random() < 0.5:
            self.go_into(stop)

    def armed(self):
        child = self.go_into(self.reach_leg())
        self.call("arm", lambda: child.follow(timeout=0))

    def uncollected(self):
        self.break_at("priced")
        self.launch()
        self.hold(1)

    def sit(self):
        """Stays at a leaf for long enough to see a whole fault, and sees a lost one stop again."""
        self.break_at("priced", "index == 1")
        self.launch()
        stop = self.land("wait", self.session.wait, "rate", "priced", "rate1")
        self.hold(9)
        try:
            self.call("resume", stop.resume)
        except MachineLost:
            self.land("wait", self.session.wait, "rate", "priced", "rate1")

    def share(self):
        """Sits in a task that holds a ref of its parent's, before or after it has read it."""
        self.break_at("borrowed")
        self.launch(workload.lend)
        self.land("wait", self.session.wait, "borrow", "borrowed", "leg")
        self.hold(9)

    def race(self):
        self.break_at("run", "seconds < 1")
        self.launch(workload.race, 0.05)
        self.land("wait", self.session.wait, "runner", "run", "fast")
        self.hold(3)


def engineer(caller: record.Caller, draw: random.Random, nodes: tuple[str, ...]) -> None:
    number = 0
    while caller.running():
        number += 1
        story = draw.choice(STORIES)
        attached = story not in ("race", "catch", "cancel", "share") and draw.random() < 0.2
        job = Job(
            str(caller.folder),
            f"{caller.actor}-{os.getpid()}-{number}",
            tuple(draw.choices(nodes, k=6)),
            "attached" if attached else "caught" if story == "catch" else "marked",
            draw.choice(("get", "argument")),
            time.time() + LONGEST_GATE if attached else 0,
        )
        saved = attached or (story != "cancel" and draw.random() < 0.3)
        Visit(caller, draw, job).play(story, saved)
        time.sleep(0.1)
