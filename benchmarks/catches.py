"""What catches by result and by line add to a task that does not match, and what snapshots take."""

import contextlib
import itertools
import statistics
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import hopstep
from hopstep.debug import Session

TURNS = 2000
TASKS = 100
ROUNDS = 5


def surcharge(amount: Any) -> Any:
    return amount


def other(amount: int) -> int:
    return amount


LINE = f"catches.py:{surcharge.__code__.co_firstlineno + 1}"


def arithmetic() -> None:
    total = 0
    for number in range(TURNS):
        total += number * number % 7


def other_calls() -> None:
    for number in range(TURNS):
        other(number)


def passes_of_the_line() -> None:
    for number in range(TURNS):
        surcharge(number)


@hopstep.remote
def timed(work: Callable[[], None]) -> float:
    began = time.thread_time()
    work()
    return (time.thread_time() - began) / TURNS


@hopstep.remote
def stamp() -> float:
    return time.thread_time()


@dataclass
class Order:
    km: int


class Lane:
    def __repr__(self) -> str:
        return "<its own repr>"


@hopstep.remote
def delayed(value: Any, megabytes: int) -> float:
    ballast = b"x" * (megabytes << 20)
    began = time.perf_counter()
    surcharge(value)
    took = time.perf_counter() - began
    del ballast
    return took


def by_result(session: Session) -> None:
    for function in ("timed", "stamp"):
        session.catch(function, "__return__ < 0", returns=True)


CASES: dict[str, Callable[[Session], object]] = {
    "no catch": lambda session: None,
    "by result": by_result,
    "by line": lambda session: session.catch(LINE, "amount < 0"),
    "by line, not sampled": lambda session: session.catch(LINE, "amount < 0", sample=1e-9),
    "a breakpoint, marked": lambda session: session.break_at(LINE, "amount < 0"),
}


def costs(case: str) -> list[float]:
    """CPU time for each turn of three loops, and for an empty task."""
    with Session() as session, session.marking() if "marked" in case else contextlib.nullcontext():
        CASES[case](session)
        loops = (arithmetic, other_calls, passes_of_the_line)
        runs = [hopstep.get([timed.remote(work) for _ in range(TASKS)]) for work in loops]
        stamps = sorted(hopstep.get([stamp.remote() for _ in range(10 * TASKS)]))
        runs.append([later - earlier for earlier, later in itertools.pairwise(stamps)])
        return [statistics.median(run) for run in runs]


def delays(value: Any, megabytes: int) -> list[float]:
    with Session() as session:
        session.catch(LINE, pause=False, count=20)
        took = []
        for count in range(20):
            took.append(hopstep.get(delayed.remote(value, megabytes)))
            while len(session.snapshots()) <= count:
                time.sleep(0.01)
        assert all(it.locals() == {"amount": repr(value)} for it in session.snapshots())
        return took


def main() -> None:
    hopstep.init(num_cpus=1)
    print(
        "| ns | arithmetic | a call | a pass of the line | an empty task |\n|---|---|---|---|---|"
    )
    rounds = [{case: costs(case) for case in CASES} for _ in range(ROUNDS)]
    for case in CASES:
        columns = zip(*(it[case] for it in rounds), strict=True)
        print(f"| {case} |", *(f"{statistics.median(it) * 1e9:.0f} |" for it in columns))
    print("\n| a snapshot's delay, ms | median | worst |\n|---|---|---|")
    for value, megabytes in [(Order(12), 0), (Lane(), 0), (Lane(), 500)]:
        took = [1e3 * it for it in delays(value, megabytes)]
        print(f"| {value}, {megabytes} MiB | {statistics.median(took):.2f} | {max(took):.2f} |")


if __name__ == "__main__":
    main()
