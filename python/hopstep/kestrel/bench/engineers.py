"""The engineers: each repeats breakpoint, `into`, `follow` on a job that does no work."""

import contextlib
import random
import time
from collections.abc import Callable, Iterator
from types import ModuleType
from typing import TYPE_CHECKING

import hopstep

from ..freight.orders import OrderBook, docket
from . import probes
from .plan import Plan, Window, sleep_until
from .probes import Probe, Spot
from .tally import Tally

if TYPE_CHECKING:
    from hopstep.debug import Session, Stop

COMMANDS_PER_ROUND = 4
NODES_PER_COLD_ROUND = 3
MISS_S = 5.0
"""A command that fails is timed as at least this, the time that a step may take."""


class TimeIsUp(Exception):
    """The next command would fall after the measured time."""


class Engineer:
    def __init__(self, plan: Plan, index: int, window: Window, tasks: ModuleType) -> None:
        self._plan, self._window, self._tasks = plan, window, tasks
        self._nodes = hopstep.nodes() if plan.cold_steps else []
        self._places = random.Random(f"places {plan.seed} {index}")
        self._pace = random.Random(f"pace {plan.seed} {index}")
        self._choices = random.Random(f"choices {plan.seed} {index}")
        self._book = OrderBook(f"engineer {plan.seed} {index}", median_steps=0)
        self._due = window.opens
        self._doing = "connect"
        self._took = 0.0
        self._visited: set[str] = set()
        self._tally = Tally()

    def work(self) -> Tally:
        with contextlib.suppress(TimeIsUp):
            while True:
                if self._plan.debugged:
                    self._session()
                else:
                    self._undebugged_round()
        return self._tally

    def _probe(self) -> Probe:
        order = self._book.order(legs=1, quotes=3)
        papers = docket(self._choices.randrange(1, 10**9), traced=True, options=self._pins())
        return Probe(order, papers, self._plan.harms_nodes, self._tasks)

    def _unseen(self) -> list[str]:
        return [node for node in self._nodes if node not in self._visited]

    def _pins(self) -> dict[str, dict[str, object]]:
        """For cold steps: the child and the reader run on nodes that are new to the session."""
        if not self._plan.cold_steps:
            return {}
        start = self._places.choice(self._nodes)
        child, reader = self._places.sample([node for node in self._unseen() if node != start], 2)
        nodes = {"price_leg": start, "quote": child, "look_up_tolls": child, "pick_carrier": reader}
        return {function: {"node": node} for function, node in nodes.items()}

    def _think(self) -> None:
        self._due += self._pace.expovariate(self._plan.pace)
        if self._due >= self._window.closes:
            raise TimeIsUp
        sleep_until(self._due)

    def _undebugged_round(self) -> None:
        """The same job at the same moment as in a debugged round."""
        self._think()
        probe = self._probe()
        probe.launch()
        probe.finish(self._tally)
        for _ in range(COMMANDS_PER_ROUND - 1):
            self._think()

    def _session(self) -> None:
        """Plays until a command fails, or time or new nodes run out. Detaching frees the job."""
        from hopstep.debug import MachineLost, Session, TaskFinished

        probe = None
        self._visited.clear()
        try:
            with Session() as session:
                while not self._plan.cold_steps or len(self._unseen()) >= NODES_PER_COLD_ROUND:
                    probe = self._probe()
                    self._round(session, probe)
                    probe.finish(self._tally)
                probe = None
        except TimeIsUp:
            raise
        except Exception as error:
            # During an outage these two are the right answers, though still misses.
            if not (self._plan.harms_nodes and isinstance(error, MachineLost | TaskFinished)):
                self._tally.problem("failed_commands", f"{self._doing}: {error!r}")
            self._think()
        finally:
            if probe is not None and probe.ref is not None:
                probe.finish(self._tally)

    def _round(self, session: "Session", probe: Probe) -> None:
        """Half of the rounds follow a result into an argument, and half to a `get`."""
        target: int | str
        if self._choices.random() < 0.5:
            target = self._choices.randrange(3)
            start, child = probes.AT_QUOTES, probes.in_quote(probe.order, target)
            reader = probes.QUOTES_READER
        else:
            target = "look_up_tolls"
            start, child, reader = probes.AT_TOLLS, probes.IN_TOLLS, probes.TOLLS_READER

        with self._command("breakpoint"):
            point = session.break_at(f"{self._tasks.__file__}:{start.line}")
            with session.marking():
                probe.launch()
            stop = probe.landed(probes.wait_for_landing(session), start)
        self._visited.add(stop.node)
        point.remove()
        stop = self._step("into", session, probe, lambda at: at.into(target), stop, child)
        stop = self._step("follow", session, probe, lambda at: at.follow(), stop, reader)
        if self._choices.random() < 0.5:
            below = reader._replace(line=reader.line + 1)
            stop = self._step("next", session, probe, lambda at: at.next(), stop, below)
        else:
            self._evaluate(stop, probe)
        stop.resume()

    def _step(
        self,
        name: str,
        session: "Session",
        probe: Probe,
        move: Callable[["Stop"], "Stop"],
        start: "Stop",
        spot: Spot,
    ) -> "Stop":
        from hopstep.debug import StillWaiting

        with self._command(name):
            try:
                stop = move(start)
            except StillWaiting:
                stop = probes.wait_for_landing(session)
            probe.landed(stop, spot)
        self._tally.counts[f"{name}_hops"] += stop.node != start.node
        if name != "next":
            visit = "later_steps" if stop.node in self._visited else "first_steps"
            self._tally.times[visit].add(self._took)
            self._visited.add(stop.node)
        return stop

    def _evaluate(self, stop: "Stop", probe: Probe) -> None:
        with self._command("eval"):
            shown = stop.eval("leg['km'] * 2")
        if shown != repr(probe.order["legs"][0]["km"] * 2):
            self._tally.problem("wrong_landings", f"an expression gave {shown!r}")

    @contextlib.contextmanager
    def _command(self, name: str) -> Iterator[None]:
        self._think()
        self._doing = name
        started = time.monotonic()
        try:
            yield
        except Exception:
            self._tally.times[name].add(max(MISS_S, time.monotonic() - started))
            self._tally.counts[f"{name}_misses"] += 1
            raise
        self._took = time.monotonic() - started
        self._tally.times[name].add(self._took)
