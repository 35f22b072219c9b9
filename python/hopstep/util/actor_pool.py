"""Sharing calls between actors."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from hopstep import _core

_Call = Callable[[Any, Any], "_core.ObjectRef[Any]"]


class _Map:
    is_replaced = has_lost_results = False


class ActorPool:
    """Gives each value to an idle actor, by a function of both that returns a ref."""

    # Not set by `__init__`, as a pool that 0.7.0 saved lacks it.
    _last_map: _Map | None = None

    def __init__(self, actors: Iterable[Any]) -> None:
        self._idle = list(actors)
        # In the order of submission.
        self._running: dict[_core.ObjectRef[Any], Any] = {}
        self._waiting: deque[tuple[_Call, Any]] = deque()

    def map(self, fn: _Call, values: Iterable[Any]) -> Iterator[Any]:
        """The results, in the order of the values. Those of earlier calls are dropped."""
        return self._map(fn, values, self.get_next)

    def map_unordered(self, fn: _Call, values: Iterable[Any]) -> Iterator[Any]:
        """The same, as they come."""
        return self._map(fn, values, self.get_next_unordered)

    def _map(self, fn: _Call, values: Iterable[Any], take: Callable[[], Any]) -> Iterator[Any]:
        # They may come from an earlier map.
        values = list(values)
        if last := self._last_map:
            last.is_replaced, last.has_lost_results = True, bool(self._running)
        self._last_map = _Map()
        while self._running:
            self._await(list(self._running), None, False)
        for value in values:
            self.submit(fn, value)
        return self._results(self._last_map, take)

    def _results(self, own: _Map, take: Callable[[], Any]) -> Iterator[Any]:
        while not own.is_replaced and self.has_next():
            yield take()
        if own.has_lost_results:
            raise RuntimeError(
                "a later map of the pool has dropped this one's results: read them first"
            )

    def submit(self, fn: _Call, value: Any) -> None:
        if self._idle:
            ref = fn(self._idle[-1], value)
            self._running[ref] = self._idle.pop()
        else:
            self._waiting.append((fn, value))

    def has_next(self) -> bool:
        return bool(self._running)

    def get_next(self, timeout: float | None = None, ignore_if_timedout: bool = False) -> Any:
        """The oldest call's result. With `ignore_if_timedout`, a timeout also drops that call."""
        return _core.get(self._await(list(self._running)[:1], timeout, ignore_if_timedout))

    def get_next_unordered(
        self, timeout: float | None = None, ignore_if_timedout: bool = False
    ) -> Any:
        return _core.get(self._await(list(self._running), timeout, ignore_if_timedout))

    def _await(self, refs: list[Any], timeout: float | None, drops: bool) -> "_core.ObjectRef[Any]":
        if not refs:
            raise StopIteration("the pool has no more results")
        ready, _ = _core.wait(refs, timeout=timeout)
        if ready or drops:
            actor = self._running[done := (ready or refs)[0]]
            # If the next value's call raises, this result is still there.
            following = None
            if self._waiting:
                fn, value = self._waiting.popleft()
                following = fn(actor, value)
            del self._running[done]
            if following is None:
                self._idle.append(actor)
            else:
                self._running[following] = actor
        if not ready:
            raise TimeoutError(f"the pool had no result within {timeout} s")
        return ready[0]

    def _free(self, actor: Any) -> None:
        self._idle.append(actor)
        if self._waiting:
            self.submit(*self._waiting.popleft())

    def has_free(self) -> bool:
        return bool(self._idle)

    def pop_idle(self) -> Any:
        """Takes an idle actor out of the pool, or gives `None`."""
        return self._idle.pop() if self._idle else None

    def push(self, actor: Any) -> None:
        if actor in self._idle or actor in self._running.values():
            raise ValueError("the actor is in the pool already")
        self._free(actor)
