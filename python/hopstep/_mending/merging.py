"""Merges three graphs: after the old imports, with the client's state, and after the new ones."""

from collections import deque
from typing import NamedTuple

from hopstep._mending.graphs import Node, Place, are_alike, are_equal
from hopstep._mending.judging import Judge, Owner, label
from hopstep._mending.orders import Path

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


def find(roots: Roots, path: Path) -> Place:
    place = roots.get(path[0], Place([], None))
    for step in path[1:]:
        place = place.at(step)
    return place


class Merge:
    """`again` is another import of the old code."""

    def __init__(
        self, old: Roots, clients: Roots, new: Roots, again: Roots | None, judge: Judge
    ) -> None:
        self._again, self._judge = again, judge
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
        self.problems += self._judge.of_holder(path, holder.old)
        for step in {**holder.new.steps, **holder.clients.steps, **holder.old.steps}:
            at, three = (*path, step), holder.at(step)
            is_set, is_fixed = self._compare(at, three, set())
            is_clients = is_set and not (is_fixed and are_equal(three.clients, three.new))
            if is_clients:
                is_steady = not self._again or are_equal(three.old, find(self._again, at))
                owner, problem = self._judge.of_clients(
                    at, holder.old, three.clients.node, is_fixed, is_steady
                )
                is_clients = owner != Owner.FIX
                self.kept += [label(at)] * (owner == Owner.CLIENT and ".__" not in label(at))
            else:
                problem = self._judge.of_fixed(at, holder.old) if is_fixed and not is_set else None
            self.problems += filter(None, [problem])
            steps |= {step} if is_clients else set()
            differs |= is_set or is_fixed or _address(three.old) != _address(three.clients)
            self._expected.append((at, three.clients if is_clients else three.new, is_clients))
        if differs:
            self.holders[path] = steps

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


def _is_closure(node: Node) -> bool:
    return node.code is not None and not node.is_named


def _hold_the_same(old: Place, new: Place) -> bool:
    return all(are_equal(old.at(it), new.at(it)) for it in old.steps.keys() & new.steps.keys())
