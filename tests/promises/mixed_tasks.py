"""The tasks of `mixed_run.py`. Each notes its start, and returns a value that names its call."""

import json
import os
import time
import uuid

import hopstep


def note(log, what, **row):
    row |= {"what": what, "t": time.time()}
    file = os.open(log, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    try:
        os.write(file, json.dumps(row).encode() + b"\n")
    finally:
        os.close(file)


def began(log, tag, what="start"):
    me = hopstep.current()
    note(log, what, tag=tag, node=me.node, attempt=me.attempt, pid=os.getpid())


@hopstep.remote
def work(log, tag, shape):
    """`shape` is (seconds, options, children). The nonce tells two executions apart."""
    began(log, tag)
    seconds, _, children = shape
    refs = [
        work.options(**child[1]).remote(log, f"{tag}.{index}", child)
        for index, child in enumerate(children)
    ]
    time.sleep(seconds)
    below = [tags for tags, _ in hopstep.get(refs)]
    began(log, tag, "end")
    return [tag, below], uuid.uuid4().hex


def right(tag, shape):
    return [tag, [right(f"{tag}.{index}", child) for index, child in enumerate(shape[2])]]


def inspected(tag):
    return tag


@hopstep.remote(max_retries=20)
def chain(log, tag, depth):
    began(log, f"{tag}/{depth}")
    if depth:
        return hopstep.get(chain.remote(log, tag, depth - 1))
    inspected(tag)
    began(log, f"{tag}/0", "passed")
    return [tag, []], uuid.uuid4().hex
