"""What the two commands' options share."""

import argparse
import contextlib
import importlib
import math
import os
from collections.abc import Callable, Iterator

import hopstep

from .errors import RunError
from .local import LocalCluster, cores, local_cluster


def number(
    kind: type[int] | type[float], least: float, most: float = math.inf
) -> Callable[[str], float]:
    """An option type for a finite number in a range."""

    def parse(text: str) -> float:
        with contextlib.suppress(ValueError, OverflowError):
            value = kind(text)
            if least <= value <= most and math.isfinite(value):
                return value
        noun = "a whole number" if kind is int else "a number"
        span = f"of at least {least:g}" if most == math.inf else f"from {least:g} to {most:g}"
        raise argparse.ArgumentTypeError(f"{text!r} is not {noun} {span}")

    return parse


def has_debugger() -> bool:
    try:
        importlib.import_module("hopstep.debug")
    except ImportError:
        return False
    return True


def add_cluster_options(
    parser: argparse.ArgumentParser,
    nodes: int,
    least_nodes: int,
    default: str = "$HOPSTEP_CLUSTER, or else start a local one",
) -> None:
    group = parser.add_argument_group("cluster")
    which = group.add_mutually_exclusive_group()
    which.add_argument(
        "--cluster",
        metavar="FILE",
        help=f"use a running cluster (default: {default})",
    )
    which.add_argument(
        "--nodes",
        type=number(int, least_nodes),
        help=f"start a local cluster of this many nodes (default: {nodes})",
    )
    group.add_argument(
        "--workers",
        type=number(int, 1),
        help="task slots on each local node (default: its share of the cores)",
    )
    group.add_argument("--zones", type=number(int, 1), help="put local nodes in zones z0, z1...")
    parser.set_defaults(default_nodes=nodes)


def given_cluster(args: argparse.Namespace) -> str | None:
    return None if args.nodes else args.cluster or os.environ.get("HOPSTEP_CLUSTER") or None


@contextlib.contextmanager
def connect(args: argparse.Namespace, later: int = 0) -> Iterator[tuple[str, LocalCluster | None]]:
    """Connects to the cluster that the options name, and gives its file.

    Starts it if need be, but for the number of nodes that the caller adds `later`.
    """
    with contextlib.ExitStack() as cleanup:
        file, local = given_cluster(args), None
        if file and args.zones:
            raise RunError("--zones is for a local cluster: a running one has its own")
        if file is None:
            nodes = args.nodes or args.default_nodes
            workers = args.workers or max(1, cores() // nodes)
            local = cleanup.enter_context(local_cluster(nodes - later, workers, args.zones))
            file = local.file
        try:
            hopstep.init(file)
        except Exception as error:
            raise RunError(str(error)) from error
        cleanup.callback(hopstep.shutdown)
        yield file, local
