"""Tasks for the tests to step through and to stop in."""

import asyncio
import difflib
import functools
import os
import pathlib
import sys
import threading
import time

import hopstep


def double(x):
    twice = x * 2  # @double-1
    return twice  # @double-2


def fail(x):
    hidden = x + 1  # @fail-1
    raise ValueError(f"bad {hidden}")  # @fail-2


def factorial(n):
    if n <= 1:  # @factorial-1
        return 1
    smaller = factorial(n - 1)  # @factorial-2
    return n * smaller  # @factorial-3


def count_to(n):
    while n:  # @count-1
        yield n  # @count-2
        n -= 1  # @count-3


async def fetch(x):
    await asyncio.sleep(0.01)  # @fetch-1
    return x + 1  # @fetch-2


@hopstep.remote
def read(task, *args):
    value = hopstep.get(task.remote(*args))  # @read
    return value


@hopstep.remote
def calls(x):  # @calls-def
    """Calls a helper."""  # @calls-doc
    a = double(x)  # @calls-1
    # A comment.  # @calls-comment
    b = a + 1  # @calls-2
    return double(b)  # @calls-3


@hopstep.remote
def loops(n):
    total = 0  # @loops-1
    for i in range(n):  # @loops-2
        total += i  # @loops-3
    squares = [double(i) for i in range(n)]  # @loops-4
    for i in squares: total += i  # fmt: skip  # noqa: E701  # @loops-5
    total += sum(i for i in sorted(squares, key=lambda i: -i))  # @loops-6
    return total  # @loops-7


@hopstep.remote
def catches(x):
    try:
        fail(x)  # @catches-1
    except ValueError:  # @catches-2
        x = -x  # @catches-3
    return x


@hopstep.remote
def raises(x):
    return fail(x)


@hopstep.remote
def recurses(n):
    return factorial(n)


@hopstep.remote
def generates(n):
    seen = []
    for value in count_to(n):  # @generates-1
        seen.append(value)  # @generates-2
    return seen  # @generates-3


@hopstep.remote
async def awaits(x):
    a = await fetch(x)  # @awaits-1
    b, c = await asyncio.gather(fetch(a), asyncio.sleep(0, 5))  # @awaits-2
    return b + c  # @awaits-3


@hopstep.remote
def spans_lines(x):
    seen = []
    values = [  # @spans-1
        seen.append(x),
        seen.append(x + 1),  # @spans-2
    ]  # @spans-3
    with threading.Lock():  # @spans-4
        values.clear()
    return seen


@hopstep.remote
def starts_thread(x):
    results = []
    thread = threading.Thread(target=lambda: results.append(double(x)))
    thread.start()
    thread.join()
    return results


def passed_through(function):
    @functools.wraps(function)
    def wrapper(*args):
        return function(*args)

    return wrapper


@hopstep.remote
@passed_through
def decorated(x):
    return x + 1  # @decorated


@hopstep.remote
def hardcoded(x):
    breakpoint()  # @hardcoded
    return hopstep.get(decorated.remote(x))


@hopstep.remote
def launches(x):
    ref = calls.remote(x)  # @launches-1
    value = hopstep.get(ref)  # @launches-2
    return value  # @launches-3


@hopstep.remote
def gathers(n):
    refs = [calls.remote(i) for i in range(n)]  # @gathers-1
    values = [hopstep.get(ref) for ref in refs]  # @gathers-2
    return values  # @gathers-3


@hopstep.remote
def lingers(count, flag):
    refs = [calls.remote(i) for i in range(count)] + [await_flag(flag)]  # @lingers-1
    return hopstep.get(refs[:count])  # @lingers-2


def await_flag(flag):
    while not os.path.exists(flag):
        time.sleep(0.01)


@hopstep.remote
def polls(started, flag):
    with open(started, "w") as file:
        file.write(hopstep.current().task_id)
    while not os.path.exists(flag):
        seconds = 0.01  # @polls-1
        time.sleep(seconds)  # @polls-2
    return "done"


@hopstep.remote
def spins(started, flag):
    with open(started, "w") as file:
        file.write(hopstep.current().task_id)
    while not pathlib.Path(flag).exists():
        pass
    return "done"


@hopstep.remote
def sleeps(started, seconds, after):
    with open(started, "w") as file:
        file.write(hopstep.current().task_id)
    time.sleep(seconds)  # @sleeps-1
    os.mkdir(after)  # @sleeps-2
    return "done"


@hopstep.remote
def tracing_left(x):
    double(x)  # @left
    tools = [sys.monitoring.get_tool(i) for i in range(6)] if hasattr(sys, "monitoring") else []
    return [tool for tool in (*tools, sys.gettrace(), sys._getframe().f_trace) if tool]


@hopstep.remote
def wanders(n):
    """Runs some of everything, the standard library too."""
    results = []
    for i in range(n):
        results.append(factorial(i % 4) + sum(double(j) for j in count_to(2)))
        results.append(difflib.SequenceMatcher(None, "lane", f"plan{i}").ratio())
        try:
            fail(i)
        except ValueError as error:
            results.append(str(error))
    return results


@hopstep.remote(max_retries=0)
def burns(passes):
    total = 0
    for i in range(passes):
        total += i % 3  # @burns
    return total


@hopstep.remote
def times_burning(passes):
    started = time.monotonic()
    burns.__wrapped__(passes)
    return time.monotonic() - started


@hopstep.remote
def priced(order, rate=2, *extras, rush=False):
    return rate
