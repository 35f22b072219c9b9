"""An engineer, who debugs one job after another and detaches at a point that the seed picks."""

import dataclasses
import os
import random
import time

import hopstep
from hopstep.debug import AmbiguousTarget, MachineLost

from . import record, workload
from .untidy_visit import UntidyVisit
from .visit import Visit
from .workload import Job

SIDE_EFFECTS = {
    "items.pop()": "3",
    "next(numbers)": "0",
    "noisy": "Noisy",
    "items.clear() or items": "[]",
}


class TidyVisit(Visit):
    """Every attempt of these jobs makes the same calls, so each step has one right landing."""

    STORIES = (
        *("steps", "steps", "steps", "candidates", "sit", "sit", "race", "race"),
        *("armed", "uncollected", "catch", "catch", "cancel", "share", "share"),
    )

    def prepare(self, story):
        attached = story not in ("race", "catch", "cancel", "share") and self.draw.random() < 0.2
        mode = "attached" if attached else "caught" if story == "catch" else "marked"
        reader = self.draw.choice(("get", "argument"))
        self.job = dataclasses.replace(self.job, mode=mode, reader=reader)
        self.choose_entry(may_be_saved=True)
        return {"mode": mode}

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
        if self.saved:
            self.call("cancel", self.handle.cancel, job=self.handle.id)
        else:
            self.call("cancel", lambda: hopstep.cancel(self.handle))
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
        self.timeout = None
        self.launch(workload.race, 0.05)
        self.land("wait", self.session.wait, "runner", "run", "fast")
        self.hold(3)


def engineer(caller: record.Caller, draw: random.Random, nodes: tuple[str, ...]) -> None:
    number = 0
    while caller.running():
        number += 1
        label = f"{caller.actor}-{os.getpid()}-{number}"
        job = Job(str(caller.folder), label, tuple(draw.choices(nodes, k=6)))
        kind = draw.choice((TidyVisit, UntidyVisit))
        kind(caller, draw, job).play(draw.choice(kind.STORIES))
        time.sleep(0.1)
