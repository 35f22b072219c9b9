"""A queue that tasks and actors can share.

No call that waits moves an item, as its caller may have given up. It only says when to try again.
"""

import asyncio
import contextlib
import time
from collections import OrderedDict, deque
from collections.abc import Callable, Generator, Iterable
from queue import Empty, Full
from typing import Any, NamedTuple

from hopstep import _core, actor
from hopstep.exceptions import RayActorError

__all__ = ["Empty", "Full", "Queue"]

# As `_core.pack` gives it.
_Parcel = tuple[bytes, list[Any], list[Any]]
# It yields each ref whose value it needs.
_Steps = Generator[Any, Any, Any]
# How long a waiter that was woken has, before others are.
_TURN_SECONDS = 0.05
# How long a cancel waits for a call that moves an item.
_LINGER_SECONDS = 5


class _Putting(NamedTuple):
    """A ref that says whether the item is in."""

    ref: Any


class _Line:
    """The calls that wait for items, or for room. Only as many are woken as can be served."""

    def __init__(self, count: Callable[[], int]) -> None:
        self._count = count
        self._waiters: OrderedDict[asyncio.Future[None], None] = OrderedDict()
        # Those that were woken, and have yet to come.
        self.expected = 0
        self._reminder: asyncio.TimerHandle | None = None

    async def wait(self, timeout: float | None) -> float | None:
        """Gives the time that is left."""
        loop = asyncio.get_running_loop()
        began, turn = loop.time(), loop.create_future()
        self._waiters[turn] = None
        self.wake()
        try:
            await asyncio.wait([turn], timeout=timeout)
        finally:
            self._waiters.pop(turn, None)
        return timeout and max(0, timeout - (loop.time() - began)) if turn.done() else 0

    def note_served(self, count: int) -> None:
        self.expected = max(0, self.expected - count)

    def wake(self) -> None:
        while self._waiters and self.expected < self._count():
            self._waiters.popitem(last=False)[0].set_result(None)
            self.expected += 1
        if self._waiters and self._count() > 0 and not self._reminder:
            self._reminder = asyncio.get_running_loop().call_later(_TURN_SECONDS, self._remind)

    def _remind(self) -> None:
        """Those that are expected may never come."""
        self._reminder, self.expected = None, 0
        self.wake()


class _Items:
    def __init__(self, maxsize: int) -> None:
        self._maxsize, self._parcels = maxsize, deque[_Parcel]()
        self._getters = _Line(self.size)
        self._putters = _Line(lambda: maxsize - self.size())

    def size(self) -> int:
        return len(self._parcels)

    async def await_item(self, timeout: float | None) -> float | None:
        return await self._getters.wait(timeout)

    async def await_room(self, timeout: float | None) -> float | None:
        return await self._putters.wait(timeout)

    async def await_takers(self) -> None:
        """Those who were waiting when an item came have yet to fetch it."""
        while self._parcels and self._getters.expected:
            await asyncio.sleep(_TURN_SECONDS)

    def put(self, parcels: list[_Parcel]) -> bool:
        if 0 < self._maxsize < self.size() + len(parcels):
            return False
        for _, _, handles in parcels:
            for handle in handles:
                _core.note_handle(handle)
        self._parcels.extend(parcels)
        self._putters.note_served(len(parcels))
        self._getters.wake()
        return True

    def take(self, count: int) -> list[_Parcel] | None:
        if count > self.size():
            return None
        parcels = [self._parcels.popleft() for _ in range(count)]
        self._getters.note_served(count)
        self._putters.wake()
        return parcels

    def put_back(self, parcels: list[_Parcel] | None) -> None:
        if parcels:
            self._parcels.extendleft(reversed(parcels))
            self._getters.wake()


# A call that waits must never keep out the one that would end its wait.
_Actor: Any = actor._remote_class(_Items, {"max_concurrency": 1 << 30})
_Actor.__qualname__ = "_Actor"


def _patience(block: bool, timeout: float | None) -> float | None:
    if block and timeout is not None and timeout < 0:
        raise ValueError("timeout must be None or at least 0")
    return timeout if block else 0


def _pack(items: Iterable[Any]) -> list[_Parcel]:
    return [_core.pack(item, "a queue's item") for item in items]


def _run(steps: _Steps) -> Any:
    try:
        ref = next(steps)
        while True:
            try:
                value = _core.get(ref.ref if type(ref) is _Putting else ref)
            except BaseException as error:
                ref = steps.throw(error)
            else:
                ref = steps.send(value)
    except StopIteration as end:
        return end.value


async def _run_async(steps: _Steps) -> Any:
    try:
        ref = next(steps)
        while True:
            try:
                value = await (_outcome(ref.ref) if type(ref) is _Putting else ref)
            except BaseException as error:
                ref = steps.throw(error)
            else:
                ref = steps.send(value)
    except StopIteration as end:
        return end.value


async def _linger(ref: Any) -> "asyncio.Future[Any]":
    """Waits for a call through any more cancels, as its caller is leaving already."""
    future: asyncio.Future[Any] = asyncio.ensure_future(ref)
    deadline = time.monotonic() + _LINGER_SECONDS
    while (left := deadline - time.monotonic()) > 0:
        # A loop that is closing cancels all its tasks.
        future = asyncio.ensure_future(ref) if future.cancelled() else future
        if future.done():
            future.exception()
            break
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.wait([future], timeout=left)
    future.cancel()
    return future


async def _outcome(ref: Any) -> Any:
    """A put that has succeeded says so, as a retry would double its item."""
    try:
        return await ref
    except asyncio.CancelledError:
        future, task = await _linger(ref), asyncio.current_task()
        if not (task and future.done()) or future.cancelled() or future.exception():
            raise
        if not future.result():
            raise
    asked = task.cancelling()

    def cancel_again() -> None:
        # A timeout takes its cancel back as its block ends.
        if task.cancelling() >= asked and task.cancel():
            task.uncancel()

    asyncio.get_running_loop().call_soon(cancel_again)
    return True


def _wait(call: Any) -> _Steps:
    try:
        return (yield call)
    except BaseException:
        with contextlib.suppress(RuntimeError):  # The client has shut down.
            _core.cancel(call)
        raise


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

    def _put(self, item: Any, left: float | None) -> _Steps:
        # A ref stands for its value, as in any call.
        parcels = _pack([(yield item) if isinstance(item, _core.ObjectRef) else item])
        while not (yield _Putting(self.actor.put.remote(parcels))):
            if left == 0:
                raise Full
            left = yield from _wait(self.actor.await_room.remote(left))

    def _take(self, count: int, left: float | None, owed: list[Any]) -> _Steps:
        """The caller must wait for the calls in `owed`, or its exit could end them."""
        while True:
            taken = self.actor.take.remote(count)
            try:
                parcels = yield taken
            except BaseException as error:
                if not isinstance(error, RayActorError):
                    self._put_back(taken, owed)
                raise
            if parcels is not None:
                return self._unpack(parcels, owed)
            if left == 0:
                raise Empty
            left = yield from _wait(self.actor.await_item.remote(left))

    def _unpack(self, parcels: list[_Parcel], owed: list[Any]) -> list[Any]:
        items: list[Any] = []
        try:
            for pickle, refs, _ in parcels:
                items.append(_core.unpack(pickle, refs))
        except BaseException as error:
            # One that cannot be loaded would stop every later `get`, so the error takes its place.
            if isinstance(error, Exception):
                del parcels[len(items)]
            self._put_back(parcels, owed)
            raise
        return items

    def _put_back(self, parcels: Any, owed: list[Any]) -> None:
        with contextlib.suppress(RuntimeError):  # The client has shut down.
            owed.append(self.actor.put_back.remote(parcels))

    def _get(self, count: int, left: float | None) -> list[Any]:
        owed: list[Any] = []
        try:
            items: list[Any] = _run(self._take(count, left, owed))
            return items
        finally:
            for ref in owed:
                with contextlib.suppress(Exception):
                    _core.wait([ref], timeout=_LINGER_SECONDS)

    def put(self, item: Any, block: bool = True, timeout: float | None = None) -> None:
        _run(self._put(item, _patience(block, timeout)))

    def get(self, block: bool = True, timeout: float | None = None) -> Any:
        return self._get(1, _patience(block, timeout))[0]

    async def put_async(self, item: Any, block: bool = True, timeout: float | None = None) -> None:
        await _run_async(self._put(item, _patience(block, timeout)))

    async def get_async(self, block: bool = True, timeout: float | None = None) -> Any:
        owed: list[Any] = []
        try:
            return (await _run_async(self._take(1, _patience(block, timeout), owed)))[0]
        except (asyncio.CancelledError, Exception):
            for ref in owed:
                await _linger(ref)
            raise

    def put_nowait(self, item: Any) -> None:
        self.put(item, block=False)

    def get_nowait(self) -> Any:
        return self.get(block=False)

    def put_nowait_batch(self, items: Iterable[Any]) -> None:
        """Puts all, or none."""
        if not _core.get(self.actor.put.remote(_pack(items))):
            raise Full

    def get_nowait_batch(self, num_items: int) -> list[Any]:
        """Gets so many, or none."""
        if num_items < 0:
            raise ValueError("num_items must be at least 0")
        return self._get(num_items, 0)

    def shutdown(self, force: bool = False, grace_period_s: float = 5) -> None:
        """Ends the queue's actor. Without `force`, the calls that were made before come first."""
        if self.actor is not None:
            if not force:
                _core.wait([self.actor.await_takers.remote()], timeout=grace_period_s)
            actor.kill(self.actor)
        self.actor = None
