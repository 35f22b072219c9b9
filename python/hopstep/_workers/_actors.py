"""An actor's instance, with the threads or the event loop that run its methods."""

import asyncio
import concurrent.futures
import contextlib
import contextvars
import inspect
import threading
import traceback
from typing import Any

from hopstep import _core, actor
from hopstep._pickles import _actor_globals
from hopstep._workers import _contexts

_ASYNC_CONCURRENCY = 1000
# Methods that every actor has.
BUILT_IN = {"__ray_ready__": lambda: True, "__ray_terminate__": actor.exit_actor}


def live(remote_class: type, concurrency: int | None, /, *args: Any, **kwargs: Any) -> None:
    """Serves calls until the attempt is interrupted."""
    plain = actor._plain_class(remote_class)
    turn = _core.turn()
    _actor_globals.begin(turn.script.names if turn and turn.script else None)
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


def _serve_threaded(instance: object, threads: int) -> None:
    constructors, this_thread = _contexts.end_constructor(instance), threading.local()

    def begin() -> None:
        this_thread.context = contextvars.Context()
        for it in constructors:
            this_thread.context.run(it.apply)

    def run_in(context: contextvars.Context, letter: _core.Letter) -> None:
        _contexts.take()
        call = _contexts.begin_call(context)
        try:
            _run(instance, letter)
        finally:
            _contexts.end_call(call, is_held=True)

    pool = concurrent.futures.ThreadPoolExecutor(threads, initializer=begin)
    calls: dict[int, Any] = {}
    busy: set[int] = set()

    def run(letter: _core.Letter) -> None:
        busy.add(threading.get_ident())
        try:
            this_thread.context.run(run_in, this_thread.context, letter)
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
    _contexts.end_constructor(instance)

    def start(letter: _core.Letter) -> asyncio.Task[None]:
        taken, own = _contexts.take(), context.copy()
        return loop.create_task(run(letter, own, taken), context=own)

    async def run(letter: _core.Letter, own: contextvars.Context, taken: int) -> None:
        call: list[contextvars.Context] = []
        try:
            async with turns:
                # A call before it may have run a set-up since `own` was made.
                _contexts.apply_kept(taken)
                call = _contexts.begin_call(own)
                method, args, kwargs = letter.open(instance)
                value = method(*args, **kwargs)
                letter.answer(await value if inspect.iscoroutine(value) else value)
        except BaseException as error:
            # The instance is ending, and `asyncio.run` has cancelled its calls.
            with contextlib.suppress(
                *[KeyboardInterrupt] * isinstance(error, asyncio.CancelledError)
            ):
                _fail(letter, error)
        finally:
            _contexts.end_call(call, is_held=False)

    def fetch() -> None:
        with contextlib.suppress(KeyboardInterrupt, RuntimeError):  # The instance has ended.
            while True:
                loop.call_soon_threadsafe(
                    _start,
                    calls,
                    start,
                    *_core.next_mail(most),
                    context=context,
                )

    threading.Thread(target=fetch, name="hopstep-mail", daemon=True).start()
    await loop.create_future()
