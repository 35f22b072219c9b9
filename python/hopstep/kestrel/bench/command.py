"""The options of `hopstep bench`, and the run that they ask for."""

import argparse
import contextlib
import importlib.util
import json
import math
import re
import sys
from dataclasses import asdict, replace
from pathlib import Path

import hopstep

from ..errors import RunError, UsageError
from ..freight import market
from ..freight.orders import MEDIAN_TASK_MS
from ..local import LocalCluster
from ..options import add_cluster_options, connect, given_cluster, has_debugger, number
from . import report, text
from .engineers import NODES_PER_COLD_ROUND
from .entries import ENTRIES
from .neighbours import NEIGHBOURS
from .plan import AFTER_RUSH_S, DEPLOY_S, SETTLE_S, Fault, Plan, Rush, draw_restarts
from .run import Stage, run, saturate
from .spots import spot_machines

MAX_SESSIONS = 60
DEFAULT_LOAD = 0.7
JOBS_PER_SLOT = {"typical": 2, "short": 4, "none": 8}
"""A closed loop's default depth. The shorter the tasks, the more of a job's time is in transit."""
SLOTS_PER_GENERATOR = {"typical": 64, "short": 16, "none": 4}


def _fault(word: str) -> Fault:
    match = re.fullmatch(r"(kill|freeze|slow|attach)(?::([^@]+))?@(\d+(?:\.\d+)?)", word)
    if not match:
        raise argparse.ArgumentTypeError(f"{word!r} is not like kill@5, freeze:n2@5 or attach@5")
    return Fault(match[1], float(match[3]), match[2])


def _shard(word: str) -> tuple[int, int]:
    match = re.fullmatch(r"(\d+)/(\d+)", word)
    if not match or int(match[1]) >= int(match[2]):
        raise argparse.ArgumentTypeError(f"{word!r} is not like 0/4 to 3/4")
    return int(match[1]), int(match[2])


def _add_traffic_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("traffic")
    loop = group.add_mutually_exclusive_group().add_argument
    loop(
        "--load",
        type=number(float, 0.01, 10),
        metavar="SHARE",
        help=f"find saturation, then offer this share of it (the default, at {DEFAULT_LOAD})",
    )
    loop("--rate", type=number(float, 1), help="offer this many tasks a second")
    loop("--closed", action="store_true", help="measure saturation: a closed loop")
    add = group.add_argument
    add(
        "--rush",
        type=number(float, 1, 100),
        metavar="TIMES",
        help="offer this multiple of saturation for --duration, then --load for"
        f" {AFTER_RUSH_S:g} s; jobs have deadlines of 1 s",
    )
    add("--depth", type=number(int, 1), help="jobs in flight in a closed loop")
    add("--size", choices=MEDIAN_TASK_MS, default="typical", help="median task: 1, 0.1 or 0 ms")
    add("--entry", choices=ENTRIES, default="remote", help="by .remote(), or as saved jobs")
    add("--record", type=float, default=0.0, metavar="SHARE", help="record this share of the jobs")
    add("--duration", type=number(float, 0.5), default=15.0, help="seconds measured (default: 15)")
    add("--warmup", type=number(float, 0), default=2.0, help="seconds before that (default: 2)")
    add("--seed", type=int, default=1)
    add(
        "--beside",
        choices=NEIGHBOURS,
        action="append",
        default=[],
        help="another client's batch, a checkout and a process for each engineer, or a 100 MB table"
        " that every quote reads; may be repeated",
    )
    add("--steps-per-ms", type=number(int, 1), help="simulation speed (default: calibrate)")


def _add_engineer_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("engineers and faults").add_argument
    add(
        "--sessions",
        type=number(int, 0, MAX_SESSIONS),
        help=f"engineers (default: {MAX_SESSIONS}, or 0 in a build without the debugger)",
    )
    add("--pace", type=number(float, 0.01), default=1.0, help="commands a second each (default: 1)")
    add("--cold-steps", action="store_true", help="step onto nodes that are new to the session")
    add("--undebugged", action="store_true", help="run the engineers' jobs with no session")
    add(
        "--pause",
        type=number(float, 0),
        default=0.0,
        metavar="SECONDS",
        help="keep one task paused this long, under callers with 2 s timeouts",
    )
    add(
        "--fault",
        type=_fault,
        action="append",
        default=[],
        metavar="KIND[:NODE|ZONE]@SECOND",
        help="kill, freeze or slow a local node, or attach to a running job; may be repeated",
    )
    add("--outside-faults", action="store_true", help="expect nodes to be lost by other means")
    add(
        "--deploy",
        type=number(float, 0),
        metavar="SECOND",
        help=f"from then, each generator restarts with new code and tables within {DEPLOY_S:g} s",
    )
    add(
        "--spot",
        type=number(float, 0),
        metavar="SECOND",
        help="half of the local nodes have no vote, and a fifth of those are replaced then",
    )


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--json", action="store_true", help="print the report as JSON")
    add_cluster_options(parser, nodes=4, least_nodes=1)
    _add_traffic_options(parser)
    _add_engineer_options(parser)
    add = parser.add_argument_group("several processes and machines").add_argument
    add("--generators", type=number(int, 1), help="load-generating processes in this shard")
    add("--shard", type=_shard, default=(0, 1), metavar="I/N", help="play share I of N")
    add("--start-at", type=number(float, 1), metavar="UNIX_TIME", help="when all shards start")
    add("--merge", nargs="+", type=Path, metavar="FILE", help="add up the shards' JSON reports")


def _check(args: argparse.Namespace) -> None:
    kinds = {fault.kind for fault in args.fault}
    debugs = (args.sessions and not args.undebugged) or args.pause or "attach" in kinds
    sharded, fixed_load = args.shard[1] > 1, args.rate or args.closed
    deploys, has_spots = args.deploy is not None, args.spot is not None
    refusals = [
        (debugs and not has_debugger(), "this build has no debugger"),
        (kinds - {"attach"} and given_cluster(args), "only a local cluster's nodes can be harmed"),
        (any(fault.at >= args.duration for fault in args.fault), "a fault is due after the run"),
        (sharded and not given_cluster(args), "shards need --cluster"),
        (sharded and not args.start_at, "shards need --start-at"),
        (args.start_at and not fixed_load, "--start-at needs --rate or --closed"),
        (
            args.rush and fixed_load,
            "--rush finds saturation, so it cannot go with --rate or --closed",
        ),
        (not 0 <= args.record <= 1, "--record takes a share from 0 to 1"),
        (args.record and not has_debugger(), "this build has no debugger, so it records nothing"),
        (args.rush and args.entry == "saved", "--rush needs --entry remote"),
        ("table" in args.beside and args.entry == "saved", "each saved job would store the table"),
        (has_spots and given_cluster(args), "only a local cluster can be given spot machines"),
        (has_spots and args.nodes == 1, "--spot needs two nodes or more"),
        (has_spots and kinds - {"attach"}, "--spot cannot go with another outage"),
        (has_spots and args.spot >= args.duration, "the spot machines would go after the run"),
        (deploys and args.rush, "--deploy cannot go with --rush"),
    ]
    for name in args.beside:
        if (library := NEIGHBOURS[name]) and not importlib.util.find_spec(library):
            raise UsageError(f"--beside {name} needs {library}")
    for applies, why in refusals:
        if applies:
            raise UsageError(why)


def _plan(args: argparse.Namespace, local: LocalCluster | None) -> Plan:
    nodes, shards, faults = hopstep.nodes(), args.shard[1], list[Fault]()
    for fault in args.fault:
        if not fault.node or fault.node in nodes:
            faults.append(fault)
        elif local and fault.kind != "attach" and (zone := local.pids(fault.node)):
            faults += [replace(fault, node=node) for node in zone]
        else:
            raise UsageError(f"there is no node {fault.node!r}, and no such zone")
    slots = round(hopstep.cluster_resources()["CPU"])
    generators = args.generators or math.ceil(slots / SLOTS_PER_GENERATOR[args.size] / shards)
    default_sessions = MAX_SESSIONS if args.undebugged or has_debugger() else 0
    sessions = default_sessions if args.sessions is None else args.sessions
    if not sessions and (args.cold_steps or "checkouts" in args.beside):
        raise UsageError("checkouts and cold steps need engineers: see --sessions and --undebugged")
    if args.cold_steps and len(nodes) < NODES_PER_COLD_ROUND:
        raise UsageError(f"--cold-steps needs {NODES_PER_COLD_ROUND} nodes or more")
    restarts: tuple[float, ...] = ()
    if args.deploy is not None:
        restarts = draw_restarts(args.seed, shards * generators, args.deploy)
        if max(restarts) >= args.duration:
            least = math.ceil(max(restarts) + SETTLE_S) + 1
            raise UsageError(f"a restart is due after the run: give --duration {least} or more")
    return Plan(
        seed=args.seed,
        size=args.size,
        entry=args.entry,
        record=args.record,
        rate=args.rate,
        depth=args.depth or slots * JOBS_PER_SLOT[args.size],
        warmup=args.warmup,
        duration=max(args.duration, args.pause),
        sessions=sessions,
        debugged=not args.undebugged,
        pause=args.pause,
        faults=tuple(faults),
        shards=shards,
        generators=generators,
        outside_faults=args.outside_faults,
        beside=tuple(sorted(set(args.beside))),
        cold_steps=args.cold_steps,
        pace=args.pace,
        restarts=restarts,
        spot=args.spot,
    )


def _measure(args: argparse.Namespace) -> report.Report:
    _check(args)
    steps_per_ms = args.steps_per_ms or market.steps_per_ms()
    later = 0 if args.spot is None else (args.nodes or args.default_nodes) // 2
    with connect(args, later) as (cluster, local), contextlib.ExitStack() as cleanup:
        spots = cleanup.enter_context(spot_machines(local, later)) if local and later else None
        plan = _plan(args, local)
        stage = Stage(cluster, local, args.shard[0], args.start_at, steps_per_ms, spots)
        saturation = 0.0
        if not (args.rate or args.closed):
            print("Finding saturation...", file=sys.stderr)
            saturation, tally = saturate(plan, stage)
            if not saturation or tally.problems:
                raise RunError(f"the closed loop failed: {tally.problems or 'no job ended'}")
            plan = replace(plan, rate=round(saturation * (args.load or DEFAULT_LOAD)))
            if args.rush:
                rush = Rush(round(saturation * args.rush), plan.duration)
                plan = replace(plan, rush=rush, duration=plan.duration + AFTER_RUSH_S)
        print(f"Running for {plan.duration:g} s...", file=sys.stderr)
        tally = run(plan, stage, has_footprint=stage.shard == 0)
    tally.counts["saturation"] = round(saturation)
    return {"steps_per_ms": steps_per_ms} | report.summarise(asdict(plan), [stage.shard], tally)


def _read_report(file: Path) -> report.Report:
    try:
        shard = report.merge([json.loads(file.read_bytes())])
        text.render(shard)
    except (OSError, ValueError) as error:
        raise UsageError(f"cannot merge {file}: {error}") from error
    except (KeyError, TypeError, AttributeError) as error:
        raise UsageError(f"cannot merge {file}: it is not from `hopstep bench --json`") from error
    return shard


def _merge(files: list[Path]) -> report.Report:
    try:
        return report.merge(list(map(_read_report, files)))
    except ValueError as error:
        raise UsageError(f"cannot merge: {error}") from error


def main(args: argparse.Namespace) -> int:
    result = _merge(args.merge) if args.merge else _measure(args)
    print(json.dumps(result) if args.json else text.render(result))
    return 0 if result["correct"] else 1
