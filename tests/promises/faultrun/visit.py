"""One session on one job: what every story needs. Each call is recorded."""

import contextlib
import dataclasses
import random
import threading
import time

import hopstep
from hopstep.debug import MachineLost, Session, StillWaiting
from hopstep.exceptions import GetTimeoutError
from support import line_of, location_of

from . import record, workload
from .workload import Job

LONGEST_GATE = 12
"""Seconds that a job waits for an attach, in case the word to go on never reaches its machine."""
LONGEST_WAIT = 40
"""Seconds to wait for a stop, which is more than two outages in a row."""


class Visit:
    source = workload
    """The module that has the markers."""

    def __init__(self, caller: record.Caller, draw: random.Random, job: Job) -> None:
        self.caller, self.draw, self.job = caller, draw, job
        self.saved = False
        self.timeout = workload.TASK_TIMEOUT
        self.waiter = None
        self.events_seen = 0
        self.noting, self.over = threading.Lock(), threading.Event()

    def prepare(self, story: str) -> dict:
        """Draws the rest of the job, and gives what the record should say of it."""
        raise NotImplementedError

    def choose_entry(self, may_be_saved: bool) -> None:
        """An attach needs the job's id, and a gate that keeps the job back until then."""
        attached = self.job.mode == "attached"
        self.saved = attached or (may_be_saved and self.draw.random() < 0.3)
        if attached:
            self.job = dataclasses.replace(self.job, gate_opens=time.time() + LONGEST_GATE)

    def call(self, op, action, show=lambda got: None, **sent):
        return self.caller.call(op, action, show, label=self.job.label, **sent)

    def play(self, story: str) -> None:
        drawn = self.prepare(story)
        # Whatever went wrong is in the record, where the verdict finds it.
        with contextlib.suppress(Exception):
            self.session = self.call(
                "open", Session, story=story, nodes=self.job.nodes, saved=self.saved, **drawn
            )
            threading.Thread(target=self.watch_events, daemon=True).start()
            try:
                getattr(self, story)()
            except MachineLost:
                # A detach would hide it if the failed command arrived after all.
                self.hold(5)
            finally:
                self.over.set()
                self.note_events()
                self.call("detach", lambda: self.session.__exit__(None, None, None))
        self.open_gate()
        if self.waiter:
            self.waiter.join()

    def open_gate(self):
        if self.job.gate_opens:
            self.opener = workload.open_gate.options(node=self.job.nodes[1]).remote(self.job)

    def break_at(self, marker, condition=None):
        place = location_of(self.source, marker)
        self.point = self.call(
            "break", lambda: self.session.break_at(place, condition), marker=marker
        )

    def options(self):
        return {"node": self.job.nodes[0], "timeout": self.timeout}

    def read(self, handle):
        if self.saved:
            return handle.result(timeout=workload.GET_TIMEOUT)
        return hopstep.get(handle, timeout=workload.GET_TIMEOUT)

    def launch(self, function=workload.route, answer=workload.ROUTE_ANSWER):
        job, session = self.job, self.session
        timed = function.options(**self.options())
        with session.marking() if job.mode == "marked" else contextlib.nullcontext():
            if self.saved:
                handle = self.call(
                    "submit", lambda: hopstep.submit(timed, job), lambda got: got.id, answer=answer
                )
            else:
                handle = timed.remote(job)
        self.handle = handle

        def read():
            while True:
                try:
                    return self.read(handle)
                except (GetTimeoutError, TimeoutError):
                    self.caller.write("timeout", label=job.label, role="client")

        self.await_answer("result" if self.saved else "get", read, answer)
        if job.mode == "attached":
            self.call("attach", lambda: session.attach(handle.id), by=job.gate_opens)
            self.open_gate()

    def await_answer(self, op, read, answer):
        sent = {"job": self.handle.id} if self.saved else {"ref": self.job.label}

        def wait():
            with contextlib.suppress(Exception):
                self.call(op, read, lambda got: got, answer=answer, **sent)

        self.waiter = threading.Thread(target=wait)
        self.waiter.start()

    def land_once(self, op, action, function, marker, role):
        """Runs a command that should end in that role's task, and at that place if one is given."""
        want = {"function": function, "line": marker and line_of(self.source, marker), "role": role}

        def show(stop):
            where = {"function": stop.function, "line": stop.line, "node": stop.node}
            return where | {"task": stop.task_id, "attempt": stop.attempt}

        return self.call(op, action, show, want=want)

    def land(self, op, action, function, marker, role):
        """The same, and waits on while the job runs."""
        give_up = time.monotonic() + LONGEST_WAIT
        while True:
            running = self.waiter.is_alive()
            try:
                stop = self.land_once(op, action, function, marker, role)
                break
            except StillWaiting:
                if not running or time.monotonic() > give_up:
                    self.caller.write("missed", label=self.job.label, running=running)
                    raise
                op, action = "wait", self.session.wait
        if function:
            self.look(stop, "job.label", repr(self.job.label))
        return stop

    def look(self, stop, expression, shows):
        self.call("eval", lambda: stop.eval(expression), str, expression=expression, shows=shows)

    def hold(self, seconds):
        time.sleep(seconds)

    def dwell(self):
        """Now and then, outlasts every timeout of the job."""
        self.hold(self.draw.choice((0, 0, 3, 6)))

    def watch_events(self):
        """An event has no time of its own, so it must be seen even while a command blocks."""
        while not self.over.wait(0.05):
            self.note_events()

    def note_events(self):
        with self.noting:
            for event in self.session.events()[self.events_seen :]:
                self.events_seen += 1
                seen = {"event": event.kind, "node": event.node, "task": event.task_id}
                self.caller.write("event", label=self.job.label, detail=event.detail, **seen)
