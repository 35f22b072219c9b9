"""Runs a script with tasks, or with plain calls in their place, and compares the two."""

import re
from pathlib import Path
from typing import NamedTuple

import pytest

from known_issues.open_bugs import KnownBug, known
from support import run_script

HEAD = """
import os, sys
sys.dont_write_bytecode = True
{before}
import hopstep

def call(function, *args):
    if "plain" in sys.argv:
        return function(*args)
    return hopstep.get(hopstep.remote(function).options(node="n0").remote(*args))
"""
# `secrets` gives each `secret()` that is anywhere in its process's private memory.
SECRETS = """
import contextlib, os, re
def secret(): return "made up " + os.urandom(8).hex()
def secrets():
    found = set()
    with open("/proc/self/maps") as maps, open("/proc/self/mem", "rb", buffering=0) as memory:
        for span in [line.split()[0] for line in maps if " rw-p " in line]:
            start, end = (int(it, 16) for it in span.split("-"))
            for at in range(start, end, 1 << 20):
                with contextlib.suppress(OSError):
                    part = os.pread(memory.fileno(), min(end - at, (1 << 20) + 32), at)
                    found.update(re.findall(b"made up [0-9a-f]{16}", part))
    return [it.decode() for it in found]
"""
# An open bug: the program differs from plain calls, with no error.
DIFFERS = "differs"


class Refused(NamedTuple):
    """A `StateError` with these words. After the remedy, the program does what plain calls do."""

    words: str
    remedy: str = ""
    # What it prints first, if that is not the start of what plain calls print.
    printed: str | None = None


def needs(verb, *names):
    calls = [f'hopstep.{verb}("{it}")' for it in names]
    return Refused(calls[0], "; ".join(calls))


def after_import(script, statement):
    return re.sub(r"(?m)^import hopstep.*", lambda it: f"{it[0]}; {statement}", script, count=1)


def judge(run, outcome=None):
    """`run` takes a statement and arguments, and gives the process and what it has written."""

    def ending(statement, *args):
        done, written = run(statement, *args)
        errors = re.findall(r"(?m)^\S*(?:Error|Exit): .*", done.stderr) or [done.stderr]
        return done.stdout, written, done.returncode and errors[-1]

    plain, got = ending("", "plain"), ending("")
    assert plain[2] == 0 and (plain[0] or plain[1]), plain
    match outcome:
        case None:
            assert got == plain, (got, plain)
        case Refused(words, remedy, printed):
            assert "StateError: " in str(got[2]) and words in got[2], got
            assert got[0] == (printed or plain[0][: len(got[0])])
            assert not remedy or ending(remedy) == plain
        case _:
            if got != plain and "StateError: " not in str(got[2]):
                assert got == ending('hopstep.init(module_state="fresh")'), got
                raise KnownBug(f"got {got!r}, not {plain!r}")


def outcome_of(request, outcomes):
    if (outcome := outcomes.get(request.node.callspec.id)) == DIFFERS:
        request.applymarker(known("a worker has its own, and nothing shows that it differs"))
    return outcome


def program(name, script, before="", **modules):
    return pytest.param(script, before, modules, id=name)


def _parsed(text):
    title, _, files = text.partition("\n")
    name, _, outcome = title.partition(": ")
    script, *modules = re.split(r"(?m)^--- (\w+)\n", files)
    match outcome.split():
        case ["share" | "per_worker" as verb, *names]:
            outcome = needs(verb, *names)
        case ["raises", label]:
            outcome = Refused(label)
    modules = dict(zip(modules[::2], modules[1::2], strict=True))
    return pytest.param(script, modules, outcome or None, id=name)


def programs_in(file):
    return [*map(_parsed, Path(__file__).with_name(file).read_text().split("\n=== ")[1:])]


def _run(cluster, write_script, text, modules, args, **options):
    for name, source in modules.items():
        write_script(source + "\n", f"{name}.py")
    # Workers do not have it.
    return run_script(write_script(text), *args, cluster=cluster, env={"RATE": "7"}, **options)


def runner(shared_cluster, write_script):
    def run(script, before, modules, *args):
        text = HEAD.format(before=before) + script
        return _run(shared_cluster, write_script, text, modules, args).stdout

    return run


def checker(shared_cluster, write_script):
    def check(script, before, modules, outcome):
        def run(statement, *args):
            text = after_import(HEAD.format(before=before), statement) + script
            return _run(shared_cluster, write_script, text, modules, args, check=False), None

        judge(run, outcome)

    return check
