"""What `actor_run.py` runs on the cluster. Each execution leaves a row."""

import asyncio
import itertools
import os
import time

from mixed_tasks import note

import hopstep

PATIENCE = 120


def read(ref):
    try:
        return hopstep.get(ref, timeout=PATIENCE)
    except Exception as error:
        kinds = [each.__name__ for each in type(error).__mro__ if each.__name__.isidentifier()]
        return {"error": kinds[0], "text": str(error)[-300:]}


class Stamper:
    def __init__(self, log, name):
        self.log, self.name, self.turns = log, name, itertools.count()
        self.epoch = hopstep.current().attempt
        note(log, "born", actor=name, epoch=self.epoch, node=hopstep.current().node)

    def begin(self, caller, number):
        stamp = [self.epoch, next(self.turns)]
        note(self.log, "ran", actor=self.name, caller=caller, number=number, stamp=stamp)
        return stamp

    def stamp(self, caller, number, cargo):
        stamp = self.begin(caller, number)
        time.sleep(0.01)
        return stamp


class AsyncStamper(Stamper):
    async def stamp(self, caller, number, cargo):
        stamp = self.begin(caller, number)
        await asyncio.sleep(0.05)
        return stamp


def call(log, name, handle, caller, sizes):
    """A negative size is that of a ref argument."""
    handle, sent, refs = handle or hopstep.get_actor(name), time.time(), []
    for number, size in enumerate(sizes):
        cargo = bytes(size) if size >= 0 else hopstep.put(bytes(-size))
        refs.append(handle.stamp.remote(caller, number, cargo))
    for number, ref in enumerate(refs):
        note(log, "answer", actor=name, caller=caller, number=number, value=read(ref), sent=sent)


@hopstep.remote(max_retries=20)
def hold(log, tag, thing):
    # A node's life has a session of its own, unless it was evicted and has joined again.
    place = hopstep.current().node, os.getsid(0), thing, *hopstep.get_gpu_ids()
    began = time.time()
    time.sleep(0.2)
    note(log, "held", place=place, began=began)
    return tag


@hopstep.remote(max_retries=20)
def above(tag, *calls):
    """Each of `calls` is a function, its options and its arguments."""
    time.sleep(0.3)
    refs = [function.options(**options).remote(*args) for function, options, args in calls]
    assert hopstep.get(refs) == [tag] * len(refs)
    return tag


@hopstep.remote(max_retries=20)
def pinned(log, tag, pin):
    note(log, "pinned", pin=pin, node=hopstep.current().node)
    return tag


@hopstep.remote(max_retries=20)
def look_up(tables):
    return hopstep.get(tables[0])[0]


@hopstep.remote(max_retries=20)
def chat(log, tag, lines, pause=0):
    node = hopstep.current().node
    note(log, "chats", tag=tag, node=node)
    for number in range(lines):
        # A drain rightly waits for a task, so one that never ends must make way.
        if pause and os.path.exists(f"{log}.{node}.drains"):
            os._exit(1)
        print(tag, number)
        time.sleep(pause)
    return tag
