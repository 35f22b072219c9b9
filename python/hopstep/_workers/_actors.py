"""An actor's instance, with the threads or the event loop that run its methods."""

import asyncio
import concurrent.futures
import contextlib
import contextvars
import inspect
import sys
import threading
import traceback
from typing import Any

from hopstep import _core, actor
from hopstep._pickles import _renewals

_ASYNC_CONCURRENCY = 1000
# Methods that every actor has.
BUILT_IN = {"__ray_ready__": lambda: True, "__ray_terminate__": actor.exit_actor}


def live(remote_class: type, concurrency: int | None, /, *args: Any, **kwargs: Any) -> None:
    """Serves calls until the attempt is interrupted."""
    plain = actor._plain_class(remote_class)
    if (turn := _core.turn()) and turn.script:
        _renewals.note_globals(turn.script.names)
    if inspect.getmembers(plain, inspect.iscoroutinefunction):
        asyncio.run(_serve_async(plain, concurrency or _ASYNC_CONCURRENCY, args, kwargs))
    elif concurrency and concurrency > 1:
        _serve_threaded(_construct(plain, args, kwargs), concurrency)
    else:
        instance = _construct(plain, args, kwargs)
        while True:
            for letter in _core.next_mail(1)[0]:
                _run(instance, letter)


def _construct(plain: type, args: tuple[Any, ...], kwargs: dict[str, Any]) -> object:
    try:
        instance = plain(*args, **kwargs)
        _core.end_constructor(None)
    except BaseException as error:
        _fail_to_construct(error)
        raise
    return instance


async def _construct_async(plain: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> object:
    if not inspect.iscoroutinefunction(plain.__init__):
        return _construct(plain, args, kwargs)
    try:
        instance = plain.__new__(plain, *args, **kwargs)
        await instance.__init__(*args, **kwargs)
        _core.end_constructor(None)
    except BaseException as error:
        _fail_to_construct(error)
        raise
    return instance


def _fail_to_construct(error: BaseException) -> None:
    _core.end_constructor(error)
    below = error.__traceback__ and error.__traceback__.tb_next
    text = "".join(traceback.format_exception(type(error), error, below))
    why = f"its constructor raised an exception\n\n{text}"
    _core.end_actor(why.encode(errors="replace").decode())


def _fail(letter: _core.Letter, error: BaseException) -> None:
    letter.fail(error.with_traceback(error.__traceback__ and error.__traceback__.tb_next))


def _run(instance: object, letter: _core.Letter) -> None:
    try:
        method, args, kwargs = letter.open(instance)
        letter.answer(method(*args, **kwargs))
    except BaseException as error:
        _fail(letter, error)


def _adopt(constructors: contextvars.Context) -> None:
    for variable, value in constructors.items():
        variable.set(value)
    _own_decimal_context()


def _own_decimal_context() -> None:
    """It is changed in place, so calls that overlap must not share one."""
    if hasattr(decimal := sys.modules.get("decimal"), "setcontext"):
        decimal.setcontext(decimal.getcontext().copy())  # type: ignore[union-attr]


def _serve_threaded(instance: object, threads: int) -> None:
    pool = concurrent.futures.ThreadPoolExecutor(
        threads, initializer=_adopt, initargs=(contextvars.copy_context(),)
    )
    calls: dict[int, Any] = {}
    busy: set[int] = set()

    def run(letter: _core.Letter) -> None:
        busy.add(threading.get_ident())
        try:
            _run(instance, letter)
        finally:
            busy.discard(threading.get_ident())

    try:
        while True:
            _start(calls, lambda letter: pool.submit(run, letter), *_core.next_mail(threads))
    finally:
        pool.shutdown(wait=False, cancel_futures=True)
        import ctypes

        # Only this thread has had the interrupt, and the process's exit would wait for the others.
        for thread in busy.copy():
            ctypes.pythonapi.PyThreadState_SetAsyncExc(
                ctypes.c_ulong(thread), ctypes.py_object(KeyboardInterrupt)
            )


def _start(
    calls: dict[int, Any], start: Any, letters: list[_core.Letter], cancelled: list[int]
) -> None:
    def end(future: Any, number: int, letter: _core.Letter) -> None:
        del calls[number]
        if future.cancelled():
            letter.skip()

    for letter in letters:
        number = letter.number
        calls[number] = future = start(letter)
        future.add_done_callback(lambda it, number=number, letter=letter: end(it, number, letter))
    for number in cancelled:
        if future := calls.get(number):
            future.cancel()


async def _serve_async(
    plain: type, most: int, args: tuple[Any, ...], kwargs: dict[str, Any]
) -> None:
    instance, turns, loop = (
        await _construct_async(plain, args, kwargs),
        asyncio.Semaphore(most),
        asyncio.get_running_loop(),
    )
    calls: dict[int, Any] = {}
    # The mail thread's is empty. Each call's task copies this one.
    context = contextvars.copy_context()

    async def run(letter: _core.Letter) -> None:
        try:
            _own_decimal_context()
            async with turns:
                method, args, kwargs = letter.open(instance)
                value = method(*args, **kwargs)
                letter.answer(await value if inspect.iscoroutine(value) else value)
        except BaseException as error:
            # The instance is ending, and `asyncio.run` has cancelled its calls.
            with contextlib.suppress(
                *[KeyboardInterrupt] * isinstance(error, asyncio.CancelledError)
            ):
                _fail(letter, error)

    def fetch() -> None:
        with contextlib.suppress(KeyboardInterrupt, RuntimeError):  # The instance has ended.
            while True:
                loop.call_soon_threadsafe(
                    _start,
                    calls,
                    lambda it: loop.create_task(run(it)),
                    *_core.next_mail(most),
                    context=context,
                )

    threading.Thread(target=fetch, name="hopstep-mail", daemon=True).start()
    await loop.create_future()
