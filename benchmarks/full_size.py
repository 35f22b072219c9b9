"""The whole Kestrel run on many machines, by a timetable. Every machine runs this same command.

The machines in --hosts run a node each, and harm it when the timetable says so. The others make
the load. They share nothing but the clock, and each leaves its part of the record in --out.
`full_size_report.py` adds the parts up.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from fnmatch import fnmatch
from pathlib import Path
from typing import Any, NamedTuple

from metrics import scrape

ROOT = Path(__file__).resolve().parent.parent
FLEET = ROOT / "benchmarks" / "fleet.py"
FAULT_RUN = ROOT / "tests" / "promises" / "fault_run.py"
PORTS = {"debugger": 7000, "plain": 11000}
METRICS_ABOVE = 2000
VOTERS = range(5, 10)
"""They start first. The benchmark takes its gateways from the first names."""
LEAD_S, WARM_UP_S, DRAIN_S, OUTAGE_S = 7, 6, 2, 8
PAUSE_S = 600


class Phase(NamedTuple):
    name: str
    seconds: int
    options: str
    rate: float = 0
    """For each machine. Below 1 it is a share of saturation, and 0 is a closed loop."""
    build: str = "debugger"


class Fault(NamedTuple):
    second: int
    how: str
    nodes: list[int]
    """Empty for the leader."""


def phases(story: float = 50, sessions: int = 60) -> Iterator[Phase]:
    debugged = f"--sessions {sessions}"
    yield Phase("cold", 6, "--sessions 0", story)
    yield Phase("cold-plain", 2, "--sessions 0", story, "plain")
    # Each side leads in turn, as a phase leaves warm links and workers to the next.
    for turn, order in zip("abc", (1, -1, 1), strict=True):
        alone = Phase(f"alone-{turn}", 10, "--sessions 0", story)
        yield from (alone, alone._replace(name=f"plain-{turn}", build="plain"))[::order]
    for turn, order in zip("abc", (1, -1, 1), strict=True):
        yield from (
            Phase(f"undebugged-{turn}", 20, f"{debugged} --undebugged", story),
            Phase(f"sessions-{turn}", 20, debugged, story),
        )[::order]
    yield Phase("closed", 8, "--sessions 0")
    yield Phase("busy", 25, debugged, 0.7)
    yield Phase("outages", 76, f"{debugged} --outside-faults", story)
    yield Phase("loss", 36, "--sessions 0 --outside-faults", 0.7)
    for rate in (500, 750, 1000, 1250, 1500):
        yield Phase(f"short-{rate}", 8, "--sessions 0 --size short", rate)


def faults(phase: str, nodes: int) -> list[Fault]:
    """The last node holds the long pause, and is never harmed."""
    others = [index for index in range(nodes - 5) if index not in VOTERS]
    crowd = random.Random(1).sample(others, max(2, nodes // 20))
    return {
        "outages": [
            Fault(8, "kill", [nodes - 4]),
            Fault(24, "freeze", [nodes - 5]),
            Fault(40, "kill", []),
            Fault(56, "kill", crowd[::2]),
            Fault(56, "freeze", crowd[1::2]),
        ],
        "loss": [Fault(8, "kill", [nodes - 2]), Fault(24, "freeze", [nodes - 3])],
    }.get(phase, [])


def timetable(args: argparse.Namespace) -> Iterator[tuple[Phase, float]]:
    """Each phase, and when its measured time opens."""
    clock = args.at
    for phase in phases(args.rate, args.sessions):
        if any(fnmatch(phase.name, pattern) for pattern in args.phases):
            yield phase, clock + LEAD_S + WARM_UP_S
            clock += LEAD_S + WARM_UP_S + phase.seconds + DRAIN_S


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


class Machine:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.name = args, f"n{args.index}"

    def python(self, build: str, log: str, *command: object) -> "subprocess.Popen[bytes]":
        folder = self.args.builds / build
        settings = {"HOPSTEP_CLUSTER": str(folder / "cluster.json")}
        with (self.args.out / log).open("ab") as out, (self.args.out / "errors").open("ab") as err:
            return subprocess.Popen(
                [folder / "bin" / "python", *map(str, command)],
                env=os.environ | settings,
                stdout=out,
                stderr=err,
                start_new_session=True,
            )


class Server(Machine):
    def start(self, build: str) -> int:
        args, port = self.args, PORTS[build] + self.args.index
        command = ["-m", "hopstep", "node", "--name", self.name, "--workers", 1]
        command += ["--data-dir", args.data / build, "--listen", f"{args.listen}:{port}"]
        command += ["--advertise", f"{args.hosts[args.index]}:{port}"]
        command += ["--metrics", f"127.0.0.1:{port + METRICS_ABOVE}"]
        founds = args.index == VOTERS[0] and not (args.data / build).exists()
        return self.python(build, "errors", *command, *["--found"] * founds).pid

    def metrics(self, build: str) -> dict[str, float]:
        """Empty while the node is down."""
        port = PORTS[build] + self.args.index + METRICS_ABOVE
        with contextlib.suppress(OSError):
            return scrape("127.0.0.1", port, timeout=3)
        return {}

    def reading(self, build: str, pid: int) -> dict[str, float]:
        """The node's own process is read too, as several nodes may share a machine."""
        ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
        found: dict[str, float] = {"at": time.time(), "ticks": sum(ticks)}
        found["idle_ticks"] = ticks[3] + ticks[4]
        with contextlib.suppress(OSError):
            own = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
            found["node_cpu_s"] = sum(map(int, own)) / os.sysconf("SC_CLK_TCK")
        return found | self.metrics(build)

    def suffer(self, fault: Fault, pid: int, opens: float) -> int:
        """Returns the node's process, which may be a new one."""
        sleep_until(opens + fault.second - 3)
        leads = not fault.nodes and self.metrics("debugger").get("control_leader")
        if not leads and self.args.index not in fault.nodes:
            return pid
        if leads:
            (self.args.out / "led").touch()
        sleep_until(opens + fault.second)
        record: dict[str, Any] = {"how": fault.how, "names": [self.name], "begun": time.time()}
        os.killpg(pid, signal.SIGKILL if fault.how == "kill" else signal.SIGSTOP)
        time.sleep(OUTAGE_S)
        if fault.how == "kill":
            os.waitpid(pid, 0)
            pid = self.start("debugger")
        else:
            os.killpg(pid, signal.SIGCONT)
        with (self.args.out / "faults").open("a") as file:
            print(json.dumps(record | {"undone": time.time()}), file=file)
        return pid

    def play(self) -> None:
        sleep_until(self.args.at - self.args.join_s + 4 * (self.args.index not in VOTERS))
        table = list(timetable(self.args))
        pids = {build: self.start(build) for build in {phase.build for phase, _ in table}}
        try:
            for number, (phase, opens) in enumerate(table):
                sleep_until(opens)
                before = self.reading(phase.build, pids[phase.build])
                for fault in faults(phase.name, self.args.nodes):
                    pids["debugger"] = self.suffer(fault, pids["debugger"], opens)
                sleep_until(opens + phase.seconds)
                after = self.reading(phase.build, pids[phase.build])
                with (self.args.out / "readings").open("a") as file:
                    print(json.dumps([phase.name, before, after]), file=file)
                time.sleep(DRAIN_S + 3)
                for build in pids.keys() - {later.build for later, _ in table[number:]}:
                    os.killpg(pids.pop(build), signal.SIGKILL)
            time.sleep(self.args.linger_s)
        finally:
            for pid in pids.values():
                os.killpg(pid, signal.SIGKILL)


class Loader(Machine):
    def drills(self, shard: int, phase: Phase, opens: float) -> Iterator["subprocess.Popen[bytes]"]:
        """The last shard watches the outages, as the first has the long pause."""
        if phase.name != "outages" or shard != self.args.loaders - 1:
            return
        paused, target, _, killed, frozen = faults(phase.name, self.args.nodes)
        unharmed = ["--through", f"n{self.args.nodes - 1}"]
        for drill, fault in (("paused", paused), ("target", target)):
            when = (f"lose-{drill}", f"n{fault.nodes[0]}", opens + fault.second)
            yield self.python("debugger", f"lose-{drill}.json", FLEET, *unharmed, *when)
        on = {*VOTERS, *range(self.args.nodes - 8, self.args.nodes)}
        on |= {*killed.nodes[:2], *frozen.nodes[:2]}
        sleep_until(opens - 2)
        record = ["--cluster", self.args.builds / "debugger" / "cluster.json", "--engineers", 12]
        record += ["--dir", self.args.history, "--seconds", phase.seconds - 4]
        yield self.python("debugger", "errors", FAULT_RUN, *record, "--on", *(f"n{i}" for i in on))

    def saturation(self) -> float:
        """For each machine. The first shard to ask decides for all, by what its own share got."""
        mine = json.loads((self.args.out / "closed.json").read_text())["tasks_per_s"]
        share = mine * self.args.loaders / self.args.nodes
        (self.args.out / "saturation").unlink(missing_ok=True)
        self.python("debugger", "saturation", FLEET, "agree", "saturation", share).wait()
        return float(json.loads((self.args.out / "saturation").read_text())["value"])

    def play(self) -> None:
        args, shard, running = self.args, self.args.index - self.args.nodes, []
        bench: list[object] = ["-m", "hopstep", "bench", "--json", "--warmup", WARM_UP_S]
        bench += ["--shard", f"{shard}/{args.loaders}", "--generators", args.generators]
        bench += ["--steps-per-ms", args.steps_per_ms]
        saturation = 0.0
        sleep_until(args.at)
        if shard == 0:
            self.python("debugger", "first.status", "-m", "hopstep", "status", "--json").wait()
            unharmed = f"n{args.nodes - 1}"
            pause = ["--through", unharmed, "--outside-faults", "pause", unharmed, args.pause_s]
            running.append(self.python("debugger", "pause.json", FLEET, *pause))
        for phase, opens in timetable(args):
            if 0 < phase.rate < 1:
                saturation = saturation or self.saturation()
            rate = args.nodes * phase.rate * (saturation if phase.rate < 1 else 1)
            load = ["--rate", round(rate)] if rate else ["--closed"]
            when = ["--start-at", opens - WARM_UP_S, "--duration", phase.seconds]
            options = [*load, *when, *phase.options.split()]
            running.append(self.python(phase.build, f"{phase.name}.json", *bench, *options))
            measuring = running[-1]
            running += self.drills(shard, phase, opens)
            try:
                measuring.wait(opens + phase.seconds + DRAIN_S + 2 - time.time())
            except subprocess.TimeoutExpired:
                (args.out / f"{phase.name}.overran").touch()
            if shard == 0:
                status = ["-m", "hopstep", "status", "--json"]
                running.append(self.python("debugger", f"{phase.name}.status", *status))
        for process in running:
            process.wait()
        if (args.history / "record.jsonl").exists():
            shutil.make_archive(str(args.out / "history"), "xztar", args.history)


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--index", type=int, required=True, help="of this machine")
    add("--hosts", nargs="+", required=True, help="the addresses of 16 or more nodes' machines")
    add("--loaders", type=int, default=1, help="how many machines make the load")
    add("--generators", type=int, default=3, help="processes on each of those")
    add("--listen", default="127.0.0.1")
    add("--builds", type=Path, required=True, help="holds debugger/ and plain/: see docs/scale.md")
    add("--data", type=Path, required=True, help="an empty folder for the node's data")
    add("--out", type=Path, required=True)
    add("--history", type=Path, required=True, help="the same new folder on every machine")
    add("--at", type=float, required=True, help="the Unix time at which the first phase begins")
    add("--join-s", type=float, default=20, help="how long before that the nodes start")
    add("--linger-s", type=float, default=30, help="how long they stay after the last phase")
    add("--rate", type=float, default=50, help="the story's tasks a second for each node")
    add("--sessions", type=int, default=60)
    add("--pause-s", type=float, default=PAUSE_S)
    add("--phases", nargs="+", default=["*"], help="only those that match these patterns")
    add("--steps-per-ms", type=int, default=6030)
    args = parser.parse_args()
    args.nodes = len(args.hosts)
    return args


def main() -> None:
    args = parse()
    args.out.mkdir(parents=True, exist_ok=True)
    (Server if args.index < args.nodes else Loader)(args).play()


if __name__ == "__main__":
    main()
