"""An engineer for sessions.py, with a checkout. Each line of its input is an order."""

import contextlib
import json
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import hopstep
from hopstep.debug import Session
from hopstep.kestrel.bench import probes
from hopstep.kestrel.bench.engineers import Engineer
from hopstep.kestrel.bench.neighbours import check_out
from hopstep.kestrel.bench.plan import Plan, Window, sleep_until
from hopstep.kestrel.bench.tally import Tally


class Sliced(Engineer):
    """A slice leaves no stop of its own, so that the next has none that it did not ask for."""

    session: Session
    _rate = 1.0

    def _think(self) -> None:
        self._due += self._pace.expovariate(self._rate)
        self._tally.counts["commands"] += self._due in self._window
        sleep_until(min(self._due, self._window.closes))

    def round(self, is_debugged: bool) -> None:
        if not is_debugged:
            return self._undebugged_round()
        probe = self._probe()
        self._round(self.session, probe)
        probe.finish(self._tally)

    def stay_paused(self, stack: contextlib.ExitStack) -> None:
        probe = self._probe()
        point = self.session.break_at(f"{self._tasks.__file__}:{probes.AT_TOLLS.line}")
        with self.session.marking():
            probe.launch()
        stack.callback(probe.finish, self._tally)
        stack.callback(probes.wait_for_landing(self.session).resume)
        point.remove()

    def _start_session(self, piece: dict[str, Any]) -> None:
        """Those that the seed picks begin one after another, and step as fast as they can."""
        rank = (self._plan.seed + piece["seed"]) % piece["engineers"]
        if rank < piece["starters"]:
            length = piece["closes"] - piece["starts"]
            sleep_until(piece["starts"] + length * rank / piece["starters"])
            other = Sliced(self._plan, piece["seed"], Window(0, 0), self._tasks)
            with Session() as other.session:
                other.round(True)
            other.report()

    def _stop_and_resume(self, piece: dict[str, Any]) -> None:
        """All stop as the slice opens, and resume halfway through it."""
        other = Sliced(self._plan, piece["seed"], Window(0, 0), self._tasks)
        other.session = self.session
        sleep_until(piece["opens"])
        with contextlib.ExitStack() as stack:
            other.stay_paused(stack)
            sleep_until((piece["opens"] + piece["closes"]) / 2)
        other.report()

    def play(self, piece: dict[str, Any]) -> None:
        self._window, self._due = Window(piece["opens"], piece["closes"]), piece["starts"]
        self._rate = piece["pace"]
        self._pace.seed(f"{piece['seed']} {self._plan.seed}")
        asides = {"starts": self._start_session, "burst": self._stop_and_resume}
        with contextlib.ExitStack() as stack:
            if aside := asides.get(piece["series"]):
                thread = stack.enter_context(ThreadPoolExecutor(1))
                stack.callback(thread.submit(aside, piece).result)
            while time.monotonic() < self._window.closes:
                self.round(piece["series"] == "with")

    def report(self) -> dict[str, Any]:
        tally, self._tally = self._tally, Tally()
        if tally.problems:
            sys.exit(f"an engineer's job went wrong: {tally.problems}")
        return {"tally": tally.to_json()}


def main() -> None:
    setup = json.loads(sys.argv[1])
    hopstep.init(setup["cluster"], node=setup["node"])
    plan = Plan(setup["index"], "short", "remote", None, 0, 0, 0, 1, True, 0, (), 1, 1)
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        engineer = Sliced(plan, 0, Window(0, 0), check_out(Path(folder), setup["index"]))
        pause = contextlib.ExitStack()
        print("{}", flush=True)
        for order in map(json.loads, sys.stdin):
            if "series" in order:
                engineer.play(order)
            elif "pauses" in order:
                engineer.stay_paused(pause) if order["pauses"] else pause.close()
            else:
                if order["begins"] == "session":
                    engineer.session = stack.enter_context(Session())
                engineer.round(order["begins"] == "session")
            print(json.dumps(engineer.report()), flush=True)


if __name__ == "__main__":
    main()
