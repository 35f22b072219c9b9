"""An engineer's sessions on the untidy jobs."""

import contextlib
import dataclasses
import json
import pickle
import signal
import subprocess
import sys
import time

from hopstep.debug import MachineLost

from . import untidy, workload
from .visit import Visit

FREEZES = (4, 20, 40)
"""Seconds for which a client is frozen: under, over and far over its time of grace."""


class UntidyVisit(Visit):
    source = untidy
    STORIES = (*["roam"] * 7, "stranger", "contest", "contest", "overdue")

    def prepare(self, story):
        draw, nodes = self.draw, list(self.job.nodes)
        if story in ("contest", "overdue"):
            mode = "caught" if story == "contest" and draw.random() < 0.2 else "marked"
            ways = untidy.RACES if story == "contest" else untidy.DEADLINES
            way = "wait" if mode == "caught" else draw.choice(ways)
            self.job = dataclasses.replace(self.job, mode=mode, reader=way)
            return {"way": way, "mode": mode}
        modes = ("marked", "marked", "marked", "caught", "attached")
        mode = "caught" if story == "stranger" else draw.choice(modes)
        habits = untidy.Habits.draw(draw, mode)
        if draw.random() < 0.3:
            nodes[3] = nodes[0]  # One fault then takes the paused task and its grandparent.
        self.job = dataclasses.replace(self.job, mode=mode, habits=habits, nodes=tuple(nodes))
        self.choose_entry(may_be_saved=story != "stranger")
        return {"habits": dataclasses.asdict(habits), "mode": mode}

    def options(self):
        return untidy.options(self.job, 0) if self.job.habits else super().options()

    def read(self, handle):
        habits = self.job.habits
        return untidy.read_once("future" if habits and habits.wait == "future" else "get", handle)

    def reach_fare(self, launch):
        job = self.job
        if job.mode != "caught":
            self.break_at("priced", "index == 1")
            launch()
            return self.land("wait", self.session.wait, "priced", "priced", "rate1")
        owner = "given" if job.habits.argument == "pydantic" else "job"
        condition = f"{owner}.label == {job.label!r} and index == 1"
        self.call("catch", lambda: self.session.catch("fare", condition))
        launch()
        marker = "closure" if job.habits.argument == "closure" else "fare"
        return self.land("wait", self.session.wait, "fare", marker, "rate1")

    def roam(self):
        """Sits in a leaf through a whole fault, and then leaves, resumes or follows."""
        stop = self.reach_fare(lambda: self.launch(untidy.quote, untidy.ANSWER))
        if self.job.habits.argument.endswith("array"):
            self.look(stop, "given.fill(0)", "None")
        self.hold(9)
        ending = self.draw.choice(("detach", "resume", "follow"))
        if ending == "follow" and not self.job.habits.failure:
            if self.job.mode != "caught":
                self.call("remove", self.point.remove)
            self.land("follow", stop.follow, None, None, "leg")
        elif ending != "detach":
            try:
                self.call("resume", stop.resume)
            except MachineLost:
                if self.job.mode == "caught":
                    raise
                self.land("wait", self.session.wait, "priced", "priced", "rate1")

    def stranger(self):
        """Catches a task of another client, which is then frozen as by Ctrl-Z."""
        command = [sys.executable, "-m", "faultrun.stranger"]
        client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        # It has connected by then, so its start is no part of the wait for the stop.
        client.stdout.readline()

        def answer():
            job = dataclasses.replace(self.job, client=client.pid)
            return json.loads(client.communicate(pickle.dumps((job, self.options())))[0])

        stop = self.reach_fare(lambda: self.await_answer("get", answer, untidy.ANSWER))
        self.hold(1)
        begun, end = time.time(), time.monotonic() + self.draw.choice(FREEZES)
        client.send_signal(signal.SIGSTOP)
        try:
            while time.monotonic() < end and self.caller.running():
                self.hold(0.5)
        finally:
            client.send_signal(signal.SIGCONT)
            self.caller.write("mishap", label=self.job.label, role="client", begun=begun)
        self.hold(5)
        self.look(stop, "job.label", repr(self.job.label))

    def contest(self):
        """Pauses the fast task of a race, which futures, asyncio or the client judges."""
        job, self.source = self.job, workload
        if job.mode == "caught":
            condition = f"job.label == {job.label!r} and seconds < 1"
            self.call("catch", lambda: self.session.catch("runner", condition))
            refs = untidy.rivals(job, 2)
            self.await_answer("get", lambda: [untidy.winner("wait", refs)], 0.05)
        else:
            self.break_at("run", "seconds < 1")
            self.timeout = None
            self.launch(untidy.race, 0.05)
        marker = "runner" if job.mode == "caught" else "run"
        self.land("wait", self.session.wait, "runner", marker, "fast")
        self.hold(3)

    def overdue(self):
        """Pauses one task for as long as its sibling takes, which is too long for their caller."""
        self.source, self.timeout = workload, None
        self.break_at("run", "seconds < 1")
        self.launch(untidy.deadline, "missed")
        # After a fault the deadline can pass, and the job end, before there is a stop.
        with contextlib.suppress(Exception):
            self.land_once("wait", self.session.wait, "runner", "run", "fast")
            self.hold(untidy.TOO_SLOW + 1)
