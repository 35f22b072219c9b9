"""A copy's handle to production's actor. It looks that up for each use, so it keeps none alive."""

from typing import Any

from hopstep import _core
from hopstep.actor import ActorHandle, ActorMethod, _Description
from hopstep.exceptions import ActorDiedError


class FoundActor(ActorHandle):
    __slots__ = ("_hopstep_id", "_hopstep_name")

    def __init__(self, name: tuple[str, str], actor: bytes, description: _Description) -> None:
        self._hopstep_name, self._hopstep_id = name, actor
        self._hopstep_description = description

    @property
    def _hopstep_ref(self) -> "_core.ObjectRef[Any]":  # type: ignore[override]
        found = _core.find_actor(self._hopstep_name)
        if found is None or found[0].binary() != self._hopstep_id:
            raise ActorDiedError(f"{self!r} has died: a copy keeps no actor of production's alive")
        _core.note_handle(found[0])
        return found[0]

    def __getattr__(self, name: str) -> ActorMethod:
        title, methods = self._hopstep_description
        if name not in methods:
            raise AttributeError(f"the actor {title} has no method {name!r}")
        return ActorMethod(self._hopstep_ref, self._hopstep_description, name, {})

    @property
    def _actor_id(self) -> bytes:
        return self._hopstep_id

    def __eq__(self, other: object) -> bool:
        return isinstance(other, ActorHandle) and self._actor_id == other._actor_id

    def __hash__(self) -> int:
        return hash(self._hopstep_id)

    def __repr__(self) -> str:
        return f"Actor({self._hopstep_description[0]}, {self._hopstep_name[1]!r})"

    def __reduce__(self) -> tuple[Any, ...]:
        return FoundActor, (self._hopstep_name, self._hopstep_id, self._hopstep_description)
