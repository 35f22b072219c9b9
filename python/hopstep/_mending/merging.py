"""Merges three graphs: after the old imports, with the client's state, and after the new ones."""

from collections import deque
from typing import NamedTuple

from hopstep._mending.graphs import ITEMS, Node, Place, are_alike, are_equal
from hopstep._mending.orders import Path, Reach

Roots = dict[str, Place]


class _Three(NamedTuple):
    old: Place
    clients: Place
    new: Place

    def at(self, step: str) -> "_Three":
        return _Three(*(it.at(step) for it in self))

    @property
    def numbers(self) -> tuple[int | None, ...]:
        return tuple(it.number for it in self)


def label(path: Path) -> str:
    return "".join(it for it in path if it != ITEMS).removesuffix(".cell_contents")


def find(roots: Roots, path: Path) -> Place:
    place = roots.get(path[0], Place([], None))
    for step in path[1:]:
        place = place.at(step)
    return place


class Merge:
    """`seen` has the changes that the client saw happen, by the address of their old holder.
    `again` is another import of the old code."""

    def __init__(
        self,
        old: Roots,
        clients: Roots,
        new: Roots,
        again: Roots | None,
        seen: dict[int, set[str]],
        reach: Reach,
    ) -> None:
        self._again, self._seen, self._reach = again, seen, reach
        self.holders: dict[Path, set[str]] = {}
        self.closures: set[str] = set()
        self.kept: list[str] = []
        self.problems: list[str] = []
        # What each place must have in the end, and whether that is the client's.
        self._expected: list[tuple[Path, Place, bool]] = []
        self._unmerged = deque[tuple[Path, _Three]]()
        self._met: set[tuple[int | None, ...]] = set()
        for name in [it for it in new if it in old]:
            self._unmerged.append(((name,), _Three(old[name], clients[name], new[name])))
        while self._unmerged:
            self._merge_holder(*self._unmerged.popleft())

    def _merge_holder(self, path: Path, holder: _Three) -> None:
        steps, differs = set[str](), False
        for step in {**holder.new.steps, **holder.clients.steps, **holder.old.steps}:
            at, three = (*path, step), holder.at(step)
            is_set, is_fixed = self._compare(at, three, set())
            is_clients = is_set and not (is_fixed and are_equal(three.clients, three.new))
            if is_clients and self._is_set_by_client(at, holder, three):
                self._judge(at, holder, is_fixed)
            elif is_fixed and not is_set and step[1:] in self._reach.assigned and step[0] == ".":
                self.problems.append(f"the fix changes {label(at)}, which the script assigns")
            steps |= {step} if is_clients else set()
            differs |= is_set or is_fixed or _address(three.old) != _address(three.clients)
            self._expected.append((at, three.clients if is_clients else three.new, is_clients))
        if differs:
            self.holders[path] = steps

    def _is_set_by_client(self, path: Path, holder: _Three, three: _Three) -> bool:
        """False for what each import makes anew, unless the fix may have to do with it."""
        is_steady = not self._again or are_equal(three.old, find(self._again, path))
        return is_steady or self._is_seen(path, holder) or bool(_words(path) & self._reach.written)

    def _is_seen(self, path: Path, holder: _Three) -> bool:
        seen = self._seen.get(_address(holder.old), set())
        return path[-1] in seen if path[-1][0] == "." else any(it[:1] != "." for it in seen)

    def _judge(self, path: Path, holder: _Three, is_fixed: bool) -> None:
        name, words, reach = label(path), _words(path), self._reach
        if is_fixed:
            problem = f"the fix changes {name}, and the client had a value of its own there"
        elif words & reach.stale:
            problem = f"the client may have made its {name} with the old code"
        elif words & reach.written and not self._is_seen(path, holder):
            problem = f"the fix may change {name}, which the client's import made otherwise"
        elif words & (reach.first_read if self._is_seen(path, holder) else reach.read):
            problem = f"the fix reads {name} during an import, and the client's differs"
        else:
            return self.kept.extend([] if ".__" in name else [name])
        self.problems.append(problem)

    def _compare(
        self, path: Path, three: _Three, above: set[tuple[int | None, ...]]
    ) -> tuple[bool, bool]:
        """Whether the client, and the fix, have changed it. Its holders are merged apart."""
        old, clients, new = (it.node for it in three)
        if old and new and _is_closure(old) and not _hold_the_same(three.old, three.new):
            self.closures.add(old.label[2])  # type: ignore[index]
        if old and clients and new and old.is_filled and old.address == clients.address:
            if old.label == new.label:
                if three.numbers not in self._met:
                    self._met.add(three.numbers)
                    self._unmerged.append((path, three))
                return False, False
        elif old and old.is_named:
            return not are_alike(old, clients, True), not are_alike(old, new)
        elif three.numbers in above:
            return False, False
        elif old and are_alike(old, clients, True) and are_alike(old, new) and len(path) < 100:
            above.add(three.numbers)
            found = [self._compare((*path, it), three.at(it), above) for it in old.steps]
            return any(it[0] for it in found), any(it[1] for it in found)
        return not are_equal(three.old, three.clients, True), not are_equal(three.old, three.new)

    def check(self, merged: Roots) -> None:
        """With the state in place."""
        holders = [{it[side] for it in self._met} for side in (2, 1)]
        for path, expected, is_clients in self._expected:
            if not are_equal(expected, find(merged, path), False, holders[is_clients]):
                whose = "client's" if is_clients else "fixed"
                self.problems.append(f"a worker cannot be given the {whose} value of {label(path)}")


def _address(place: Place) -> int:
    return place.node.address if place.node else 0


def _words(path: Path) -> set[str]:
    return {it[1:] for it in path[1:] if it[0] == "."}


def _is_closure(node: Node) -> bool:
    return node.code is not None and not node.is_named


def _hold_the_same(old: Place, new: Place) -> bool:
    return all(are_equal(old.at(it), new.at(it)) for it in old.steps.keys() & new.steps.keys())
