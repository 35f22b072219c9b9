"""In the process that asks for `--code`: which probes to run, and what to make of their reports."""

import pickle
from collections.abc import Generator
from pathlib import Path

from hopstep._mending.orders import Order, Report, digest_of_file
from hopstep._mending.reach import ADVICE, Program
from hopstep._mending.statements import MAIN

_MOST_NAMED = 8
# A probe's order; whether it has the old code; whether it needs the arguments; and its node.
_Probe = tuple[bytes, bool, bool, str | None]


def probes(
    modules: dict[str, tuple[str, bytes, bytes]],
    data_files: list[str],
    at_home: dict[str, Path],
    call: tuple[str, list[bytes]],
    is_script_old: bool,
    is_confined: bool,
) -> Generator[_Probe, bytes, tuple[bytes, list[str]]]:
    """`modules` have a path, an old text and a new one. `call` has its function's name, and its
    pickles. Gives the job's order, and notices."""
    program, (function, pickles) = Program(modules, data_files), call
    program.check_options(function)
    edited = [
        it for name, it in modules.items() if it[1] != it[2] or (is_script_old and name == MAIN)
    ]
    order = Order({path: old for path, old, _ in edited})

    def probe(order: Order, node: str | None) -> Generator[_Probe, bytes, Report]:
        is_old = order.probe == "old" and not order.is_blind
        result = yield pickle.dumps(order), is_old, order.loads, node
        report: Report = pickle.loads(pickle.loads(result))
        return report

    old = yield from probe(order._replace(probe="old", needs=program.needs(pickles)), None)
    order = order._replace(modules=old.modules)
    if old.failed:
        blind = yield from probe(order._replace(probe="old", is_blind=True), old.node)
        if blind.failed.keys() < old.failed.keys():
            old, order = blind, order._replace(is_blind=True)
    if old.failed and is_confined:
        order = order._replace(skips=True, is_blind=False)
        old = yield from probe(order._replace(probe="old"), old.node)
    assert old.inputs
    lines = set() if order.is_blind or order.skips else old.inputs.lines
    order = order._replace(reach=program.reach(old.inputs._replace(lines=lines)))
    homes = {name for name, it in modules.items() if it[1] != it[2]}
    failed = [f"{it} ({old.failed[it]})" for it in sorted(old.failed.keys() & homes)]
    if failed:
        raise ValueError(f"the fix cannot be checked, as {old.node} cannot import {failed[0]}")
    digests = tuple((path, digest_of_file(str(it))) for path, it in at_home.items())
    loads = not (old.failed or order.skips)
    trial = order._replace(probe="new", loads=loads, at_home=digests, earlier=(old.found,))
    new = yield from probe(trial, old.node)
    if new.problems:
        # A value that each import makes anew, such as a time, is no conflict.
        again = yield from probe(order._replace(probe="old"), old.node)
        new = yield from probe(trial._replace(earlier=(old.found, again.found)), old.node)
    if new.problems:
        more = len(new.problems) - 1
        rest = f" (and {more} more)" if more else ""
        raise ValueError(f"{new.problems[0]}{rest}. {ADVICE}")
    notices = [f"the client's values are kept for {_listed(new.kept)}"] if new.kept else []
    final = order._replace(
        plan=new.plan, reach=order.reach._replace(writes=(), given={}, spelled={})
    )
    return pickle.dumps(final), notices


def _listed(names: list[str] | tuple[str, ...]) -> str:
    more = len(names) - _MOST_NAMED
    return ", ".join(names[:_MOST_NAMED]) + (f" and {more} more" if more > 0 else "")
