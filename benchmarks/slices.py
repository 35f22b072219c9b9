"""Short slices of the same seeded load, played in a shuffled order on warm clusters.

So drift meets every series alike. See journal/1074-measuring-three-percent.md.
"""

import contextlib
import json
import math
import random
import subprocess
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, NamedTuple

GAP_S = 0.4
"""By then the last slice's nodes have given up their home cores, which the next may need."""
RAMP_S = 0.3
"""Unmeasured. A node takes 0.1 s to begin batching."""
SLICE_S = 0.5

Player = subprocess.Popen[str]
"""A process that answers each line of its input, a slice, with a line of JSON."""


class Size(NamedTuple):
    median_steps: int | None
    """Of Kestrel's simulation, at about 6,000 a millisecond. None is a tree of empty tasks."""
    jobs_per_core: int


SIZES = {"empty": Size(None, 16), "short": Size(600, 4), "typical": Size(6000, 2)}


class Played(NamedTuple):
    tasks_per_s: float
    times_ms: list[float]
    """Of each job."""
    answers: list[Any]


def hire(stack: contextlib.ExitStack, python: object, script: str, **setup: object) -> Player:
    """Its first answer says that it is ready."""
    command = [str(python), str(Path(__file__).with_name(script)), json.dumps(setup)]
    pipe = subprocess.PIPE
    return stack.enter_context(subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True))


def answers(players: Iterable[Player]) -> list[Any]:
    lines = [each.stdout.readline() for each in players if each.stdout]
    if not all(lines):
        raise SystemExit("A generator or an engineer has failed.")
    return list(map(json.loads, lines))


def ask(players: list[Player], **order: object) -> list[Any]:
    for each in players:
        print(json.dumps(order), file=each.stdin, flush=True)
    return answers(players)


def play(
    players: list[Player], seconds: float = SLICE_S, gap_s: float = GAP_S, **load: object
) -> Played:
    starts = time.monotonic() + gap_s
    opens = starts + RAMP_S
    parts = ask(players, starts=starts, opens=opens, closes=opens + seconds, **load)
    times = [ms for part in parts for ms in part.get("times_ms", ())]
    return Played(sum(part.get("tasks", 0) for part in parts) / seconds, times, parts)


def in_turn(
    series: Iterable[str], turns: int, rng: random.Random, play: Callable[[str, int], Played]
) -> dict[str, list[Played]]:
    """In each turn, every series plays one seed."""
    slices: dict[str, list[Played]] = {name: [] for name in series}
    for _ in range(turns):
        seed = rng.getrandbits(32)
        for name in rng.sample(list(slices), len(slices)):
            slices[name].append(play(name, seed))
    return slices


def quantile(slices: list[Played], share: float) -> float:
    times = sorted(ms for each in slices for ms in each.times_ms)
    return times[math.ceil(share * len(times)) - 1]
