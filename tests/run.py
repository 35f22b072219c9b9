"""Runs each test file in a process of its own, on cores of its own, longest first.

A client ships all the modules that it has loaded, so files that share a process slow each other.
And the tests hold the product to real deadlines, which a busy neighbour can make it miss.
See journal/2410-one-process-and-two-cores-for-each-test-file.md.
"""

import argparse
import collections
import contextlib
import json
import math
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Generator, Iterator
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
TIMES = ROOT / "tests/seconds.txt"
LONGEST_SHARD = 90
"""In seconds. A longer file is split, so that it is not the run's tail."""
STUCK_AFTER = 900
"""In seconds. pytest's own limits cover neither a process's exit nor Rust's tests."""
BYTES_PER_SECOND = 100
"""The guess for a file that has no recorded time."""
USUAL_CORES = 2
"""With one, a node takes no home core and no two processes truly race."""
CORES = {"tests/promises/test_fault_run.py": 6, "tests/kestrel/test_kestrel_commands.py": 4}
"""These send jobs at a fixed rate, so on too few cores their clusters fall ever further behind."""
NO_TEST_RAN = 5
"""pytest's exit code, as for a file that is skipped whole."""


@dataclass
class Job:
    """One process: a file, a shard of one, or one of Rust's test programs."""

    name: str
    command: list[str]
    seconds: float
    label: str = ""
    cwd: Path = ROOT


@dataclass
class Outcome:
    job: Job
    seconds: float
    code: int
    output: str

    @property
    def has_failed(self) -> bool:
        """Also if it exited with no summary, or has no test. A later shard may have none."""
        has_summary = re.search(r"\d+ (passed|skipped|xfailed|xpassed|deselected)", self.output)
        is_later_shard = re.search(r"--shard=(?!1/)", " ".join(self.job.command))
        if self.code == NO_TEST_RAN:
            return not (has_summary or is_later_shard)
        return self.code != 0 or not has_summary

    @property
    def counts(self) -> collections.Counter[str]:
        """By the last summary of pytest's or of Rust's."""
        kinds = r"(\d+) (passed|failed|error|skipped|ignored|xfailed|xpassed)"
        summaries = [
            found for line in self.output.splitlines() if (found := re.findall(kinds, line))
        ]
        last = summaries[-1] if summaries else []
        return +collections.Counter({kind: int(count) for count, kind in last})

    @property
    def failures(self) -> list[str]:
        named = re.findall(r"^(?:(?:FAILED|ERROR) \S+\.py\b.*|test .* FAILED)$", self.output, re.M)
        return named or [f"exited with {self.code}"]


class Running:
    """A job's process, with its cores and its temporary folder."""

    def __init__(self, job: Job, cores: list[int]) -> None:
        self.job, self.cores, self._began = job, cores, time.monotonic()
        self._folder = tempfile.TemporaryDirectory(prefix="hop", ignore_cleanup_errors=True)
        # As /tmp, since some tests run a node as another user.
        os.chmod(self._folder.name, 0o1777)
        self._output = tempfile.TemporaryFile("w+", errors="replace")  # noqa: SIM115
        self.process = subprocess.Popen(
            job.command,
            cwd=job.cwd,
            env=os.environ | {"TMPDIR": self._folder.name},
            stdin=subprocess.DEVNULL,
            stdout=self._output,
            stderr=self._output,
            start_new_session=True,
            preexec_fn=lambda: os.sched_setaffinity(0, cores),
        )

    def has_ended(self) -> bool:
        if time.monotonic() - self._began > STUCK_AFTER:
            os.kill(self.process.pid, signal.SIGKILL)
        return bool(os.waitid(os.P_PID, self.process.pid, os.WEXITED | os.WNOWAIT | os.WNOHANG))

    def finish(self) -> Outcome:
        os.waitid(os.P_PID, self.process.pid, os.WEXITED | os.WNOWAIT)
        seconds = time.monotonic() - self._began
        # What it left would share the next job's cores. Until it is reaped, the group is its own.
        os.killpg(self.process.pid, signal.SIGKILL)
        with self._folder, self._output:
            self._output.seek(0)
            return Outcome(self.job, seconds, self.process.wait(), self._output.read())


def run(jobs: list[Job], cores: list[int], crowd: int) -> Generator[Outcome, None, None]:
    """Gives each outcome as it comes. At most `crowd` jobs share a core."""
    running: dict[int, Running] = {}

    def width(job: Job) -> int:
        return min(len(cores), CORES.get(job.name, USUAL_CORES))

    def free_cores() -> list[int]:
        users = collections.Counter(core for each in running.values() for core in each.cores)
        return sorted((core for core in cores if users[core] < crowd), key=users.__getitem__)

    def next_to_end() -> Outcome:
        while not (ended := [pid for pid, each in running.items() if each.has_ended()]):
            time.sleep(0.02)
        return running.pop(ended[0]).finish()

    try:
        # The wide ones go first, so that no cores stand idle while one waits for more.
        for job in sorted(jobs, key=lambda job: (-width(job), -job.seconds)):
            while len(free_cores()) < width(job):
                yield next_to_end()
            started = Running(job, free_cores()[: width(job)])
            running[started.process.pid] = started
        while running:
            yield next_to_end()
    finally:
        # Interrupted, pytest still stops its clusters.
        for pid, each in running.items():
            print(f"interrupted: {each.job.name}{each.job.label}", flush=True)
            os.kill(pid, signal.SIGINT)
        for each in running.values():
            each.finish()


def python_jobs(
    python: str, paths: list[str], options: list[str], times: dict[str, float]
) -> Iterator[Job]:
    build = "" if python == sys.executable else f" on {Path(python).parents[1].name}"
    pytest = [os.path.abspath(python), "-P", "-m", "pytest", "-q", "-p", "no:cacheprovider"]
    for file, tests in files_in(paths):
        name = os.path.relpath(file, ROOT)
        seconds = times.get(name, file.stat().st_size / BYTES_PER_SECOND)
        shards = 1 if tests or "-k" in options else math.ceil(seconds / LONGEST_SHARD) or 1
        for shard in range(1, shards + 1):
            command = [*pytest, name + tests, f"--shard={shard}/{shards}", *options]
            label = tests + f" {shard}/{shards}" * (shards > 1) + build
            yield Job(name, command, seconds / shards, label)


def files_in(paths: list[str]) -> list[tuple[Path, str]]:
    """Each file once, with the `::test` that follows it, if any."""
    found = []
    for path in paths:
        name, colons, test = path.partition("::")
        top = Path(name).absolute()
        files = sorted(top.rglob("test_*.py")) if top.is_dir() else [top]
        if not files or not top.exists():
            sys.exit(f"no test file at {name}")
        found += [(file, colons + test) for file in files]
    return list(dict.fromkeys(found))


def rust_jobs(times: dict[str, float]) -> Iterator[Job]:
    cargo = ["cargo", "test", "--workspace", "--locked"]
    build = [*cargo, "--no-run", "--message-format=json-render-diagnostics"]
    for line in subprocess.check_output(build, cwd=ROOT, text=True).splitlines():
        built = json.loads(line)
        if built.get("executable") and built["profile"]["test"]:
            name = os.path.relpath(built["target"]["src_path"], ROOT)
            package = Path(built["manifest_path"]).parent
            yield Job(name, [built["executable"]], times.get(name, LONGEST_SHARD), cwd=package)
    yield Job("doc-tests", [*cargo, "--doc", "--quiet"], times.get("doc-tests", LONGEST_SHARD))


def read_times() -> dict[str, float]:
    rows = map(str.split, TIMES.read_text().splitlines())
    return {name: float(seconds) for name, seconds in rows}


def record_times(outcomes: list[Outcome]) -> None:
    new: dict[str, float] = collections.defaultdict(float)
    for outcome in outcomes:
        new[outcome.job.name] += outcome.seconds
    rows = sorted((read_times() | new).items())
    kept = [row for row in rows if row[0] in new or (ROOT / row[0]).exists()]
    TIMES.write_text("".join(f"{name} {seconds:.0f}\n" for name, seconds in kept))


def describe(counts: collections.Counter[str]) -> str:
    return ", ".join(f"{count} {kind}" for kind, count in counts.most_common()) or "no tests"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description="Runs the tests on the cores that it is given. Words after -- go to pytest."
    )
    add = parser.add_argument
    add("paths", nargs="*", metavar="PATH", help="a folder, a file or FILE::TEST (default: all)")
    add("--rust", action="store_true", help="run Rust's tests too")
    add(
        "--on",
        nargs="+",
        action="append",
        default=[],
        metavar=("PYTHON", "PATH"),
        help="run these too, with another environment's Python",
    )
    add("--repeat", type=int, default=1, metavar="N", help="run everything N times")
    add("--crowd", type=int, default=1, metavar="N", help="for load, give each core to N processes")
    add("--record", action="store_true", help=f"write the files' times to {TIMES.name}")
    words = sys.argv[1:]
    split = words.index("--") if "--" in words else len(words)
    args = parser.parse_args(words[:split])
    args.options = words[split + 1 :]
    if min(args.repeat, args.crowd) < 1:
        parser.error("--repeat and --crowd take 1 or more")
    if args.record and (args.on or args.options or args.repeat > 1 or "::" in "".join(args.paths)):
        parser.error("--record needs each file to run whole, and once")
    return args


def main() -> int:
    args, times = parse_arguments(), read_times()
    jobs = list(rust_jobs(times)) if args.rust else []
    for python, *paths in [[sys.executable, *args.paths], *args.on]:
        jobs += python_jobs(python, paths or [str(ROOT / "tests")], args.options, times)
    jobs *= args.repeat

    for number in signal.SIGINT, signal.SIGTERM:
        signal.signal(number, signal.default_int_handler)
    cores = sorted(os.sched_getaffinity(0))
    outcomes, began = [], time.monotonic()
    with (
        contextlib.suppress(KeyboardInterrupt),
        contextlib.closing(run(jobs, cores, args.crowd)) as ends,
    ):
        for outcome in ends:
            outcomes.append(outcome)
            job, verdict = outcome.job, "FAIL" if outcome.has_failed else "ok"
            head = f"[{len(outcomes)}/{len(jobs)}] {verdict:4} {outcome.seconds:5.1f} s"
            print(f"{head}  {job.name}{job.label}: {describe(outcome.counts)}", flush=True)
            if outcome.has_failed:
                print(outcome.output, flush=True)

    failed = [outcome for outcome in outcomes if outcome.has_failed]
    for outcome in failed:
        print(f"{outcome.job.name}{outcome.job.label}", *outcome.failures, sep="\n    ")
    total = sum((outcome.counts for outcome in outcomes), collections.Counter[str]())
    print(
        f"{describe(total)}; {len(outcomes) - len(failed)} of {len(jobs)} processes succeeded, "
        f"in {time.monotonic() - began:.0f} s on {len(cores)} cores"
    )
    if args.record and len(outcomes) == len(jobs):
        record_times(outcomes)
    return int(bool(failed) or len(outcomes) < len(jobs) or not total)


if __name__ == "__main__":
    sys.exit(main())
