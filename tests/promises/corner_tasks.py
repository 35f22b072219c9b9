"""Tasks for `test_promise_corners.py`. `log` is a file that gets a line for each execution."""

import ctypes
import os
import time

import hopstep


def started(log):
    with open(log, "a") as file:
        file.write(hopstep.current().node + "\n")


@hopstep.remote(max_retries=-1)
def leaf(log):
    started(log)
    answer = 42  # @leaf
    return answer


@hopstep.remote
def chain(log, nodes):
    """One generation on each of the nodes, and the last is the leaf."""
    if nodes[1:]:
        return hopstep.get(chain.options(node=nodes[0]).remote(log, nodes[1:]))
    return hopstep.get(leaf.options(node=nodes[0]).remote(log))  # @launch


@hopstep.remote
def bequeath(log, node):
    return leaf.options(node=node).remote(log)


@hopstep.remote
def hog(log, seconds):
    """Stays in C code that keeps the interpreter's lock."""
    started(log)
    ctypes.PyDLL(None).sleep(seconds)


@hopstep.remote
def nap(seconds):
    time.sleep(seconds)
    return seconds


@hopstep.remote
def race():
    slow = nap.remote(2)
    fast = nap.remote(0.05)  # @between
    return hopstep.get(hopstep.wait([slow, fast])[0][0])


@hopstep.remote
def read_by_future(log):
    ref = leaf.remote(log)
    return ref.future().result()  # @future


@hopstep.remote
def draw(log):
    """A different value on each run, once the test has made the file `log.go`."""
    started(log)
    deadline = time.monotonic() + 60
    while not os.path.exists(f"{log}.go") and time.monotonic() < deadline:
        time.sleep(0.01)
    return os.urandom(8).hex()


@hopstep.remote
def witness(log, value):
    with open(f"{log}.read", "a") as file:
        file.write(value + "\n")
    return value


@hopstep.remote
def bequeath_with_a_witness(log):
    ref = draw.options(node="n2").remote(log)
    return [ref, witness.options(node="n3").remote(log, ref)]
