"""The clients of `soak.py`: `python soak_traffic.py FOLDER ROLE`. They note every job."""

import hashlib
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import hopstep
from hopstep.debug import Session
from hopstep.kestrel.local import HOPSTEP

PATIENCE = 60
Job = Callable[[str], None]


def digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def parts(tag: str) -> list[bytes]:
    rng = random.Random(tag)
    count = min(32, int(2 * rng.paretovariate(1.5)))
    return [rng.randbytes(rng.randrange(200, 20_000)) for _ in range(count)]


def right(tag: str) -> list[str]:
    return [digest(part) for part in parts(tag)]


@hopstep.remote(max_retries=20)
def leaf(tag: str, part: bytes) -> str:
    print(tag, part[:2000].hex())
    return digest(part)


@hopstep.remote(max_retries=20)
def tree(tag: str) -> list[str]:
    return hopstep.get([leaf.remote(tag, part) for part in parts(tag)])


@hopstep.remote(max_retries=20)
def route(tag: str) -> str:
    ref = leaf.remote(tag, b"")
    return tag + hopstep.get(ref)


@hopstep.remote(max_retries=20)
def refuse(tag: str) -> None:
    raise KeyError(tag)


@hopstep.remote(max_retries=20)
def book(tag: str) -> str:
    with tempfile.TemporaryFile("w+") as ledger:
        ledger.write(tag)
    return tag


class Counter:
    def __init__(self) -> None:
        self.born, self.count = time.time(), 0

    def add(self, tag: str) -> tuple[str, float, int]:
        self.count += 1
        return tag, self.born, self.count


def plain(tag: str) -> None:
    ref = tree.options(labels={"order": tag}).remote(tag)
    assert hopstep.get(ref, timeout=PATIENCE) == right(tag)


def saved(tag: str) -> None:
    assert hopstep.submit(tree, tag, key=tag).result(PATIENCE) == right(tag)


def large(tag: str) -> None:
    data = random.Random(tag).randbytes(5 << 20)
    assert hopstep.get(leaf.remote(tag, hopstep.put(data)), timeout=PATIENCE) == digest(data)


def failing(tag: str) -> None:
    error = refuse.remote(tag).future().exception(PATIENCE)
    assert isinstance(error, KeyError), error
    assert tag in str(error)


def logs(tag: str) -> None:
    ref = leaf.options(node="n1").remote(tag, b"\xab")
    hopstep.get(ref, timeout=PATIENCE)
    command = [*HOPSTEP, "logs", hopstep.job(ref).id]
    assert f"{tag} ab" in subprocess.run(command, capture_output=True, text=True).stdout


def calls_of(counter: Any) -> Job:
    """No count comes twice, whether calls are sent again or the actor restarts."""
    last = (0.0, 0)

    def call(tag: str) -> None:
        nonlocal last
        for echo, *state in hopstep.get([counter.add.remote(tag) for _ in range(10)]):
            assert echo == tag
            assert tuple(state) > last
            last = tuple(state)

    return call


def step(session: Session, tag: str) -> None:
    with session.marking():
        ref = route.options(node="n1").remote(tag)
    point = session.wait(timeout=PATIENCE)
    try:
        child = point.into()
        assert (child.function, child.eval("tag")) == ("leaf", repr(tag))
        assert child.follow().task_id == point.task_id
    finally:
        while not hopstep.wait([ref], timeout=0)[0]:
            session.resume_all()
            time.sleep(0.002)
    assert hopstep.get(ref) == tag + digest(b"")


def copy(session: Session, tag: str) -> None:
    catch = session.catch("book", f"tag == {tag!r}", copy=True)
    try:
        assert hopstep.get(book.options(node="n11").remote(tag), timeout=PATIENCE) == tag
        assert session.wait(timeout=PATIENCE).next().eval("tag") == repr(tag)
    finally:
        catch.remove()
        session.resume_all()


def debug(session: Session, tag: str) -> None:
    step(session, tag)
    if random.Random(tag).random() < 0.2:
        copy(session, tag)


def note(folder: Path, kind: str, job: Job, due: float) -> None:
    row = {"kind": kind, "due": due, "error": None}
    try:
        job(f"{kind}-{due}")
    except Exception as error:
        row["error"] = repr(error)[:300]
    with (folder / "jobs.jsonl").open("a") as file:
        file.write(json.dumps(row | {"took": time.time() - due}) + "\n")


def offer(folder: Path, kind: str, job: Job, rate: float, at_once: int) -> None:
    """An open loop: a job is timed from when it was due."""
    rng = random.Random(kind)
    gaps = iter(partial(rng.expovariate, rate), None)
    with ThreadPoolExecutor(at_once) as pool:
        for due in itertools.accumulate(gaps, initial=time.time()):
            time.sleep(max(0, due - time.time()))
            if (folder / "stop").exists():
                return
            pool.submit(note, folder, kind, job, due)


def main(folder: Path, role: str) -> None:
    hopstep.init(record=True)
    if role == "service":
        actor: Any = hopstep.remote(Counter)
        counter = actor.options(max_restarts=-1, max_task_retries=-1).remote()
        streams = [
            ("plain", plain, 20, 128),
            ("saved", saved, 1, 16),
            ("actor", calls_of(counter), 5, 1),
            ("failing", failing, 1, 8),
            ("large", large, 0.2, 2),
            ("logs", logs, 0.1, 2),
        ]
        with ThreadPoolExecutor(len(streams)) as pool:
            list(pool.map(lambda stream: offer(folder, *stream), streams))
        return
    with Session() as session:
        session.break_at("route")
        if role == "engineer":
            offer(folder, role, partial(debug, session), 1, 1)
            return
        note(folder, "first", plain, time.time())
        if role == "doomed":
            with session.marking():
                _paused = route.options(node="n1").remote(role)
            session.wait(timeout=PATIENCE)
            os.kill(os.getpid(), signal.SIGKILL)
        note(folder, role, partial(debug, session), time.time())


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
