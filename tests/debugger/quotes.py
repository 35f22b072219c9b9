"""A pricing service for catches to look at. Order 7 gets a wrong price."""

import asyncio
import functools
import multiprocessing
import sys
import time
import weakref
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import hopstep


@dataclass
class Quote:
    total: int
    card: str = field(default="hunter2", repr=False)


class Shy:
    def __init__(self, delay=0):
        self.delay, self.shown, self.card = delay, 0, "hunter2"

    def __repr__(self):
        self.shown += 1
        time.sleep(self.delay)
        return f"<Shy {self.delay}>"


def surcharge(base):
    amount = base * 3 if base == 700 else base // 10
    return amount  # @surcharge


def total_of(order):
    return order * 100 + surcharge(order * 100)


@hopstep.remote(num_cpus=0)
def quote(order):
    base = order * 100  # @base
    extra = surcharge(base)  # @extra
    return Quote(base + extra)  # @quoted


@hopstep.remote(num_cpus=0)
def basket(order):
    return hopstep.get(quote.remote(order)).total  # @basket


def logged(function):
    @functools.wraps(function)
    def wrapper(*args, **kwargs):
        return function(*args, **kwargs)

    return wrapper


@hopstep.remote(num_cpus=0)
@logged
def decorated(order):
    return total_of(order)


@hopstep.remote(num_cpus=0)
async def awaiting(order):
    await asyncio.sleep(0.001)
    return total_of(order)


@hopstep.remote(num_cpus=0)
def threaded(order):
    with ThreadPoolExecutor() as pool:
        return pool.submit(total_of, order).result()


@hopstep.remote(shares_process=True)
def sharing(order):
    with ThreadPoolExecutor() as pool:
        return pool.submit(total_of, order).result()


def descend(depth, order):
    return descend(depth - 1, order) if depth else total_of(order)


@hopstep.remote(num_cpus=0)
def deep(order, depth=300):
    sys.setrecursionlimit(depth + 1000)
    return descend(depth, order)


@hopstep.remote(num_cpus=0)
def forking(order):
    with multiprocessing.get_context("fork").Pool(1) as pool:
        return pool.apply(total_of, (order,))


@hopstep.remote(num_cpus=0)
def failing(order):
    reason = f"no lane for {order}"
    raise LookupError(reason)  # @failing


@hopstep.remote(num_cpus=0)
def showing(delay):
    shy, legs = Shy(delay), [1]
    others = [Shy(delay) for _ in range(2)]
    began = time.monotonic()
    legs.append(2)  # @showing
    shy.delay = 99
    return time.monotonic() - began, shy.shown + others[0].shown


class Tariff:
    def __getitem__(self, zone):
        return zone  # @tariff


@hopstep.remote(num_cpus=0)
def zones():
    tariff = Tariff()
    return sum(tariff[zone] for zone in range(500))


class Parcel:
    def is_freed(self, *rest, spare=None, **named):
        ref = weakref.ref(self)
        del self
        return ref() is None  # @freed


def grown(array):
    array.resize(10)
    return len(array) == 10


@hopstep.remote(num_cpus=0)
def passing_temporaries():
    """Each is true only if the callee has the one reference to its argument."""
    import numpy

    is_freed = Parcel.is_freed

    def generated():
        yield is_freed(Parcel())

    async def awaited():
        await asyncio.sleep(0)
        return is_freed(Parcel())

    found = [grown(numpy.zeros(3)), Parcel().is_freed(), is_freed(spare=1, self=Parcel())]
    found += [*generated(), asyncio.run(awaited()), *[is_freed(Parcel()) for _ in range(50)]]
    found += [is_freed(Parcel(), 1), is_freed(Parcel(), lane=2)]
    for _ in range(2):
        with open(__file__):
            try:
                raise KeyError
            except KeyError:
                found.append(descend(300, 1) and is_freed(Parcel()))
    return found


def is_watched():
    if sys.version_info >= (3, 12):
        return any(sys.monitoring.get_tool(tool) for tool in range(6))
    from ctypes import PYFUNCTYPE, c_void_p, cast, pythonapi

    interpreter = PYFUNCTYPE(c_void_p)(("PyInterpreterState_Get", pythonapi))()
    evaluator = PYFUNCTYPE(c_void_p, c_void_p)(("_PyInterpreterState_GetEvalFrameFunc", pythonapi))
    return evaluator(interpreter) != cast(pythonapi._PyEval_EvalFrameDefault, c_void_p).value


watched = hopstep.remote(is_watched)


@hopstep.remote(num_cpus=0)
def outlasts_catch(began):
    assert is_watched()
    began.touch()
    while is_watched():
        time.sleep(0.01)
    return total_of(7)
