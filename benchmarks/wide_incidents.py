"""The cases of wide.py that follow one order: labels, copies, bounded pauses and retried jobs."""

import contextlib
import json
import tempfile
import time
from pathlib import Path
from typing import Any

from wide_measures import now, numbers, report, scaled, timed
from wide_program import price, quote, survey
from wide_seeing import command

import hopstep


def listed(*words: str) -> list[dict[str, Any]]:
    rows: list[dict[str, Any]] = json.loads(command(*words, "--json"))["jobs"]
    return rows


def labels() -> None:
    values = numbers(scaled(50_000))
    right = [3 * value for value in values]
    with timed("tasks with no label", len(values)):
        assert hopstep.get([quote.remote(value) for value in values]) == right
    with timed("tasks that each have a label of their own", len(values)):
        refs = [quote.options(labels={"order": str(value)}).remote(value) for value in values]
        assert hopstep.get(refs) == right
    most = {f"key-{index}": "v" * 100 for index in range(8)}
    for name, given in ("no label", {}), ("one label", {"order": "O-17"}), ("eight labels", most):
        with timed(f"children that inherit {name}", count := len(values)):
            assert hopstep.get(survey.options(labels=given).remote(count)) == 3 * sum(range(count))


@hopstep.remote
def book(ledger: Path, rows: list[int]) -> int:
    with ledger.open("a") as file:
        file.write("booked\n")
    return len(rows)


@hopstep.remote
def file_away(folder: Path, count: int) -> int:
    paths = [folder / str(index) for index in range(count)]
    return sum(path.write_text("x") + len(path.read_text()) for path in paths)


def copies() -> None:
    from hopstep.debug import Session

    def run_to_end(session: Session, stop: Any) -> None:
        stop.resume()
        while not any(event.kind == "run_ended" for event in session.events()):
            time.sleep(0.001)

    with tempfile.TemporaryDirectory() as folder:
        for size in 10, 1_000_000:
            rows, ledger = numbers(scaled(size)), Path(folder, f"ledger-{size}")
            name = f"a call with {size:,} items"
            with timed(name):
                assert hopstep.get(book.remote(ledger, rows)) == len(rows)
            with Session() as session:
                session.catch("book", copy=True)
                with timed(f"{name}: to its copy's stop"):
                    with timed(f"{name}: when it is copied"):
                        assert hopstep.get(book.remote(ledger, rows)) == len(rows)
                    stop = session.wait(60)
                with timed(f"{name}: rerun"):
                    again = stop.rerun()
                assert again.eval("len(rows)") == str(len(rows))
                run_to_end(session, again)
            assert ledger.read_text() == "booked\n" * 2
        for name, task, args, right in (
            ("a file that is written and read", file_away, (Path(folder), scaled(2_000)), 2),
            ("a child", survey, (scaled(10_000),), None),
        ):
            with Session() as session:
                session.catch(task.__name__, copy=True)
                with timed(f"{name}, in production", count := args[-1]):
                    got = hopstep.get(task.remote(*args))
                assert got == (right * count if right else 3 * sum(range(count)))
                stop = session.wait(60)
                with timed(f"{name}, in a copy", count):
                    run_to_end(session, stop)


def holds() -> None:
    from hopstep.debug import Session

    for jobs in 1, 20:
        with Session() as session:
            session.catch("quote", hold=1, count=jobs)
            refs = [price.remote(size) for size in range(jobs)]
            for _ in refs:
                session.wait(30)
            due = now() + 1
            assert hopstep.get(refs) == [3 * size for size in range(jobs)]
            report(
                f"from the last hold's end until {jobs} jobs have ended, ms", (now() - due) * 1e3
            )


@hopstep.remote(max_retries=0)
def charge(gate: Path, cents: int) -> int:
    gate.stat()
    return cents


def retries() -> None:
    with tempfile.TemporaryDirectory() as folder:
        for size in 10, 2_000:
            gate, values = Path(folder, str(size)), numbers(scaled(size))
            batch = f"batch={(name := str(values[0]))}"
            task = charge.options(labels={"batch": name})
            jobs = [hopstep.submit(task, gate, value) for value in values]
            for job in jobs:
                with contextlib.suppress(FileNotFoundError):
                    raise AssertionError(job.result())
            with timed(f"hopstep jobs --saved, of {size:,} failed jobs"):
                rows = listed("jobs", "--saved", "--state", "failed", "--label", batch)
            assert {row["job_id"] for row in rows} == {job.id for job in jobs}
            gate.touch()
            few = min(50, len(jobs) // 2)
            with timed(f"retry and its result, one at a time, beside {size:,}", few):
                assert [job.retry().result() for job in jobs[:few]] == values[:few]
            with timed(f"hopstep retry, of {size:,} jobs at once", len(jobs) - few):
                ids = command("retry", *(job.id for job in jobs[few:])).decode().split()
            assert [hopstep.job(it).result() for it in ids] == values[few:]
