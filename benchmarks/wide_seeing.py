"""The cases of wide.py that look into production: catches, records and the operator's commands."""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from http.client import HTTPConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from wide_measures import scaled, timed
from wide_program import price, quote, survey

import hopstep

JOBS = 10, 10_000


def command(*words: str) -> bytes:
    return subprocess.check_output([sys.executable, "-m", "hopstep", *words])


def surveyed(count: int, **options: Any) -> Any:
    ref = survey.options(**options).remote(count)
    assert hopstep.get(ref) == 3 * sum(range(count))
    return ref


def catches() -> None:
    from hopstep.debug import Session

    surveyed(count := scaled(50_000))
    with timed("children with no catch", count):
        surveyed(count)
    with Session() as session:
        with timed("setting a catch by value"):
            session.catch("quote", "__return__ < 0", returns=True)
        with timed("children that do not match it", count):
            surveyed(count)
        with timed("a task that matches it, to its stop"):
            ref = quote.remote(-1)
            stop = session.wait()
        assert stop.retval == "-3"
        stop.resume()
        assert hopstep.get(ref) == -3
    for size in 10, 1_000_000:
        with Session() as session:
            with timed(f"a job that holds {size:,} items", 10):
                for _ in range(10):
                    assert hopstep.get(price.remote(scaled(size))) == 3 * scaled(size)
            session.catch("price", returns=True, pause=False, count=10)
            with timed(f"a job that holds {size:,} items, and its snapshot", 10):
                for _ in range(10):
                    assert hopstep.get(price.remote(scaled(size))) == 3 * scaled(size)
                while len(session.snapshots()) < 10:
                    time.sleep(0.001)
            assert all(it.locals()["lanes"].startswith("[0, 1") for it in session.snapshots())


def records() -> None:
    from hopstep.debug import Session

    surveyed(scaled(10_000), record=True)
    for size in JOBS:
        count, name = scaled(size), f"a job of {size:,} tasks"
        with timed(name):
            surveyed(count)
        with timed(f"{name}: recorded"):
            job = hopstep.job(surveyed(count, record=True))
        with Session() as session, tempfile.TemporaryDirectory() as folder:
            with timed(f"{name}: its tree"):
                assert len(session.tasks(job.id, all=True)) == count + 1
            with timed(f"{name}: open"):
                stop = session.open(job.id)
            with timed(f"{name}: next, over the launches"):
                stop = stop.next()
            with timed(f"{name}: back"):
                child = stop.back("refs[-1]")
            assert child.retval == str(3 * (count - 1))
            with timed(f"{name}: up"):
                assert child.up().task_id == job.id
            with timed(f"{name}: keep"):
                job.keep(file := Path(folder, "kept"))
            with timed(f"{name}: open its file"):
                assert session.open(file).locals()["count"] == str(count)


@hopstep.remote
def chatter(lines: int) -> None:
    for line in range(lines):
        print(line)


@hopstep.remote
def waiter(gate: Path) -> None:
    gate.touch()
    while gate.exists():
        time.sleep(0.01)


def operating() -> None:
    for name in "status", "top":
        with timed(f"hopstep {name}"):
            assert len(json.loads(command(name, "--json"))["nodes"]) == len(hopstep.nodes())
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile("w") as shown:
        ref = waiter.remote(gate := Path(folder, "gate"))
        while not gate.exists():
            time.sleep(0.01)
        with timed("hopstep stack"):
            (task,) = json.loads(command("stack", hopstep.job(ref).id, "--json"))["tasks"]
        assert "waiter" in [frame["function"] for frame in task["frames"]]
        gate.unlink()
        for size in 10, 50_000:
            with contextlib.redirect_stdout(shown):
                hopstep.get(ref := chatter.remote(scaled(size)))
            with timed(f"hopstep logs, of {size:,} lines"):
                lines = json.loads(command("logs", hopstep.job(ref).id, "--json"))["lines"]
            assert [int(line["text"]) for line in lines] == list(range(scaled(size)))
        for size in 2, 200:
            jobs = [hopstep.submit(noise, 500_000) for _ in range(scaled(size))]
            total = sum(len(job.result()) for job in jobs)
            with timed(f"hopstep backup, after {size // 2} MB more of results"):
                command("backup", file := f"{folder}/backup")
            assert Path(file).stat().st_size > total
            with timed(f"hopstep restore, after {size // 2} MB more of results"):
                command("restore", file, "--data-dir", f"{folder}/{size}/n0")


@hopstep.remote
def noise(length: int) -> bytes:
    return os.urandom(length)


def web() -> None:
    words = [sys.executable, "-m", "hopstep", "web"]
    with contextlib.ExitStack() as stack:
        with timed("hopstep web, to its URL"):
            server = stack.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE, text=True))
            stack.callback(server.kill)
            assert server.stdout
            site = urlsplit(server.stdout.readline().strip())
        connection = stack.enter_context(contextlib.closing(HTTPConnection(site.netloc)))

        def view(path: str) -> Any:
            connection.request("GET", f"/api/{path}?{site.query}")
            return json.loads(connection.getresponse().read())

        for size in JOBS:
            job = hopstep.job(surveyed(scaled(size), record=True)).id
            with timed(f"the web view's data for a job of {size:,} tasks"):
                assert len(view(f"tasks/{job}")["tasks"]) == scaled(size) + 1
        with timed("the web view's data for the jobs"):
            assert job in str(view("jobs/finished"))
