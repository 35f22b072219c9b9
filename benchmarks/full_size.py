"""The whole Kestrel run on many machines, by a timetable. Every machine runs this same command.

The machines in --hosts run a node each, and harm it when the timetable says so. The others make
the load. They share nothing but the clock, and each leaves its part of the record in --out.
`full_size_report.py` adds the parts up.

With --zones it plays the loss of a zone and of spot machines, the day, a deploy and many clients
instead. Whoever runs it cuts z2 off during the first of those.
"""

import argparse
import contextlib
import functools
import itertools
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from fnmatch import fnmatch
from pathlib import Path
from typing import Any, NamedTuple

import machine_time
from metrics import scrape

from hopstep.kestrel.bench import cpu
from hopstep.kestrel.local import signal_machine

ROOT = Path(__file__).resolve().parent.parent
FLEET = ROOT / "benchmarks" / "fleet.py"
FAULT_RUN = ROOT / "tests" / "promises" / "fault_run.py"
PORT, METRICS_PORT = 7000, 9000
"""Of node 0. Each node adds its index, so that several can share a machine."""
VOTERS = range(5, 10)
"""They start first. The benchmark takes its gateways from the first names."""
SETTLE_S, OUTAGE_S, DRAIN_EVERY_S = 2, 8, 4
PAUSE_S = 630
"""Ten minutes, and enough more to outlast the outages."""
LIGHT_CLIENTS = 25
"""On each load machine, so that 24 make 600."""
ZONES, CUT_ZONE = 3, 2
"""Nodes take the zones in turn. The one that is cut off has the founder, who is likely to lead."""


class Phase(NamedTuple):
    name: str
    seconds: int
    options: str
    """Of `hopstep bench`. With none, the phase times the table."""
    rate: float = 0
    """For each machine. Below 1 it is a share of saturation, and 0 is a closed loop."""
    warm_up_s: int = 6


class Fault(NamedTuple):
    second: int
    how: str
    nodes: list[int]
    """Empty for the leader."""


def phases(args: argparse.Namespace) -> Iterator[Phase]:
    """The outages fall within the long pause. The drain follows it, as it would wait for it.

    What may leave a backlog comes last.
    """
    story, debugged, alone = args.rate, f"--sessions {args.sessions}", "--sessions 0"
    yield Phase("first", 6, alone, story)
    neighbours = f"{debugged} --beside batch --beside checkouts"
    tables = f"--beside table --generators {args.tables}"
    day = f"{neighbours} {tables}"
    if args.zones:
        yield Phase("sessions", 20, debugged, story)
        yield Phase("neighbours", 20, neighbours, story, warm_up_s=10)
        options = f"{debugged} --outside-faults --size short"
        yield Phase("zone", 100, options, args.short[0], warm_up_s=15)
        yield Phase("closed", 8, alone, warm_up_s=10)
        yield Phase("spot", 25, f"{debugged} --outside-faults", story, warm_up_s=10)
        yield Phase("tables", 25, f"{debugged} {tables}", story, warm_up_s=5)
        yield Phase("day", 25, day, story, warm_up_s=5)
        yield Phase("settled-day", 25, day, story, warm_up_s=45)
        yield Phase("deploy", 35, f"{day} --deploy 5", story, warm_up_s=10)
        yield Phase("clients", 20, f"{alone} --generators {LIGHT_CLIENTS}", story, warm_up_s=20)
        return
    # Each side leads in turn, as a phase leaves warm links to the next.
    for turn, order in zip("ab", (1, -1), strict=True):
        yield from (
            Phase(f"undebugged-{turn}", 20, f"{debugged} --undebugged", story),
            Phase(f"sessions-{turn}", 20, debugged, story),
        )[::order]
    yield Phase("cold-steps", 20, f"{debugged} --cold-steps", story)
    yield Phase("closed", 8, alone, warm_up_s=10)
    yield Phase("busy", 20, debugged, 0.7, warm_up_s=10)
    yield Phase("busy-cold-steps", 20, f"{debugged} --cold-steps", 0.7, warm_up_s=10)
    yield Phase("loss", 36, f"{alone} --outside-faults", 0.7, warm_up_s=10)
    yield Phase("twentieth", 20, f"{alone} --outside-faults", story)
    yield Phase("outages", 76, f"{debugged} --outside-faults", story)
    yield Phase("table", 50, "", warm_up_s=0)
    yield Phase("cold-checkouts", 20, f"{debugged} --cold-steps --beside checkouts", story)
    yield Phase("two-neighbours", 30, neighbours, story, warm_up_s=10)
    drain_s = DRAIN_EVERY_S * (args.drains + 1)
    yield Phase("drain", drain_s, f"{alone} --outside-faults", 0.7, warm_up_s=10)
    for rate in args.short:
        yield Phase(f"short-{rate}", 8, f"{alone} --size short", rate, warm_up_s=12)
    yield Phase("three-neighbours", 20, day, story, warm_up_s=50)


def spot_machines(args: argparse.Namespace) -> range:
    """They take no vote."""
    return range(args.nodes // 2, args.nodes) if args.zones else range(0)


def faults(phase: str, args: argparse.Namespace) -> list[Fault]:
    """The last node holds the long pause, and is harmed by nothing but a drain."""
    nodes = args.nodes
    others = [index for index in range(nodes - 5) if index not in VOTERS]

    def twentieth(second: int) -> list[Fault]:
        crowd = random.Random(second).sample(others, max(2, nodes // 20))
        return [Fault(second, "kill", crowd[::2]), Fault(second, "freeze", crowd[1::2])]

    return {
        "outages": [
            Fault(8, "kill", [nodes - 4]),
            Fault(24, "freeze", [nodes - 5]),
            Fault(40, "kill", []),
            *twentieth(56),
        ],
        "loss": [Fault(8, "kill", [nodes - 2]), Fault(24, "freeze", [nodes - 3])],
        "twentieth": twentieth(5),
        "spot": [Fault(5, "kill", list(spot_machines(args)[:-1:5]))],
        "drain": [Fault(1 + DRAIN_EVERY_S * node, "drain", [node]) for node in range(args.drains)],
    }.get(phase, [])


def timetable(args: argparse.Namespace) -> Iterator[tuple[Phase, float]]:
    """Each phase, and when its measured time opens."""
    clock = args.at
    for phase in phases(args):
        if any(fnmatch(phase.name, pattern) for pattern in args.phases):
            yield phase, clock + args.lead_s + phase.warm_up_s
            clock += args.lead_s + phase.warm_up_s + phase.seconds + SETTLE_S


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


class Machine:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.name = args, f"n{args.index}"

    def python(self, log: str, *command: object) -> "subprocess.Popen[bytes]":
        with (self.args.out / log).open("ab") as out, (self.args.out / "errors").open("ab") as err:
            return subprocess.Popen(
                [sys.executable, *map(str, command)],
                env=os.environ | {"HOPSTEP_CLUSTER": str(self.args.cluster)},
                stdout=out,
                stderr=err,
                start_new_session=True,
            )

    def sample(self, read_metrics: Callable[[], dict[str, float]]) -> None:
        file = self.args.out / "samples"
        threading.Thread(target=machine_time.record, args=(file, read_metrics), daemon=True).start()

    def note(self, log: str, record: object) -> None:
        with (self.args.out / log).open("a") as file:
            print(json.dumps(record), file=file)


class Server(Machine):
    def start(self) -> int:
        args, port = self.args, PORT + self.args.index
        command = ["-m", "hopstep", "node", "--name", self.name, "--workers", 1]
        command += ["--data-dir", args.data, "--listen", f"{args.listen}:{port}"]
        command += ["--advertise", f"{args.hosts[args.index]}:{port}"]
        command += ["--metrics", f"127.0.0.1:{METRICS_PORT + args.index}"]
        command += ["--zone", f"z{args.index % ZONES}"] * args.zones
        command += ["--no-vote"] * (args.index in spot_machines(args))
        founds = args.index == VOTERS[0] and not args.data.exists()
        return self.python("errors", *command, *["--found"] * founds).pid

    def metrics(self) -> dict[str, float]:
        """Empty while the node is down."""
        with contextlib.suppress(OSError):
            return scrape("127.0.0.1", METRICS_PORT + self.args.index, timeout=3)
        return {}

    def reading(self, pid: int) -> dict[str, float]:
        """The node's own process is read too, as several nodes may share a machine."""
        ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
        found: dict[str, float] = {"at": time.time(), "pid": pid, "ticks": sum(ticks)}
        found["idle_ticks"], found["stolen_ticks"] = ticks[3] + ticks[4], ticks[7]
        with contextlib.suppress(OSError):
            own = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
            found["node_cpu_s"] = sum(map(int, own)) / os.sysconf("SC_CLK_TCK")
        found["with_workers_cpu_s"] = cpu.sample(self.name, pid).cpu_s
        return found | self.metrics()

    def is_victim(self, fault: Fault, opens: float) -> bool:
        if fault.nodes:
            return self.args.index in fault.nodes
        sleep_until(opens + fault.second - 3)
        if leads := bool(self.metrics().get("control_leader")):
            (self.args.out / "led").touch()
        return leads

    def suffer(self, how: str, pid: int) -> int:
        """Returns the node's process, which may be a new one."""
        record: dict[str, Any] = {"how": how, "names": [self.name], "begun": time.time()}
        if how == "drain":
            os.kill(pid, signal.SIGTERM)
        else:
            signal_machine(pid, signal.SIGKILL if how == "kill" else signal.SIGSTOP)
            time.sleep(OUTAGE_S)
        if how == "freeze":
            signal_machine(pid, signal.SIGCONT)
        else:
            os.waitpid(pid, 0)
            pid = self.start()
        self.note("faults", record | {"undone": time.time()})
        return pid

    def time_cut(self, until: float) -> None:
        """Notes the longest silence of a machine in another zone. A closed port answers too."""
        other, heard = self.args.hosts[self.args.index - 1], [time.time()]
        while time.time() < until - 1:
            with contextlib.suppress(OSError):
                with contextlib.suppress(ConnectionRefusedError):
                    socket.create_connection((other, PORT - 1), timeout=0.5).close()
                heard.append(time.time())
            time.sleep(0.1)
        begun, undone = max(itertools.pairwise([*heard, until]), key=lambda it: it[1] - it[0])
        if undone - begun > OUTAGE_S:
            cut = {"how": "cut", "names": [self.name], "begun": begun, "undone": undone}
            self.note("faults", cut)

    def play(self) -> None:
        sleep_until(self.args.at - self.args.join_s + 4 * (self.args.index not in VOTERS))
        pid = self.start()
        self.sample(self.metrics)
        try:
            for phase, opens in timetable(self.args):
                sleep_until(opens)
                before = self.reading(pid)
                for fault in faults(phase.name, self.args):
                    if self.is_victim(fault, opens):
                        sleep_until(opens + fault.second)
                        pid = self.suffer(fault.how, pid)
                if phase.name == "zone" and self.args.index % ZONES == CUT_ZONE:
                    self.time_cut(opens + phase.seconds)
                sleep_until(opens + phase.seconds)
                self.note("readings", [phase.name, before, self.reading(pid)])
            time.sleep(self.args.linger_s)
        finally:
            os.killpg(pid, signal.SIGKILL)


class Loader(Machine):
    def drills(self, shard: int, phase: Phase, opens: float) -> Iterator["subprocess.Popen[bytes]"]:
        """The last shard watches the outages, as the first has the long pause."""
        if shard != self.args.loaders - 1:
            return
        if phase.name == "zone":
            yield self.record_history(phase, opens, [])
            yield self.python("saving.json", FLEET, "saving", phase.seconds)
        if phase.name != "outages":
            return
        paused, target, _, killed, frozen = faults(phase.name, self.args)
        unharmed = ["--through", f"n{self.args.nodes - 1}"]
        for drill, fault in (("paused", paused), ("target", target)):
            when = (f"lose-{drill}", f"n{fault.nodes[0]}", opens + fault.second)
            yield self.python(f"lose-{drill}.json", FLEET, *unharmed, *when)
        yield self.record_history(phase, opens, killed.nodes[:2] + frozen.nodes[:2])

    def record_history(
        self, phase: Phase, opens: float, victims: list[int]
    ) -> "subprocess.Popen[bytes]":
        on = {*VOTERS, *range(self.args.nodes - 8, self.args.nodes), *victims}
        sleep_until(opens - 2)
        record = ["--cluster", self.args.cluster, "--engineers", self.args.engineers]
        record += ["--dir", self.args.history, "--seconds", phase.seconds - 4]
        recorder = self.python("errors", FAULT_RUN, *record, "--on", *(f"n{i}" for i in on))
        threading.Thread(target=self.pack_history, args=(recorder,)).start()
        return recorder

    def pack_history(self, recorder: "subprocess.Popen[bytes]") -> None:
        """At once, as a later phase may never end."""
        recorder.wait()
        shutil.make_archive(str(self.args.out / "history"), "xztar", self.args.history)

    @functools.cached_property
    def saturation(self) -> float:
        """For each machine. The first shard to ask decides for all, by what its own share got."""
        mine = json.loads((self.args.out / "closed.json").read_text())["tasks_per_s"]
        share = mine * self.args.loaders / self.args.nodes
        self.python("saturation", FLEET, "agree", "saturation", share).wait()
        return float(json.loads((self.args.out / "saturation").read_text())["value"])

    def measure(self, shard: int, phase: Phase, opens: float) -> "subprocess.Popen[bytes]":
        args, log = self.args, f"{phase.name}.json"
        if not phase.options:
            return self.python(log, FLEET, "table")
        rate = args.nodes * phase.rate * (self.saturation if 0 < phase.rate < 1 else 1)
        bench: list[object] = ["-m", "hopstep", "bench", "--json", "--warmup", phase.warm_up_s]
        bench += ["--shard", f"{shard}/{args.loaders}", "--generators", args.generators]
        bench += ["--steps-per-ms", args.steps_per_ms, "--duration", phase.seconds]
        bench += ["--start-at", opens - phase.warm_up_s]
        bench += ["--rate", round(rate)] if rate else ["--closed"]
        return self.python(log, *bench, *phase.options.split())

    def play(self) -> None:
        args, shard, running = self.args, self.args.index - self.args.nodes, []
        status = ["-m", "hopstep", "status", "--json"]
        sleep_until(args.at)
        self.sample(dict)
        if shard == 0:
            self.python("start.status", *status).wait()
        if shard == 0 and args.pause_s:
            unharmed = f"n{args.nodes - 1}"
            pause = ["--through", unharmed, "--outside-faults", "pause", unharmed, args.pause_s]
            running.append(self.python("pause.json", FLEET, *pause))
        for phase, opens in timetable(args):
            if shard > 0 and not phase.options:
                continue
            sleep_until(opens - phase.warm_up_s - args.lead_s - SETTLE_S)
            measuring = self.measure(shard, phase, opens)
            running += [measuring, *self.drills(shard, phase, opens)]
            try:
                measuring.wait(opens + phase.seconds + SETTLE_S + 2 - time.time())
            except subprocess.TimeoutExpired:
                (args.out / f"{phase.name}.overran").touch()
            if shard == 0:
                running.append(self.python(f"{phase.name}.status", *status))
        for process in running:
            process.wait()


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--index", type=int, required=True, help="of this machine")
    add("--hosts", nargs="+", required=True, help="the addresses of 20 or more nodes' machines")
    add("--loaders", type=int, default=1, help="how many machines make the load")
    add("--generators", type=int, default=3, help="processes on each of those")
    add("--tables", type=int, default=1, help="clients with a table on each of those")
    add("--listen", default="127.0.0.1")
    add("--cluster", type=Path, required=True, help="a cluster.json that lists n5 to n9")
    add("--data", type=Path, required=True, help="a new folder for the node's data")
    add("--out", type=Path, required=True)
    add("--history", type=Path, required=True, help="the same new folder on every machine")
    add("--at", type=float, required=True, help="the Unix time at which the first phase begins")
    add("--lead-s", type=float, default=9, help="how long a phase's clients have to get ready")
    add("--join-s", type=float, default=20, help="how long before that the nodes start")
    add("--linger-s", type=float, default=30, help="how long they stay after the last phase")
    add("--rate", type=float, default=50, help="the story's tasks a second for each node")
    add("--sessions", type=int, default=60)
    add("--engineers", type=int, default=12, help="the history's; each can fill a core")
    add("--pause-s", type=float, default=PAUSE_S, help="0 leaves the long pause out")
    add("--drains", type=int, default=5, help="how many nodes are restarted in turn")
    add("--short", type=int, nargs="+", default=[500, 750, 1000, 1250], help="rates a node")
    add("--zones", action="store_true", help="a zone is lost at the first rate of --short")
    add("--phases", nargs="+", default=["*"], help="only those that match these patterns")
    add("--steps-per-ms", type=int, default=6030)
    args = parser.parse_args()
    args.nodes = len(args.hosts)
    if args.zones and args.pause_s and (args.nodes - 1) % ZONES == CUT_ZONE:
        parser.error("the last node has the long pause, and would be cut off: add or drop a host")
    return args


def main() -> None:
    args = parse()
    args.out.mkdir(parents=True, exist_ok=True)
    plan = [[phase.name, opens, phase.seconds, phase.warm_up_s] for phase, opens in timetable(args)]
    (args.out / "timetable").write_text(json.dumps(plan))
    (Server if args.index < args.nodes else Loader)(args).play()


if __name__ == "__main__":
    main()
