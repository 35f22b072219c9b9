"""What labels add to a launch, and how long a search by label takes among many jobs."""

import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import hopstep

CALLS = 5000
ROUNDS = 9
RECORDED = 200_000
WAITING = 30_000


@hopstep.remote
def empty() -> None:
    pass


@hopstep.remote
def chatty(fails: bool) -> None:
    print("priced")
    if fails:
        raise LookupError


@hopstep.remote
class Desk:
    def serve(self) -> None:
        pass


def order(number: int) -> dict[str, str]:
    return {"order": f"O-{number}"}


def micros(launch: Callable[[int], Any]) -> float:
    """The launching thread's CPU time for one call."""
    began = time.thread_time()
    refs = [launch(number) for number in range(CALLS)]
    took = time.thread_time() - began
    hopstep.get(refs)
    return took / CALLS * 1e6


@hopstep.remote
def parent() -> float:
    return micros(lambda _: empty.remote())


def launches() -> None:
    desk: Any = Desk.remote()  # type: ignore[attr-defined]
    largest = dict.fromkeys("abcdefgh", "x" * 127)
    cases: dict[str, Callable[[], float]] = {
        "no options": lambda: micros(lambda _: empty.remote()),
        "another option": lambda: micros(lambda it: empty.options(name=f"O-{it}").remote()),
        "one label": lambda: micros(lambda it: empty.options(labels=order(it)).remote()),
        "eight, 1 KiB": lambda: micros(lambda _: empty.options(labels=largest).remote()),
        "a child": lambda: hopstep.get(parent.remote()),
        "a child that inherits": lambda: hopstep.get(parent.options(labels=order(1)).remote()),
        "a method": lambda: micros(lambda _: desk.serve.remote()),
        "a method, one label": lambda: micros(
            lambda it: desk.serve.options(labels=order(it)).remote()
        ),
    }
    rounds = [{name: case() for name, case in cases.items()} for _ in range(ROUNDS)]
    for name in cases:
        times = [it[name] for it in rounds]
        print(f"{name:24}{statistics.median(times):6.2f} µs ({min(times):.2f} to {max(times):.2f})")


def run(*words: str) -> str:
    command = [sys.executable, "-m", "hopstep", *words]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def time_listing(cluster: str, *words: str) -> None:
    times = []
    for _ in range(5):
        began = time.perf_counter()
        answer = json.loads(run(*words, "--json", "--cluster", cluster))
        times.append(time.perf_counter() - began)
    rows = len(answer["lines" if words[0] == "logs" else words[0]])
    print(f"{' '.join(words):44}{statistics.median(times) * 1e3:6.0f} ms, {rows} rows")


def listings(cluster: str) -> None:
    for first in range(0, RECORDED, CALLS):
        numbers = range(first, first + CALLS)
        refs = [chatty.options(labels=order(it), record=True).remote(it == 7) for it in numbers]
        hopstep.wait(refs, num_returns=CALLS)
    never = hopstep.remote(lambda: time.sleep(3600)).remote()
    taker = hopstep.remote(lambda value: value)
    _waiting = [taker.options(labels=order(it)).remote(never) for it in range(WAITING)]
    label = "--label=order=O-7"
    time_listing(cluster, "failures")
    for words in [("jobs",), ("jobs", "--finished")]:
        time_listing(cluster, *words)
        time_listing(cluster, *words, label)
    time_listing(cluster, "failures", label)
    time_listing(cluster, "logs", f"--label=order=O-{RECORDED - 7}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        run("up", "--nodes=2", "--workers=2", "--dir", folder)
        try:
            cluster = str(Path(folder, "cluster.json"))
            hopstep.init(cluster, log_to_driver=False)
            launches()
            listings(cluster)
        finally:
            hopstep.shutdown()
            run("down", "--dir", folder)
