"""Whether a worker would do harm by repeating, or by missing, a set-up that the client has run.

This only ever raises. A set-up is a cached function, or a branch that sets what has been tested.
"""

import re
from collections import defaultdict
from collections.abc import Iterator
from types import CodeType, ModuleType
from typing import NamedTuple

from hopstep import _bytecode, _core, _places, _settings, _sources, _variables
from hopstep._bytecode import Step
from hopstep._conflicts import Conflicts
from hopstep._places import Place
from hopstep._walk import Key, Walk, Write, isa

_DESTROYING = re.compile(
    r"(^|;)\s*(drop\s+(table|schema|database)|delete\s+from|truncate\s+table)\s", re.I
)
_DESTROYERS = {"drop_all", "flushall", "flushdb", "rmtree"}
_OF_COMMAND_LINE = {"argv", "parse_args", "parse_known_args"}


class SetUp(NamedTuple):
    guard: Place
    code: CodeType
    block: range

    def steps(self, task: Walk) -> list[Step]:
        """Its own, and those of all that it calls."""
        called = [*{code for at, code in task.calls.get(self.code, ()) if at in self.block}]
        seen = set(called)
        for code in called:
            called += (more := {it for _, it in task.calls[code]} - seen)
            seen |= more
        own = [it for it in _bytecode.steps(self.code) if it.offset in self.block]
        return own + [it for code in called for it in _bytecode.steps(code)]


def set_ups_of(task: Walk) -> list[SetUp]:
    found = {}
    for write in task.writes.values():
        is_tested = not write.is_certain and task.reads.get(write.place, write.time) < write.time
        if write.how == "assigns" and is_tested:
            guard = _places.of(write.holder, write.name)
            found[guard.key, write.step] = SetUp(guard, write.code, write.step.block)
    cached = task.cached.values()
    return [*found.values(), *(SetUp(Place(*at), it, range(len(it.co_code))) for *at, it in cached)]


def _done(set_up: SetUp) -> str:
    return f"the client has run the set-up in {set_up.code.co_qualname}"


class Repeats:
    def __init__(
        self,
        task: Walk,
        left: dict[Key, Place],
        declared: dict[Key, Place],
        shared: dict[Key, Place],
        conflicts: Conflicts,
    ) -> None:
        self._task, self._left, self._conflicts = task, left, conflicts
        self._declared, self._shared = declared, shared
        self._by_step = defaultdict[Step, list[Write]](list)
        for write in task.writes.values():
            self._by_step[write.step].append(write)
        self._all = set_ups_of(task)
        self._repeated = [it for it in self._all if it.guard.key in left]

    def set_ups(self) -> list[_variables.SetUp]:
        """For the worker, which alone can tell that one reads a variable which differs there."""
        if not self._repeated or not _variables.checks(
            _sources.variables() & _settings.inherited()
        ):
            return []
        found = {
            (it.code.co_filename, it.code.co_qualname, it.block.start, it.block.stop): it
            for it in self._repeated
        }
        return sorted(_variables.SetUp(*key, it.guard.label) for key, it in found.items())

    def errors(self) -> Iterator[str]:
        seen = set[object]()
        for set_up in self._all:
            is_repeated = set_up.guard.key in self._left
            if (site := (is_repeated, *set_up[1:])) not in seen:
                seen.add(site)
                yield from self._if_repeated(set_up) if is_repeated else self._if_missed(set_up)

    def _if_repeated(self, set_up: SetUp) -> Iterator[str]:
        label, steps = set_up.guard.label, set_up.steps(self._task)
        if any(type(it.name) is str and it.name == ":memory:" for it in steps):
            # That database is new.
            steps = [it for it in steps if it.verb != "constant"]
        if harm := next(filter(None, map(self._harm, steps)), None):
            yield (
                f"{_done(set_up)}, and each worker would "
                f'run it again, which {harm}. Call hopstep.share("{label}") so that tasks find it '
                f'done, or hopstep.per_worker("{label}") if each worker is meant to run it'
            )

    def _harm(self, step: Step) -> str | None:
        if step.verb == "constant" and type(step.name) is str and _DESTROYING.search(step.name):
            return f"may destroy the client's work by {step.name.strip()[:40]!r}"
        if step.verb in ("attribute", "global") and step.name in _DESTROYERS:
            return f"may destroy the client's work by {step.name}"
        if step.verb in ("attribute", "global") and step.name in _OF_COMMAND_LINE:
            return "would not find the client's command line"
        for write in self._by_step.get(step, ()):
            place = Place(write.holder, write.name)
            if write.place not in self._task.reads or not self._travels(write):
                continue
            is_set = self._conflicts.is_set_by_other_code(write.place)
            is_harmful = {"adds": True, "uses": not is_set}.get(write.how, is_set)
            if write.how == "uses" and not _core.origin_of(write.holder):
                continue
            if is_harmful and place.is_changed() and _places.is_data(write.holder):
                return f"would change {self._name(place)} a second time"
        return None

    def _if_missed(self, set_up: SetUp) -> Iterator[str]:
        guard, tasks = set_up.guard, self._task.writes_to(set_up.guard.key)
        if guard.key in self._declared or not all(map(self._travels, tasks)):
            return
        if _places.is_blank(guard.value) or not guard.is_changed():
            return
        for write in [
            it for step in set_up.steps(self._task) for it in self._by_step.get(step, ())
        ]:
            place = self._left.get(write.place)
            if place and write.how != "uses" and self._task.reads.get(write.place, 0) > write.time:
                yield (
                    f"{write.where} writes {place.label}, so a worker has its own, but it has the "
                    f"client's {self._name(guard)}, which says that this is done. Call "
                    f'hopstep.share("{place.label}"), or keep both in a module\'s globals'
                )

        yield from self._if_in_a_new_object(set_up)

    def _if_in_a_new_object(self, set_up: SetUp) -> Iterator[str]:
        """No import has made it, so it travels whole, with the client's flag."""
        guard, writes = set_up.guard, self._task.writes_to(set_up.guard.key)
        if guard.value is not True or _core.origin_of(guard.holder) or not writes:
            return
        steps = set_up.steps(self._task)
        is_done_in_client = any(
            it.code is set_up.code for it in self._conflicts.client.writes_to(guard.key)
        )
        if not is_done_in_client or self._task.effects.isdisjoint(steps):
            return
        for place in _places.around(writes[0], self._task, through_objects=True):
            if place.key not in self._shared:
                yield (
                    f"{_done(set_up)}, and a worker would skip it, as {place.label} travels with "
                    f"its {guard.name} set. Make that object as "
                    f'its module is imported, or call hopstep.share("{place.label}") to skip it'
                )

    def _travels(self, write: Write) -> bool:
        places = _places.around(write, self._task, through_objects=True)
        keys = {key for it in places for key in (it.key, (id(it.holder), None))}
        is_librarys = not keys and not self._is_scripts(id(write.holder))
        return not is_librarys and keys.isdisjoint(self._left) and keys.isdisjoint(self._declared)

    def _is_scripts(self, first: int) -> bool:
        found = [first]
        for it in found:
            if not isa(self._task.things[it], ModuleType):
                found += {holder for holder, _ in self._task.found_in.get(it, ())}.difference(found)
        names = (_core.variables_of(self._task.things[it]).get("__name__") for it in found)
        return any(type(it) is str and it == "__main__" for it in names)

    def _name(self, place: Place) -> str:
        if _core.origin_of(place.holder) or place.is_cache:
            return place.label
        names = [name for _, name in self._task.found_in.get(id(place.holder), ()) if name]
        return place.name or min(names, default=f"a {type(place.holder).__name__}")
