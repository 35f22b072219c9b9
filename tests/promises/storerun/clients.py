"""Clients that save jobs and read them, and record each call with its answer."""

import contextlib
import json
import os
import random
import subprocess
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import hopstep

CLIENTS, THREADS = 2, 4
AUDIT_WITHIN = 120


def note(folder, **row):
    with (folder / f"record-{os.getpid()}.jsonl").open("a") as file:
        file.write(json.dumps(row) + "\n")
    return row


def read(folder):
    texts = (file.read_text() for file in folder.glob("record-*.jsonl"))
    return [json.loads(line) for text in texts for line in text.split("\n")[:-1]]


def call(folder, work, **row):
    row["sent"] = time.monotonic()
    try:
        row["got"] = work()
    except Exception as error:
        row["error"] = f"{type(error).__name__}: {error}"
    return note(folder, done=time.monotonic(), **row)


def submit(folder, key, seconds=0, padding=0):
    def draw(tag, seconds, padding):
        time.sleep(seconds)
        return [tag, uuid.uuid4().hex]

    tag = uuid.uuid4().hex
    saving = lambda: hopstep.submit(draw, tag, seconds, bytes(padding), key=key).id  # noqa: E731
    return call(folder, saving, op="submit", key=key, tag=tag).get("got")


def result(folder, job, timeout, op="result"):
    call(folder, lambda: hopstep.job(job).result(timeout), op=op, job=job)


def use(folder, draw, jobs):
    while True:
        # All clients race for the keys of the moment, and come back to earlier ones.
        tick = int(time.monotonic() * 10) - draw.choice([0, 0, draw.randrange(300)])
        key = draw.choice([None, f"order {tick}"])
        seconds, padding = draw.choice([0] * 19 + [0.5]), draw.choice([0] * 19 + [300_000])
        if job := submit(folder, key, seconds, padding):
            jobs.append(job)
            if draw.random() < 0.8:
                result(folder, job, 5)
        time.sleep(0.01)


def read_back(folder, draw, jobs):
    """It has a thread of its own, as `submit` blocks while saving waits."""
    while True:
        if jobs:
            result(folder, draw.choice(jobs[-draw.choice([9, 999]) :]), draw.choice([0, 0.3]))
        time.sleep(0.02)


@contextlib.contextmanager
def running(file, folder, seed):
    with contextlib.ExitStack() as stack:
        for client in range(CLIENTS):
            command = [sys.executable, __file__, file, folder, f"{seed} {client}"]
            process = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE))
            stack.callback(process.kill)
        yield


def audit(files, folder):
    """Reads every job, each through one of these cluster files."""
    jobs = sorted({row["got"] for row in read(folder) if row["op"] == "submit" and "got" in row})
    for place, file in enumerate(files):
        hopstep.init(str(file))
        with ThreadPoolExecutor(8) as pool:
            for job in jobs[place :: len(files)]:
                pool.submit(result, folder, job, AUDIT_WITHIN, "audit")
        hopstep.shutdown()


if __name__ == "__main__":
    cluster, folder, seed = sys.argv[1:]
    hopstep.init(cluster)
    jobs = []
    for thread, work in enumerate([read_back] + [use] * THREADS):
        given = Path(folder), random.Random(f"{seed} {thread}"), jobs
        threading.Thread(target=work, args=given, daemon=True).start()
    sys.stdin.read()
    os._exit(0)
