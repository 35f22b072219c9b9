"""The demo's second story: from an order's number to its fix, with no customer waiting."""

import contextlib
import json
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import hopstep
from hopstep.debug import Session, Stop

from .bench.entries import PATIENCE_S
from .desk.front import Front, right_price
from .errors import RunError
from .local import run_hopstep
from .story import READING_TIME_S, cast, print_value, type_command

COMPLAINT = "O-40123", 320, "ferry"
NEXT_CUSTOMER = "O-40160", 85, "ferry"
BOOKINGS = [
    (f"O-{40_124 + at}", 140 + 35 * at, "ferry" if at % 4 == 1 else "road") for at in range(12)
]
BUG = "round(base * rate)"
FIX = 'round(base * (rate / 100 if unit == "percent" else rate))'


def _check(holds: object, problem: str) -> None:
    if not holds:
        raise RunError(problem)


def _euros(cents: int) -> str:
    return f"EUR {cents / 100:,.2f}"


def _step(command: str, move: Callable[[], Stop], function: str, node: str) -> Stop:
    type_command(command)
    started = time.monotonic()
    stop = move()
    took_ms = (time.monotonic() - started) * 1000
    kind = "in a copy" if stop.copy_of else "from its record"
    print(f"In {stop.function} on {stop.node}, {kind} ({took_ms:.0f} ms)")
    text = stop.source().splitlines()[stop.line - 1].strip()
    print(f"  {Path(stop.file).name}:{stop.line}  {text}")
    if stop.reason == "back":
        print(f"  Returning: {stop.retval}")
    _check((stop.function, stop.node) == (function, node), f"`{command}` landed at {stop}")
    return stop


class Story:
    """Each part raises `RunError` unless what it shows is true."""

    def __init__(self, cluster: str, nodes: list[str], front: Front, fix: Path) -> None:
        self._cluster, self._nodes, self._front, self._fix = cluster, nodes, front, fix

    def _run(self, *words: object) -> str:
        return run_hopstep(*words, "--cluster", self._cluster)

    def _show(self, *words: object) -> str:
        time.sleep(READING_TIME_S)
        typed = (word.name if isinstance(word, Path) else str(word) for word in words)
        print(f"\n$ hopstep {' '.join(typed)}", flush=True)
        print(output := self._run(*words), end="", flush=True)
        return output

    def _list_jobs(self, *words: str) -> list[dict[str, str]]:
        words = ("jobs", *words, "--label", f"shift={self._front.shift}")
        self._show(*words)
        return list(json.loads(self._run(*words, "--json"))["jobs"])

    def find_the_order(self) -> tuple[str, int]:
        """Gives its job, and the price that was quoted."""
        order, km, mode = COMPLAINT
        cents = self._front.quote(*COMPLAINT)
        for job in [self._front.book(*each) for each in BOOKINGS]:
            with contextlib.suppress(ValueError):
                job.result(PATIENCE_S)
        print(f'\nA customer calls: "Order {order} was priced wrong."')
        print(f"It is {km} km by {mode}, and they were quoted {_euros(cents)}.")
        rows = self._list_jobs("--finished", "--label", f"order={order}")
        _check([row["result"] for row in rows] == [str(cents)], f"the label led to {rows}")
        self._show("tasks", rows[0]["job_id"], "--all")
        return rows[0]["job_id"], cents

    def go_back_to_the_line(self, session: Session, job: str) -> Stop:
        """Gives a stop in the job's top-level task."""
        first, second, third = self._nodes
        print("\nThat job has ended, but it was recorded.")
        top = _step(f"open {job}", lambda: session.open(job, PATIENCE_S), "quote_order", first)
        end = top.line + 3
        last = _step(f"until {end}", lambda: top.until(end, PATIENCE_S), "quote_order", first)
        total = _step("back total", lambda: last.back("total", PATIENCE_S), "add_up", second)
        print_value(total, "base, fuel")
        fuel = _step("back fuel", lambda: total.back("fuel", PATIENCE_S), "fuel_surcharge", third)
        print_value(fuel, "mode, rate, unit")
        for stop in last, total, fuel:
            _check(stop.differs is None, f"a run differs from its record: {stop.differs}")
        _check(fuel.value("rate, unit") == (15, "percent"), "`back` did not find the wrong rate")
        return last

    def copy_a_live_call(self, session: Session) -> None:
        first, _, third = self._nodes
        print("\nThe rate is in percent, and is used as a share. Is that still happening?")
        condition = 'order["mode"] == "ferry"'
        type_command(f"catch quote_order copy if {condition}")
        session.catch("quote_order", condition, copy=True)
        cents = self._front.quote(*NEXT_CUSTOMER)
        top = _step("continue", lambda: session.wait(PATIENCE_S), "quote_order", first)
        _check(top.copy_of and top.labels["order"] == NEXT_CUSTOMER[0], f"it caught {top}")
        print(f"The customer of {top.labels['order']} has their answer already: {_euros(cents)}.")
        launch = _step("next", lambda: top.next(PATIENCE_S), "quote_order", first)
        fuel = _step("into", lambda: launch.into(timeout=PATIENCE_S), "fuel_surcharge", third)
        print_value(fuel, "base, FUEL[mode]")
        type_command("continue")
        fuel.resume()
        print(ended := _end_of_run(session, 1))
        _check(f"returned {cents}" in ended, f"the copy did not return {cents}")

    def try_the_fix(self, session: Session, record: Stop, quoted: int) -> None:
        source = self._front.file.read_text(encoding="utf-8")
        (self._fix / "desk.py").write_text(source.replace(BUG, FIX), encoding="utf-8")
        print(f"\nThe engineer edits fix/desk.py:\n  - return {BUG}\n  + return {FIX}")
        type_command(f"switch {record.task_id}")
        top = _step("rerun fix", lambda: record.rerun(self._fix), "quote_order", self._nodes[0])
        type_command("continue")
        top.resume()
        print(ended := _end_of_run(session, 2))
        right = right_price(*COMPLAINT[1:])
        _check(f"returned {right};" in ended and ended.endswith(str(quoted)), "the fix is wrong")
        print(f"The price list says {_euros(right)} too.")

    def run_the_bookings_again(self) -> None:
        print("\nThe same bug has put some bookings over their customers' credit limit.")
        rows = self._list_jobs("--saved", "--state", "failed")
        keys = {self._front.key(order) for order, _, mode in BOOKINGS if mode == "ferry"}
        _check({row["key"] for row in rows} == keys, f"the failed bookings are listed as {rows}")
        new = self._show("retry", *(row["job_id"] for row in rows), "--code", self._fix).split()
        jobs = [hopstep.job(key=self._front.key(order)) for order, _, _ in BOOKINGS]
        _check(len(new) == len(keys) and set(new) < {it.id for it in jobs}, "a key was not moved")
        for job, (order, km, mode) in zip(jobs, BOOKINGS, strict=True):
            _check(job.result(PATIENCE_S) == right_price(km, mode), f"{order} has a wrong price")
        print(f"All {len(jobs)} bookings now have the right price, under the keys that they had.")


def _end_of_run(session: Session, count: int) -> str:
    """Waits until so many copies have ended, and gives what is said of the last."""
    deadline = time.monotonic() + PATIENCE_S
    while True:
        ends = [it.detail for it in session.events() if it.kind == "run_ended"]
        if len(ends) >= count:
            return ends[count - 1]
        _check(time.monotonic() < deadline, "a copy did not end")
        time.sleep(0.02)


def play(cluster: str, nodes: list[str]) -> list[str]:
    """Tells the story, and returns what went wrong with the other customers' quotes meanwhile."""
    nodes = list(cast(nodes).values())
    with tempfile.TemporaryDirectory(prefix="desk-") as folder:
        checkout, fix = Path(folder, "deployed"), Path(folder, "fix")
        checkout.mkdir()
        fix.mkdir()
        with Front(checkout, nodes) as front:
            story = Story(cluster, nodes, front, fix)
            job, quoted = story.find_the_order()
            with Session() as session:
                record = story.go_back_to_the_line(session, job)
                story.copy_a_live_call(session)
                story.try_the_fix(session, record, quoted)
            story.run_the_bookings_again()
    print(
        "\nEvery stop was in a record or a copy, so no production task was paused."
        f" The desk quoted {front.right_quotes:,} other orders meanwhile."
    )
    return front.problems
