"""The parts of a run on many machines that `hopstep bench` cannot play by itself.

Whoever runs it harms the machines, at the times given here. $HOPSTEP_CLUSTER names the cluster.
Each command prints one line of JSON, and exits with 1 if a promise was broken.
"""

import argparse
import contextlib
import json
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING, Any

import hopstep
from hopstep.kestrel.bench import probes
from hopstep.kestrel.bench.probes import Probe, Spot
from hopstep.kestrel.bench.tally import Tally
from hopstep.kestrel.freight import landmarks
from hopstep.kestrel.freight.orders import OrderBook, docket

if TYPE_CHECKING:
    from hopstep.debug import Session, Stop

ERROR_WITHIN_S = 5.0
PATIENCE_S = 60.0
SUBMITTERS = 32

Result = dict[str, Any]


@hopstep.remote
def same(value: float) -> float:
    return value


@hopstep.remote
def draw() -> str:
    """Differs on every run, so a result that was lost and computed again shows."""
    return os.urandom(1024).hex()


@hopstep.remote
def total(rows: Any) -> float:
    return float(rows.sum())


def _seconds_to_read(values: int, nodes: list[str]) -> float:
    import numpy

    rows = numpy.random.default_rng().integers(1000, size=values).astype(float)
    began = time.monotonic()
    ref = hopstep.put(rows)
    totals = hopstep.get([total.options(node=node).remote(ref) for node in nodes])
    seconds = time.monotonic() - began
    if set(totals) != {rows.sum()}:
        raise ValueError(f"the table adds up to {rows.sum()}, and was read as {set(totals)}")
    return round(seconds, 3)


def table(args: argparse.Namespace) -> Result:
    """Time a new 100 MB array from its `put` until one node has read it, and until all have."""
    nodes, one, every = hopstep.nodes(), [], []
    _seconds_to_read(1, nodes)  # Every node starts a worker and imports numpy.
    for node in nodes[-3:]:
        one.append(_seconds_to_read(12_500_000, [node]))
        every.append(_seconds_to_read(12_500_000, nodes))
    return {"nodes": len(nodes), "one_s": one, "every_s": every}


def agree(args: argparse.Namespace) -> Result:
    """The VALUE of the first who asks with this KEY."""
    return {"value": hopstep.submit(same, args.value, key=args.key).result(PATIENCE_S)}


def pause(args: argparse.Namespace) -> Result:
    """Keep a quote on NODE paused, under callers with 2 s timeouts."""
    from hopstep.kestrel.bench import drills

    began = time.time()
    tally = drills.long_pause(args.seconds, seed=1, may_retry=args.outside_faults, node=args.node)
    return {"from": began, "to": time.time(), "events": tally.events, "problems": tally.problems}


def _pinned(function: str, node: str) -> Probe:
    order = OrderBook("fleet", median_steps=0).order(legs=1, quotes=1)
    return Probe(order, docket(1, traced=True, options={function: {"node": node}}), True)


def _stop_at(session: "Session", probe: Probe, spot: Spot) -> "Stop":
    point = session.break_at(f"{landmarks.FILE}:{spot.line}")
    with session.marking():
        probe.launch()
    stop = probe.landed(probes.wait_for_landing(session), spot)
    point.remove()
    return stop


def _verdict(probe: Probe, told: object, after_s: float) -> Result:
    tally = Tally()
    probe.finish(tally)
    late = [] if told and 0 <= after_s <= ERROR_WITHIN_S else ["no error came in time"]
    return {"told": told, "after_s": round(after_s, 3), "problems": tally.problems + late}


def lose_paused(args: argparse.Namespace) -> Result:
    """Pause a quote on NODE, which is lost at AT, and time the session's notice."""
    from hopstep.debug import Session

    probe, told = _pinned("quote", args.node), None
    with Session() as session:
        _stop_at(session, probe, probes.in_quote(probe.order, 0))
        while not told and time.time() < args.at + PATIENCE_S:
            time.sleep(0.01)
            losses = (it for it in session.events() if it.kind == "machine_lost")
            told = next((it.detail for it in losses if it.node == args.node), None)
        after_s = time.time() - args.at
    return _verdict(probe, told, after_s)


def lose_target(args: argparse.Namespace) -> Result:
    """Step into a child on NODE just after it falls silent at AT, and time the error."""
    from hopstep.debug import MachineLost, Session

    probe, told = _pinned("look_up_tolls", args.node), None
    with Session() as session:
        stop = _stop_at(session, probe, probes.AT_TOLLS)
        time.sleep(max(0.0, args.at + 0.2 - time.time()))
        try:
            stop.into("look_up_tolls")
        except MachineLost as error:
            told = str(error)
        after_s = time.time() - args.at
    return _verdict(probe, told, after_s)


def save(args: argparse.Namespace) -> Result:
    """Submit saved jobs without a break, and write each acknowledgement to FILE."""
    lock, lines = threading.Lock(), list[str]()

    def note(job: str, value: str | None) -> None:
        with lock:
            lines.append(json.dumps([time.time(), job, value and value[:32]]))

    def submit() -> None:
        # Whatever the outage makes of a call, it was not acknowledged.
        with contextlib.suppress(Exception):
            while True:
                job = hopstep.submit(draw)
                note(job.id, None)
                note(job.id, job.result())

    for _ in range(SUBMITTERS):
        threading.Thread(target=submit, daemon=True).start()
    time.sleep(args.seconds)
    with lock:
        args.file.write_text("\n".join(lines))
        return {"acknowledgements": len(lines), "last_at": json.loads(lines[-1])[0]}


def saving(args: argparse.Namespace) -> Result:
    """Submit five saved jobs a second. For the slow: when due, and how soon saved and answered."""

    def job(due: float) -> list[float]:
        saved = hopstep.submit(same, due)
        saved_s = time.time() - due
        if saved.result(PATIENCE_S) != due:
            raise ValueError(f"{saved.id} has a wrong result")
        return [round(it, 3) for it in (due, saved_s, time.time() - due)]

    began, jobs = time.time(), []
    with ThreadPoolExecutor(1000) as pool:
        for due in (began + number / 5 for number in range(int(5 * args.seconds))):
            time.sleep(max(0.0, due - time.time()))
            jobs.append(pool.submit(job, due))
    rows = [it.result() for it in jobs if not it.exception()]
    return {
        "jobs": len(jobs),
        "slowest_submit_s": max((row[1] for row in rows), default=None),
        "over_a_second": [row for row in rows if row[2] > 1],
        "problems": [repr(it.exception()) for it in jobs if it.exception()],
    }


def verify(args: argparse.Namespace) -> Result:
    """Every job in FILE must have a result, and the very one that was acknowledged."""
    promised = {job: value for _, job, value in map(json.loads, args.file.read_text().splitlines())}

    def problem(job: str) -> str | None:
        try:
            is_same = hopstep.job(job).result(PATIENCE_S).startswith(promised[job] or "")
        except Exception as error:
            return f"{job}: {error!r}"
        return None if is_same else f"{job} has another result"

    with ThreadPoolExecutor(SUBMITTERS) as pool:
        problems = list(filter(None, pool.map(problem, promised)))
    results = sum(value is not None for value in promised.values())
    return {"jobs": len(promised), "results": results, "problems": problems}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--through", metavar="NODE", help="the node to connect through")
    parser.add_argument("--outside-faults", action="store_true", help="allow callers' retries")
    commands = parser.add_subparsers(required=True)
    kinds = {"key": str, "node": str, "seconds": float, "at": float, "value": float, "file": Path}
    for command, names in (
        (agree, "key value"),
        (pause, "node seconds"),
        (lose_paused, "node at"),
        (lose_target, "node at"),
        (save, "file seconds"),
        (saving, "seconds"),
        (verify, "file"),
        (table, ""),
    ):
        sub = commands.add_parser(command.__name__.replace("_", "-"), help=command.__doc__)
        sub.set_defaults(command=command)
        for name in names.split():
            sub.add_argument(name, type=kinds[name], metavar=name.upper())
    args = parser.parse_args()
    hopstep.init(os.environ["HOPSTEP_CLUSTER"], node=args.through)
    result = args.command(args)
    print(json.dumps(result), flush=True)
    return int(bool(result.get("problems")))


if __name__ == "__main__":
    sys.exit(main())
