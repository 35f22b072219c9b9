"""Tasks that would notice a careless debugger."""

import os
import random
import sys
import warnings

import hopstep


@hopstep.remote
def reads_pipe(path):
    os.mkfifo(path)
    pipe = os.open(path, os.O_RDWR | os.O_NONBLOCK)
    os.write(pipe, b"order")
    order = os.read(pipe, 5)  # @pipe
    os.close(pipe)
    return order


@hopstep.remote
def records_warnings():
    with warnings.catch_warnings(record=True) as seen:
        warnings.simplefilter("always")
        filters = list(warnings.filters)
        lane = "X"  # @warnings
        return lane, [str(warning.message) for warning in seen], filters == warnings.filters


@hopstep.remote
def recurses_freely():
    limit = sys.getrecursionlimit()
    sys.setrecursionlimit(10**8)
    x = 1  # @recurses
    sys.setrecursionlimit(limit)
    return x, hopstep.current().attempt


@hopstep.remote
def draws():
    random.seed(7)
    return random.random()  # @draws


@hopstep.remote
def plain_data():
    number, big, real, text, data = 7, 10**30, -2.5, "Lane é", b"ab"
    items, pair, table = [1, "a", None], (0, 1.5), {"km": 12, 1: [2], (0, 1.5): None}
    kinds, nothing, span = {1}, None, range(3)
    return locals()  # @plain
