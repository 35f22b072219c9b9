"""In a shared worker, a task that begins sets the script's classes as its own launch had them.

So one that has waited sets them back. See journal/3502-a-shared-task-got-a-neighbours-settings.md.
"""

from typing import NamedTuple

from hopstep import _core
from hopstep._pickles import _classes


class _Had(NamedTuple):
    cls: type
    contents: _classes.Contents
    # Each pickle that fills the class gives it another.
    sent: dict[str, object] | None
    holder: _classes.Held | None


def note() -> list[_Had]:
    """As a task begins to wait."""
    had: dict[type, _Had] = vars(_core.turn()).setdefault("had", {})
    for cls in [it for ref in _classes._copies.keyrefs() if (it := ref()) is not None]:
        copy = _classes._copies[cls]
        # A neighbour may have begun already, if the task awaits something else too.
        if copy.sent is had[cls].sent if cls in had else copy.turn == _core.turns_begun():
            holder = copy.holder() if copy.holder else None
            had[cls] = _Had(cls, _classes._contents(cls), copy.sent, holder)
    return [*had.values()]


def put_back(had: list[_Had]) -> None:
    for cls, contents, sent, holder in had:
        copy = _classes._copies[cls]
        if copy.sent is not sent and not (holder and copy.holder and copy.holder() is holder):
            _classes._replace(cls, contents, holder)
        copy.turn, copy.sent = _core.turns_begun(), sent


def resume() -> None:
    """After a wait that was not the runtime's."""
    if (turn := _core.turn()) and (had := vars(turn).get("had")):
        put_back([*had.values()])
