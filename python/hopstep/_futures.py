"""Refs as awaitables and futures."""

import asyncio
import concurrent.futures
import contextlib
from collections.abc import Coroutine
from typing import Any, TypeVar

from hopstep import _core

T = TypeVar("T")


def run(coroutine: Coroutine[Any, Any, T]) -> T:
    """Runs an `async def` task."""
    return asyncio.run(coroutine)


async def value_of(ref: "_core.ObjectRef[T]") -> T:
    loop = asyncio.get_running_loop()
    ready = asyncio.Event()

    def wake() -> None:
        with contextlib.suppress(RuntimeError):  # The loop has closed.
            loop.call_soon_threadsafe(ready.set)

    request = _core.when_ready(ref, wake)
    try:
        await ready.wait()
    finally:
        _core.withdraw(ref, request)
    return _core.get(ref)


def future_of(ref: "_core.ObjectRef[T]") -> "concurrent.futures.Future[T]":
    future: concurrent.futures.Future[T] = concurrent.futures.Future()
    future.set_running_or_notify_cancel()

    def resolve() -> None:
        try:
            future.set_result(_core.get(ref))
        except BaseException as error:
            future.set_exception(error)

    _core.when_ready(ref, _core.owned(resolve))
    return future
