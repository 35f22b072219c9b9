"""Sizes, clocks and gauges for the cases of wide.py."""

import contextlib
import json
import os
import random
import subprocess
import sys
import time
from collections.abc import Iterator

import psutil

now = time.perf_counter
scale = 1.0


def scaled(count: int) -> int:
    return max(2, round(count * scale))


def report(measure: str, figure: float) -> None:
    print(json.dumps([measure, figure]), file=sys.__stdout__, flush=True)


@contextlib.contextmanager
def timed(measure: str, each: int | None = None) -> Iterator[None]:
    began = now()
    yield
    seconds = now() - began
    if each:
        report(f"{measure}, µs each", seconds / each * 1e6)
    else:
        report(f"{measure}, ms", seconds * 1e3)


def numbers(count: int) -> list[int]:
    return [random.getrandbits(30) for _ in range(count)]


def pss_mib(*pids: int) -> float:
    total = 0
    for root in map(psutil.Process, pids):
        for process in root, *root.children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                total += process.memory_full_info().pss
    return total / 2**20


def whole_pss_mib() -> float:
    """Of this client and of every node, with its workers."""
    status = subprocess.check_output([sys.executable, "-m", "hopstep", "status", "--json"])
    return pss_mib(os.getpid(), *(node["pid"] for node in json.loads(status)["nodes"]))
