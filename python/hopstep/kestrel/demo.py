"""`hopstep demo`: production on a cluster, and an engineer's story played beside it."""

import argparse
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import hopstep

from .bench.entries import Remote
from .bench.plan import Window
from .bench.tally import Tally
from .bench.traffic import Traffic, draw_orders
from .errors import UsageError
from .freight import market
from .freight.orders import MEDIAN_TASK_MS
from .local import HOPSTEP
from .options import add_cluster_options, connect, given_cluster, has_debugger

TASKS_PER_S = 1000
INVITATION = """
Your turn. Production keeps running while you debug a script that prices one order. Try:
    break price_leg    continue    next    next    into 1    where    follow    p len(quotes)
`help` lists the commands, and `quit` ends the demo.
"""


class Production:
    """Checked traffic on a thread, for as long as a `with` block lasts."""

    def __init__(self) -> None:
        median_steps = MEDIAN_TASK_MS["short"] * market.steps_per_ms()
        orders = draw_orders(seed=1, index=0, median_steps=median_steps)
        self._traffic = Traffic(seed=1, index=0, count=1, orders=orders, entry=Remote())
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._run, daemon=True)

    def __enter__(self) -> Tally:
        self._thread.start()
        return self._traffic.tally

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        self._thread.join(timeout=5)

    def _run(self) -> None:
        while not self._stop.is_set():
            now = time.monotonic()
            self._traffic.open_loop(TASKS_PER_S, now, Window(now, now + 0.5))


def add_options(parser: argparse.ArgumentParser) -> None:
    add_cluster_options(parser, nodes=4, least_nodes=3, default="start a local one")
    parser.add_argument("--no-prompt", action="store_true", help="end after the story")


def _prompt(cluster: str) -> None:
    print(INVITATION, flush=True)
    script = Path(__file__).with_name("one_order.py")
    # Ctrl-C now belongs to the debugger. A handler, unlike SIG_IGN, is not inherited.
    previous = signal.signal(signal.SIGINT, lambda *_: None)
    subprocess.run([*HOPSTEP, "debug", "--cluster", cluster, script], check=False)
    signal.signal(signal.SIGINT, previous)


def main(args: argparse.Namespace) -> int:
    if not has_debugger():
        raise UsageError("this build has no debugger")
    from . import story, wrong_price

    # The variable may name production, where the story would leave its failed jobs.
    os.environ.pop("HOPSTEP_CLUSTER", None)
    if given := given_cluster(args):
        print(f"Using the running cluster of {given}...", flush=True)
    else:
        print("Starting Kestrel Freight's cluster...", flush=True)
    with connect(args) as (cluster, _), Production() as production:
        nodes = hopstep.nodes()
        print(f"{len(nodes)} nodes are up, pricing routes at {TASKS_PER_S:,} tasks a second.")
        problems = story.play(nodes, production).problems + wrong_price.play(cluster, nodes)
        if sys.stdin.isatty() and sys.stdout.isatty() and not args.no_prompt:
            _prompt(cluster)
    problems += production.problems
    print(
        f"Production priced {production.counts['right_answers']:,} orders meanwhile"
        + ("." if production.problems else ", every one right.")
    )
    for problem in problems:
        print(f"hopstep demo: {problem}", file=sys.stderr)
    return 1 if problems else 0
