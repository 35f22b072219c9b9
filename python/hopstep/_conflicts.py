"""Whether the client has set, by other code, a place that is the worker's own.

This only ever raises. It follows the client's code as `_rule` does the task's.
"""

import functools
import sys
from collections import defaultdict
from collections.abc import Iterator
from types import CodeType, FrameType, FunctionType
from typing import Any

from hopstep import _bytecode, _caches, _contents, _core, _places, _sources
from hopstep._core import Shape
from hopstep._places import Place
from hopstep._walk import FROM_OUTSIDE, GIVEN, MOCK, Key, New, Walk, Write

_NEVER = float("inf")


def remedy(label: str) -> str:
    return (
        f'Call hopstep.share("{label}") to send the client\'s value, '
        f'or hopstep.per_worker("{label}") to let each worker have its own'
    )


class Conflicts:
    def __init__(self, task: Walk, writes: dict[Key, list[Write]]) -> None:
        self._task, self._writes = task, writes
        self._running: dict[CodeType, dict[str, Any]] = {}
        # The client has code that sets these, which has not had its effect yet.
        self.watched: list[Place] = []

    @functools.cached_property
    def client(self) -> Walk:
        """It starts from the script, what is running, and modules that only a library imports."""
        texts = _sources.texts()
        self._running = {it.f_code: it.f_globals for it in _frames() if _home(it) in texts}
        homes = {it.__module__ for it in self._task.things.values() if type(it) is FunctionType}
        entries = {it["__name__"] for it in self._running.values()} | _sources.unimported()
        for name in texts.keys() - _sources.imported_by(homes - {"__main__"}):
            module = sys.modules.get(name.partition(" ")[0])
            if module and (code := _bytecode.compiled(texts[name])):
                self._running[code] = vars(module)
        walk = Walk(task=self._task)
        walk.run([], [it for name in entries for it in _functions(name)], self._running.items())
        return walk

    @functools.cached_property
    def _by_client(self) -> dict[Key, list[Write]]:
        found = defaultdict[Key, list[Write]](list)
        for write in self.client.writes.values():
            places = _places.around(write, self.client, through_objects=True)
            for key in {write.place, *(it.key for it in places)}:
                found[key].append(write)
        return found

    def is_set_by_other_code(self, key: Key) -> bool:
        return any(
            self._is_a_setting(it) if it.code in self._task.calls else self._sets(it)
            for it in self._by_client[key]
        )

    def is_reset(self, place: Place) -> bool:
        resets = [it for it in self._by_client[place.key] if it.code not in self._task.calls]
        return _places.is_blank(place.value) and any(map(self._may_have_run, resets))

    def check(self, place: Place) -> str | None:
        writes, read = self._writes.get(place.key, []), self._task.reads.get(place.key, _NEVER)
        if read == _NEVER or any(it.time < read and it.replaces(place.key) for it in writes):
            return None
        by_any_name = self._by_client[id(place.holder), "*"] if _is_plain(place) else []
        for write in filter(self._is_a_setting, self._by_client[place.key] + by_any_name):
            if self._may_have_run(write):
                why = f"{writes[0].where} writes it too" if writes else "it is a cache"
                return (
                    f"the client has set {place.label}, in {write.where}, but {why}, so a worker "
                    f"has its own. {remedy(place.label)}"
                )
            outer = Place(_caches.table(place.holder), None) if place.is_cache else place
            self.watched += [outer, Place(write.holder, write.name)] * (not write.is_clear)
        return None

    def _sets(self, write: Write) -> bool:
        """A library's method that is called for its effect is taken to change its object."""
        if write.how != "uses":
            return True
        is_meant = write.code in self._running or bool(write.value & FROM_OUTSIDE)
        is_meant = is_meant or _core.origin_of(write.holder) is not None
        is_method = write.value and _core.shape_of(write.holder) == Shape.OPAQUE
        return bool(is_method and is_meant) and _places.is_data(write.holder)

    def _is_a_setting(self, write: Write) -> bool:
        """Whether a task's own code would not come to the same."""
        if write.how == "caches" or not self._sets(write) or self._is_memo(write):
            return False
        task, is_given = self._task, not write.value.isdisjoint(FROM_OUTSIDE)
        tasks = task.writes_to(write.place)
        is_read = write.place in task.reads
        if write.code not in task.calls:
            if write.how == "adds" and not is_read:
                return False
            if write.code in self._running or (is_given and write.how != "adds"):
                return True
            is_alike = any(it.formula == write.formula for it in tasks)
            is_switch = self.client.constants(write.value) and write.step.is_certain
            return not is_alike or is_given or bool(is_switch)
        is_direct = write.caller not in task.calls
        if not is_read or any(
            it.replaces(write.place) and it.time < task.reads[it.place] for it in tasks
        ):
            return False
        if is_given and write.how in ("adds", "uses"):
            return is_direct
        if is_given:
            has_its_own = any(it.value & FROM_OUTSIDE for it in tasks if it.step is write.step)
            return not has_its_own or (is_direct and write.value >= GIVEN and write.step.is_certain)
        is_switch = is_direct and write.how == "assigns" and bool(tasks)
        is_untested = all(it.caller and it.time < self._first_test for it in tasks)
        return is_switch and (is_untested or _only_switches(write.code))

    @functools.cached_property
    def _first_test(self) -> float:
        """What the task writes before it has read anything of its own is no lazy set-up."""
        keys = [*self._writes, *((it, None) for it in self._task.caches)]
        return min((self._task.reads.get(it, _NEVER) for it in keys), default=_NEVER)

    def _is_memo(self, write: Write) -> bool:
        """It stores, under what it is given, what it has made of that, if that is not there yet."""
        is_computed = not write.value & GIVEN or write.value == write.key
        is_lazy = (
            not write.step.is_certain or write.step.verb == "call" or write.code.co_exceptiontable
        )
        is_tested = write.how != "adds" or not write.step.is_certain
        return bool(write.key & FROM_OUTSIDE and is_computed and is_lazy and is_tested) and (
            write.step.verb == "call" or (write.code, id(write.holder)) in self.client.readers
        )

    def _may_have_run(self, write: Write) -> bool:
        """Whether what is there now can be its work."""
        if write.how in ("adds", "uses") or write.name == "*":
            return True
        keys = self.client.constants(write.key)
        if write.name:
            now = [_contents.attribute(write.holder, write.name)]
        elif write.how == "removes":
            origin = _core.origin_of(write.holder)
            changes = origin.changes(write.holder) if origin else {}
            return not all(was_empty for step, was_empty in changes.items() if step)
        elif not keys or (found := _contents.some_items(write.holder, keys, 1)) is None:
            return True
        else:
            now = found
        if write.how == "removes":
            return now[0] is _contents.Unset
        if constants := self.client.constants(write.value):
            return any(type(it) is type(each) and it == each for it in now for each in constants)
        if write.value == MOCK:
            return any("_mock_children" in _core.variables_of(it) for it in now)
        made = self.client.each(write.value)
        is_new = len(made) == len(write.value - FROM_OUTSIDE) == 1 and type(made[0]) is New
        if is_new and made[0].kind:
            return any(type(it) is made[0].kind for it in now)
        if is_new and not made[0].items:
            return all(map(_places.is_blank, now))
        return any(it is not _contents.Unset for it in now)


def _is_plain(place: Place) -> bool:
    """Whether it is like the settings that a file's keys name."""
    return type(place.value) in (str, int, float) and not str(place.name).startswith("_")


def _only_switches(code: CodeType) -> bool:
    """Whether it sets a flag, and nothing up."""
    steps = [
        it
        for it in _bytecode.steps(code)
        if it.verb.startswith(("set", "call", "spread", "import"))
    ]
    return len(steps) == 1 and [type(it.name) for made in steps[0].inputs[:1] for it in made] == [
        bool
    ]


def _frames() -> Iterator[FrameType]:
    frame: FrameType | None = sys._getframe()
    while frame := frame and frame.f_back:
        yield frame


def _home(frame: FrameType) -> object:
    return frame.f_globals.get("__name__")


def _functions(home: str) -> list[object]:
    values = list(_core.variables_of(sys.modules.get(home)).values())
    classes = [it for it in values if _core.shape_of(it) == Shape.CLASS and it.__module__ == home]
    values += [it for cls in classes for it in vars(cls).copy().values()]
    unwrapped = [_core.variables_of(it).get("__wrapped__", it) for it in values]
    return [it for it in unwrapped if type(it) is FunctionType and it.__module__ == home]
