"""Reads from the two builds what the debugger has done to the functions on a task's path.

Code that never runs still costs if it is inlined there, as its locals spread the others over more
cache lines. A count of instructions does not show that.
"""

import json
import re
import subprocess
from bisect import bisect_right
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import builds
from callgrind import Profile
from costs import table

SYMBOLIZER = "llvm-symbolizer"
DEBUGGERS = re.compile(r"crates/(agent|tracer|session|python/src/session|\w+/src/debug)/")
MAY_BE_INLINED = re.compile(
    r"(agent/src/(hooks/gate|census|state)|tracer/src/(flags|guard)|python/src/debug/gate)\.rs$"
)
"""The files with the tests by which unmarked work passes the debugger."""
DERIVED = "agent/src/lib.rs"
"""It makes a new agent, and orders its alarms."""
MAX_INLINED = 64
"""Of any other file, in bytes. That is enough to read a field."""
MAX_GROWTH = 1024
"""Of one frame, in bytes. It has records and messages, each with a field of the debugger's."""
MAIN_FRAME = 12 << 10
"""A frame of this size is a thread's main function, which makes the runtime and its agent."""


class Function(NamedTuple):
    start: int
    end: int
    frame: int
    """The most stack that it takes, in bytes."""


def library(build: str) -> Path:
    [path] = (builds.FOLDER / build).glob("lib/*/site-packages/hopstep/_core*.so")
    return path


def functions_in(path: Path) -> list[Function]:
    """From the unwinder's tables, by address."""
    text = subprocess.check_output(["readelf", "--debug-dump=frames-interp", path], text=True)
    entries = re.findall(r" FDE cie=\w+ pc=(\w+)\.\.(\w+)\n((?:.+\n)*)", text)
    return sorted(
        Function(
            int(start, 16), int(end, 16), max(map(int, re.findall(r"sp\+(\d+)", rows)), default=8)
        )
        for start, end, rows in entries
    )


def on_a_tasks_path(build: str, profiles: dict[str, Profile]) -> dict[Function, str]:
    path = library(build)
    functions = functions_in(path)
    starts = [it.start for it in functions]
    return {
        functions[bisect_right(starts, address) - 1]: it.function
        for profile in profiles.values()
        for (file, address), it in profile.items()
        if file == path.name and it.runs >= 1
    }


def inlined(path: Path, functions: dict[Function, str]) -> dict[tuple[str, str], int]:
    """The debugger's bytes of code in each of these, by the outermost of its files."""
    step = 4
    owners = {at: name for it, name in functions.items() for at in range(it.start, it.end, step)}
    command = [SYMBOLIZER, "--inlines", "--output-style=JSON", "--functions=none", f"--obj={path}"]
    lines = subprocess.check_output(command, input="\n".join(map(hex, owners)), text=True)
    if "crates/runtime/" not in lines:
        raise SystemExit(f"{path} has no line tables.")
    sizes = defaultdict[tuple[str, str], int](int)
    for name, line in zip(owners.values(), lines.splitlines(), strict=True):
        files = [it["FileName"] for it in reversed(json.loads(line)["Symbol"])]
        found = [it for it in files if DEBUGGERS.search(it) and not MAY_BE_INLINED.search(it)]
        if found and not DEBUGGERS.search(files[0]) and not found[0].endswith(DERIVED):
            sizes[name, found[0].rpartition("crates/")[2]] += step
    return sizes


def compare(profiles: dict[str, dict[str, Profile]]) -> tuple[str, list[str]]:
    """Gives a table of the frames that have grown most, and what is wrong."""
    hot = {build: on_a_tasks_path(build, each) for build, each in profiles.items()}
    # A generic function has several copies of one name.
    plain, full = (
        {name: it.frame for it, name in sorted(hot[build].items(), key=lambda it: it[0].frame)}
        for build in ("plain", "debugger")
    )
    names = [name for name in plain.keys() & full.keys() if plain[name] < MAIN_FRAME]
    grown = sorted(names, key=lambda name: (plain[name] - full[name], name))
    problems = [
        f"the frame of {name} grows from {plain[name]} bytes to {full[name]}"
        for name in grown
        if full[name] > plain[name] + MAX_GROWTH
    ]
    problems += [
        f"about {size} bytes of {file} are inlined into {name}"
        for (name, file), size in inlined(library("debugger"), hot["debugger"]).items()
        if size > MAX_INLINED and not name.endswith("::out_of_line")
    ]
    rows: list[list[object]] = [[name, plain[name], full[name]] for name in grown[:5]]
    rows.append(["all that both have", *(sum(it[name] for name in names) for it in (plain, full))])
    return table(["frame, in bytes", "plain", "debugger"], *rows), problems
