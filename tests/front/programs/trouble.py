"""Runs the task that its first argument names on n1, and prints how that ended."""

import os
import sys
import time

import hopstep


class Loud:
    def __repr__(self):
        return "\x1b[2J\x9b\x07loud"


@hopstep.remote
def hostile(folder):
    loud, table = Loud(), {"\x1b]0;title\x07": list(range(5000))}
    return len(table)  # @hostile


@hopstep.remote
def failing(folder):
    divisor = 0
    return 1 / divisor  # @divide


@hopstep.remote
def gated(folder):
    turns = 0  # @gated
    while not os.path.exists(os.path.join(folder, "open")):
        time.sleep(0.02)
        turns += 1  # @turn
    return "opened"


@hopstep.remote
def tiny(number):
    return number  # @tiny


@hopstep.remote
def crowd(folder):
    return sum(hopstep.get([tiny.remote(number) for number in range(40)]))


@hopstep.remote
def fickle(folder):
    return hopstep.get(tiny.options(node="n2").remote(time.time()))


hopstep.init()
print("pid", os.getpid(), flush=True)
try:
    print("result", hopstep.get(globals()[sys.argv[1]].options(node="n1").remote(os.getcwd())))
except ZeroDivisionError as error:
    print("raised", type(error).__name__)
