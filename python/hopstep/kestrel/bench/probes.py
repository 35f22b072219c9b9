"""An engineer's own job, and the check of its stops against what its tasks report."""

from dataclasses import dataclass, field
from types import ModuleType
from typing import TYPE_CHECKING, Any, NamedTuple

import hopstep

from ..freight import landmarks, pricing
from ..freight.answers import answer
from ..freight.model import Docket, Order, Price
from .entries import PATIENCE_S
from .tally import Tally

if TYPE_CHECKING:
    from hopstep.debug import Session, Stop


class Spot(NamedTuple):
    """Where a stop should be: the task's key in the price's sightings, and a variable it has."""

    role: str
    line: int
    variable: str

    @property
    def function(self) -> str:
        return self.role.partition(" ")[0]


AT_TOLLS = Spot("price_leg", landmarks.LAUNCH_TOLLS, "onward")
IN_TOLLS = Spot("look_up_tolls", landmarks.IN_TOLLS, "leg")
TOLLS_READER = Spot("price_leg", landmarks.READ_TOLLS, "pending_offer")
AT_QUOTES = Spot("price_leg", landmarks.LAUNCH_QUOTES, "pending_tolls")
QUOTES_READER = Spot("pick_carrier", landmarks.READ_QUOTES, "quotes")


def in_quote(order: Order, index: int) -> Spot:
    carrier = order["legs"][0]["carriers"][index]
    return Spot(f"quote by {carrier['name']}", landmarks.IN_QUOTE, "carrier")


@dataclass
class Probe:
    """A traced job of one leg."""

    order: Order
    docket: Docket
    may_rerun: bool = False
    """Whether nodes are being lost, so that a task may run again after its stop."""
    tasks: ModuleType = pricing
    """The engineer's version of `pricing`."""
    ref: Any = None
    landings: list[tuple[Spot, "Stop", dict[str, str]]] = field(default_factory=list)

    def launch(self) -> None:
        self.ref = self.tasks.launch(self.tasks.price_route, self.docket, self.order)

    def landed(self, stop: "Stop", spot: Spot) -> "Stop":
        """Shows the stop's locals, and keeps it for `check`."""
        self.landings.append((spot, stop, stop.locals()))
        return stop

    def finish(self, tally: Tally) -> None:
        try:
            self.check(hopstep.get(self.ref, timeout=PATIENCE_S), tally)
        except Exception as error:
            tally.problem("failed_jobs", f"an engineer's job: {error!r}")

    def check(self, price: Price, tally: Tally) -> None:
        if answer(self.order).matches(price, self.docket["number"]):
            tally.counts["right_answers"] += 1
        else:
            tally.problem("wrong_answers", f"an engineer's job: {price['cents']} cents")
        attempts = [attempt for *_, attempt in price["sightings"].values()]
        rerun = self.may_rerun and max(attempts) > 1
        for spot, stop, variables in self.landings:
            wanted = (*price["sightings"][spot.role], spot.function, spot.line, True)
            who = (stop.task_id, stop.job_id, stop.node, stop.attempt)
            seen = (*who, stop.function, stop.line, spot.variable in variables)
            if seen == wanted:
                tally.counts["right_landings"] += 1
            elif rerun and seen[4:] == wanted[4:]:
                tally.counts["unchecked_landings"] += 1
            else:
                tally.problem("wrong_landings", f"stopped at {seen}, not {wanted}")


def wait_for_landing(session: "Session") -> "Stop":
    return session.wait(timeout=PATIENCE_S)
