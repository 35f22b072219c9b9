"""Harms a real cluster while it is used and debugged, then holds the record against the promises.

    python tests/promises/fault_run.py --seeds 1 2 3 --episodes 17
    python tests/promises/fault_run.py --judge FOLDER [--show LABEL]
    python tests/promises/fault_run.py --cluster cluster.json --seconds 120 --dir FOLDER
    python tests/promises/fault_run.py --judge FOLDER --faults faults.json

As root, each machine gets a network namespace, and is cut off too. Seventeen episodes hold every
kind of fault. A seed fixes the faults and the jobs, but not their timing.
"""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))

from faultrun import outside, schedule
from faultrun.conductor import Conductor
from faultrun.machines import Machines, can_make_namespaces
from faultrun.relay import Links
from faultrun.report import report, timeline
from faultrun.users import LIGHT, SATURATING


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--episodes", type=int, default=17)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--engineers", type=int, default=8)
    parser.add_argument(
        "--neighbours", type=int, default=0, help="clients with a batch and a table"
    )
    parser.add_argument("--saturate", action="store_true", help="keep every slot busy")
    parser.add_argument("--leader", action="store_true", help="harm the leader with every fault")
    parser.add_argument("--crashes", action="store_true", help="kill workers between faults")
    parser.add_argument("--drains", action="store_true", help="drain nodes between faults")
    parser.add_argument("--loopback", action="store_true", help="use no namespaces, even as root")
    parser.add_argument("--dir", type=Path, help="where each seed's record and logs are kept")
    parser.add_argument("--judge", type=Path, metavar="FOLDER", help="only judge an earlier run")
    parser.add_argument("--show", metavar="LABEL", help="for --judge: one job's timeline")
    parser.add_argument("--play", type=Path, help=argparse.SUPPRESS)
    links = parser.add_argument_group("slow and lossy links between all machines, as root")
    links.add_argument("--delay", type=float, default=0, metavar="MS", help="each way")
    links.add_argument("--jitter", type=float, default=0, metavar="MS", help="up to this much more")
    links.add_argument("--loss", type=float, default=0, metavar="PERCENT", help="each way")
    links.add_argument("--reorder", type=float, default=0, metavar="PERCENT", help="held 10 ms")
    links.add_argument("--flaky", action="store_true", help="half the faults are heavy loss")
    links.add_argument("--resets", action="store_true", help="reset connections between faults")
    other = parser.add_argument_group("a cluster that someone else runs and harms")
    other.add_argument("--cluster", type=Path, help="only record its use, in --dir")
    other.add_argument("--seconds", type=float, default=120)
    other.add_argument("--on", nargs="+", metavar="NODE", help="the nodes to use; default: all")
    other.add_argument("--faults", type=Path, help="for --judge: what was done to it")
    options = parser.parse_args()
    if options.cluster and not options.dir:
        parser.error("--cluster needs --dir")
    if not options.judge and (options.show is not None or options.faults):
        parser.error("--show and --faults need --judge")
    if options.judge and not any(options.judge.rglob("*.jsonl")):
        parser.error(f"{options.judge} holds no record of a run")
    return options


def main() -> bool:
    options = parse()
    if options.show is not None:
        timeline(options.judge, options.show, options.faults)
        return True
    if options.judge:
        return report(options.judge, options.faults)
    if options.cluster:
        folder, cluster = options.dir.resolve(), options.cluster.resolve()
        outside.play(
            folder, cluster, options.on, options.seeds[0], options.engineers, options.seconds
        )
        return True
    routed = not options.loopback and can_make_namespaces()
    links = Links(options.delay, options.jitter, options.loss, options.reorder)
    degraded = links != Links() or options.flaky
    if (degraded or options.resets) and not routed:
        sys.exit("slow and lossy links need network namespaces, and so root and iproute2")
    if options.play:
        (seed,) = options.seeds
        machines = Machines(options.play, options.nodes, routed)
        episodes = schedule.draw_episodes(seed, options.episodes, machines.names, routed)
        if degraded:
            machines.network.degrade(links, options.flaky, seed)
        if options.flaky:
            episodes = schedule.with_flaky_machines(seed, episodes, machines.names)
        if options.leader:
            episodes = schedule.with_the_leader(seed, episodes, routed)
        if options.crashes:
            episodes = schedule.with_crashes(seed, episodes, machines.names)
        if options.resets:
            episodes = schedule.with_resets(seed, episodes, machines.names)
        if options.drains:
            episodes = schedule.with_drains(seed, episodes, machines.names)
        load = SATURATING if options.saturate else LIGHT
        Conductor(machines, seed).play(episodes, options.engineers, options.neighbours, load)
        return True
    kept = True
    for seed in options.seeds:
        folder = Path(tempfile.mkdtemp(prefix=f"faults-{seed}-", dir=options.dir)).resolve()
        again = [sys.executable, *sys.argv, "--seeds", str(seed), "--play", folder]
        prefix = ["setpriv", "--pdeathsig", "KILL", *(["unshare", "--net"] if routed else [])]
        played = subprocess.run([*prefix, *again], check=False).returncode == 0
        kept &= report(folder) and played
    return kept


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
