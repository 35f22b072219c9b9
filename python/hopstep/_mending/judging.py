"""Whose value a place gets, by the statements that can have written there."""

import enum
from collections import defaultdict
from collections.abc import Iterator

from hopstep._mending.graphs import ITEMS, Node, Place
from hopstep._mending.orders import CLIENT, IMPORT, ONE_MORE, UNKNOWN, Order, Path, Write, plain


class Owner(enum.Enum):
    CLIENT = enum.auto()
    FIX = enum.auto()
    # Each import makes another, such as a time. The job keeps the one that it had.
    NOBODY = enum.auto()


def label(path: Path) -> str:
    return "".join(it for it in path if it != ITEMS).removesuffix(".cell_contents")


class Judge:
    """`old` is the graph of the old imports. By the address of each holder that the job has, `seen`
    has the steps that the client saw change, and `sent` the attributes that travelled."""

    def __init__(
        self,
        order: Order,
        old: tuple[list[Node], dict[str, int]],
        seen: dict[int, set[str]],
        sent: dict[int, set[str]],
    ) -> None:
        self._order, self._seen, self._sent = order, seen, sent
        self._nodes, self._roots = old
        self._modules = {number: name.rpartition(".")[2] for name, number in self._roots.items()}
        self._holders = defaultdict[int, list[tuple[int, str]]](list)
        for number, node in enumerate(self._nodes):
            for step, held in node.steps.items():
                self._holders[held].append((number, step))
        self._by_name = defaultdict[str, list[Write]](list)
        self._by_step = defaultdict[str, list[Write]](list)
        for write in order.reach.writes:
            self._by_step[write.step].append(write)
            for name in write.owners | write.through:
                self._by_name[name].append(write)

    def _names(self, place: Place) -> set[str]:
        """Those of its object, and of the containers that it is an item of."""
        names, numbers = set[str](), [] if place.number is None else [place.number]
        for number in numbers:
            names.update([self._modules[number]] if number in self._modules else ())
            for holder, step in self._holders[number]:
                if step[0] != "[" and step != ".cell_contents":
                    names.add(step.strip(".()"))
                elif holder not in numbers:
                    numbers.append(holder)
        return names

    def _writes_in(self, holder: Place) -> Iterator[Write]:
        return (
            it for name in self._names(holder) for it in self._by_name[name] if name in it.owners
        )

    def _writes_at(self, holder: Place, step: str) -> list[Write]:
        found = self._writes_in(holder)
        return [
            it for it in found if it.step in (step, step[0]) or (step, it.step[0]) == (ITEMS, "[")
        ]

    def _is_seen(self, holder: Place, step: str) -> bool:
        seen = self._seen.get(holder.node.address if holder.node else 0, set())
        return step in seen or (step[0] != "." and ("" in seen or (step == ITEMS and bool(seen))))

    def of_holder(self, path: Path, holder: Place) -> list[str]:
        """The fixed client would have put something else in it, whatever it holds now."""
        if not holder.node or (sent := self._sent.get(holder.node.address)) is None:
            return []
        return [
            _stale((*path, it.step if len(it.step) > 1 else ""), it)
            for it in self._writes_in(holder)
            if it.by == CLIENT and it.is_affected and it.step != UNKNOWN
            if (it.step[0] == "[") == any(step[0] == "[" for step in holder.steps) or not sent
            if it.step[0] == "[" or it.step in sent or it.step not in holder.steps
        ][:1]

    def of_fixed(self, path: Path, holder: Place) -> str | None:
        """The client has the old import's value there, but may have asked for just that."""
        step, old = path[-1], holder.at(path[-1]).node
        sent = self._sent.get(holder.node.address if holder.node else 0)
        if sent is None or (step[0] == "." and step not in sent):
            return None
        for write in [it for it in self._writes_at(holder, step) if it.step != ONE_MORE]:
            if write.by != CLIENT and not (write.by == IMPORT and write.is_of_process):
                continue
            # The client sees an assignment unless it is of the very same object.
            if write.step == step or (old and (self._is_seen(holder, step) or _is_shared(old))):
                return f"the fix changes {label(path)}, which {write.line} may have set"
        # A library can set it by its name. For a switch, any use of that name is enough.
        if old and not old.is_named and _is_shared(old):
            reach, is_switch = self._order.reach, old.label[0] == "bool"  # type: ignore[index]
            lines = reach.spelled if is_switch else reach.given if step[0] == "." else {}
            if line := lines.get(plain(step)):
                return f"the fix changes {label(path)}, which {line} may have set"
        return None

    def of_clients(
        self, path: Path, holder: Place, theirs: Node | None, is_fixed: bool, is_steady: bool
    ) -> tuple[Owner, str | None]:
        """For a value that the old import has not made here as the client has it."""
        name, step, reach = label(path), path[-1], self._order.reach
        is_seen = self._is_seen(holder, step)
        at = self._writes_at(holder, step)
        # The text may not show which object it is, and the value may have been changed inside.
        words = {step[1:]} if step[0] == "." else self._names(holder)
        others = [*self._by_step[step]] if step[0] == "." else []
        others += [
            it
            for word in words
            for it in self._by_name[word]
            if it.step[0] != "[" or step[0] == "."
        ]
        clients = [it for it in at + others if it.by != IMPORT]
        if theirs and type(theirs.label) is tuple and theirs.label[0] in ("str", "path"):
            clients = [it for it in clients if it.step != UNKNOWN]
        made = [it for it in at + self._above(path) if it.by == IMPORT]
        is_of_process = any(it.is_of_process for it in made)
        is_assigned = is_seen or any(it.by == CLIENT for it in at)
        is_affected = any(it.is_affected for it in made)
        if not (is_assigned or is_of_process):
            if is_affected and (self._order.is_blind or self._order.skips or not is_steady):
                return Owner.FIX, None
            if not is_steady:
                return Owner.NOBODY, None
        # A function gets its new code.
        problem, is_data = None, not theirs or theirs.code is None
        if is_fixed or (self._order.is_blind and is_affected):
            problem = f"the fix changes {name}, and the client had a value of its own there"
        elif stale := [it for it in clients if it.is_affected or (it.is_near_edit and is_data)]:
            problem = _stale(path, stale[0])
        elif is_seen and is_data and not (at or others) and ".__" not in name:
            problem = f"the client has changed {name} in a way that the text does not show"
        elif (
            is_affected
            and not is_seen
            and not any(it.by == CLIENT and it.step == step for it in at)
        ):
            problem = f"the fix may change {name}, which the client's import made otherwise"
        elif not is_assigned and (read := _unexplained(made, step)):
            problem = (
                f"{read.line} now gives {name} another value than the client had, from a file or a "
                "service"
            )
        elif not words.isdisjoint(reach.first_read if is_seen else reach.read - reach.changed):
            problem = f"the fix reads {name} during an import, and the client's differs"
        return Owner.CLIENT, problem

    def _above(self, path: Path) -> list[Write]:
        """Those that have made the objects on the way to it."""
        found, place = list[Write](), Place(self._nodes, self._roots[path[0]])
        for step in path[1:-1]:
            found += self._writes_at(place, step)
            place = place.at(step)
        return found


def _stale(path: Path, write: Write) -> str:
    return f"the client may have made its {label(path)} with the old code, in {write.line}"


def _unexplained(made: list[Write], step: str) -> Write | None:
    if any(it.step == step and it.is_of_process and not it.is_from_outside for it in made):
        return None
    return next((it for it in made if it.is_from_outside), None)


def _is_shared(node: Node) -> bool:
    """Whether an equal value is likely to be the same object."""
    kind, value = node.label[:2] if type(node.label) is tuple else ("", None)
    is_small = kind == "int" and type(value) is int and -6 < value < 257
    return node.is_named or is_small or kind in ("bool", "NoneType", "str", "_Items")
