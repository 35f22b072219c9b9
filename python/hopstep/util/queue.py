"""A queue that tasks and actors can share."""

import asyncio
from collections.abc import Iterable
from queue import Empty, Full
from typing import Any

from hopstep import _core, actor

__all__ = ["Empty", "Full", "Queue"]


class _Items:
    def __init__(self, maxsize: int) -> None:
        self._queue: asyncio.Queue[Any] = asyncio.Queue(maxsize)

    def size(self) -> int:
        return self._queue.qsize()

    async def put(self, item: Any, timeout: float | None) -> bool:
        try:
            async with asyncio.timeout(timeout):
                await self._queue.put(item)
        except TimeoutError:
            return False
        return True

    async def get(self, timeout: float | None) -> list[Any] | None:
        try:
            async with asyncio.timeout(timeout):
                return [await self._queue.get()]
        except TimeoutError:
            return None

    def put_all(self, items: list[Any]) -> bool:
        if 0 < self._queue.maxsize < self.size() + len(items):
            return False
        for item in items:
            self._queue.put_nowait(item)
        return True

    def get_many(self, count: int) -> list[Any] | None:
        return [self._queue.get_nowait() for _ in range(count)] if count <= self.size() else None


_Actor: Any = actor._remote_class(_Items, {})
_Actor.__qualname__ = "_Actor"


def _patience(block: bool, timeout: float | None) -> float | None:
    if block and timeout is not None and timeout < 0:
        raise ValueError("timeout must be None or at least 0")
    return timeout if block else 0


def _check_put(was_put: bool) -> None:
    if not was_put:
        raise Full


def _check_got(items: list[Any] | None) -> list[Any]:
    if items is None:
        raise Empty
    return items


class Queue:
    """As `queue.Queue`, kept by an actor with these options."""

    def __init__(self, maxsize: int = 0, actor_options: dict[str, Any] | None = None) -> None:
        self.maxsize = maxsize
        self.actor = _Actor.options(**actor_options or {}).remote(maxsize)
        _core.note_queue(self.actor._hopstep_ref)

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        if self.actor is not None:
            _core.note_queue(self.actor._hopstep_ref)

    def qsize(self) -> int:
        return int(_core.get(self.actor.size.remote()))

    size = __len__ = qsize

    def empty(self) -> bool:
        return self.qsize() == 0

    def full(self) -> bool:
        return 0 < self.maxsize <= self.qsize()

    def put(self, item: Any, block: bool = True, timeout: float | None = None) -> None:
        _check_put(_core.get(self.actor.put.remote(item, _patience(block, timeout))))

    def get(self, block: bool = True, timeout: float | None = None) -> Any:
        return _check_got(_core.get(self.actor.get.remote(_patience(block, timeout))))[0]

    async def put_async(self, item: Any, block: bool = True, timeout: float | None = None) -> None:
        _check_put(await self.actor.put.remote(item, _patience(block, timeout)))

    async def get_async(self, block: bool = True, timeout: float | None = None) -> Any:
        return _check_got(await self.actor.get.remote(_patience(block, timeout)))[0]

    def put_nowait(self, item: Any) -> None:
        self.put(item, block=False)

    def get_nowait(self) -> Any:
        return self.get(block=False)

    def put_nowait_batch(self, items: Iterable[Any]) -> None:
        """Puts all, or none."""
        _check_put(_core.get(self.actor.put_all.remote(list(items))))

    def get_nowait_batch(self, num_items: int) -> list[Any]:
        """Gets so many, or none."""
        if num_items < 0:
            raise ValueError("num_items must be at least 0")
        return _check_got(_core.get(self.actor.get_many.remote(num_items)))

    def shutdown(self, force: bool = False, grace_period_s: float = 5) -> None:
        """Ends the queue's actor. Without `force`, the calls that were made before come first."""
        if self.actor is not None:
            if not force:
                _core.wait([self.actor.size.remote()], timeout=grace_period_s)
            actor.kill(self.actor)
        self.actor = None
