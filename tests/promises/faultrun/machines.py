"""Nodes as machines: each a tree of processes, and with privileges a network namespace too."""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import urllib.request
from dataclasses import astuple, replace
from pathlib import Path

import psutil

from support import HOPSTEP, environment, eventually, run_hopstep, signal_machine

from .relay import Links

DESK = "desk"
"""The engineers' machine. The other clients are on `OFFICE`."""
OFFICE = "office"
STATE, TIMEOUTS, ESTABLISHED = 3, 6, "01"
"""Two columns of /proc/net/tcp, and a value of the first."""
FLAKY_LOSS = 30
"""Percent of its packets that a flaky machine loses, each way."""


def spawn(command: list, log: Path, **options) -> subprocess.Popen:
    """Starts a process group whose leader dies with this process."""
    with log.open("ab") as output:
        return subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", *map(str, command)],
            stdout=output,
            stderr=output,
            stdin=subprocess.DEVNULL,
            start_new_session=True,
            **options,
        )


def send(process: subprocess.Popen, number: signal.Signals) -> None:
    if process.returncode is None:
        signal_machine(process.pid, number)
        if number == signal.SIGKILL:
            process.wait()


def can_make_namespaces() -> bool:
    if os.geteuid() or not shutil.which("ip"):
        return False
    probe = ["unshare", "--net", "ip", "link", "add", "type", "veth"]
    return subprocess.run(probe, capture_output=True, check=False).returncode == 0


class Loopback:
    """All machines on 127.0.0.1, where none can be cut off."""

    def __init__(self) -> None:
        self._held = []

    def address(self, name: str, port: int) -> str:
        # Bound but not listening, the socket keeps the port for its node through restarts.
        holder = socket.socket()
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        self._held.append(holder)
        return f"127.0.0.1:{holder.getsockname()[1]}"

    def enter(self, name: str) -> list[str]:
        return []


class Routed:
    """One namespace a machine, with this process's own fresh namespace as the router."""

    def __init__(self, names: list[str], log: Path) -> None:
        links = {name for _, name in socket.if_nameindex()}
        assert not any(name.startswith(("eth", "en")) for name in links), "not a fresh namespace"
        self._hosts = {name: f"198.18.{index}.2" for index, name in enumerate(names)}
        self._holders, self._log = {}, log
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        self._ip([], "link set lo up")
        for index, name in enumerate(names):
            holder = self._holders[name] = spawn(["unshare", "--net", "sleep", "inf"], log)
            inside = f"/proc/{holder.pid}/ns/net"
            eventually(lambda: not os.path.samefile(inside, "/proc/self/ns/net"))  # noqa: B023
            self._ip(
                [],
                f"link add name to-{name} type veth peer name uplink netns {holder.pid}",
                f"address add 198.18.{index}.1/24 dev to-{name}",
                f"link set to-{name} up",
            )
            self._ip(
                self.enter(name),
                "link set lo up",
                f"address add {self._hosts[name]}/24 dev uplink",
                "link set uplink up",
                f"route add default via 198.18.{index}.1",
            )

    def _ip(self, prefix: list[str], *commands: str) -> None:
        subprocess.run(
            [*prefix, "ip", "-batch", "-"], input="\n".join(commands).encode(), check=True
        )

    def address(self, name: str, port: int) -> str:
        return f"{self._hosts[name]}:{port}"

    def enter(self, name: str) -> list[str]:
        return ["nsenter", f"--net=/proc/{self._holders[name].pid}/ns/net"]

    def drop(self, verb: str, source: str | None, target: str | None) -> None:
        """Adds or deletes a silent drop at the router. None stands for every machine."""
        ends = [self._hosts.get(name, "all") for name in (source, target)]
        # A deletion takes "all" as a wildcard, and without the priority could take a link's rule.
        priority = 1 + ends.count("all")
        self._ip([], "rule {} priority {} from {} to {} blackhole".format(verb, priority, *ends))

    def degrade(self, links: Links, flaky: bool, seed: int) -> None:
        """Sends what passes between machines through a relay. The router's own goes directly."""
        self._ip([], "rule add priority 10 iif lo lookup main")
        if flaky:
            self._relay("flaky", 20, replace(links, loss=FLAKY_LOSS), seed)
        if links != Links():
            self._relay("links", 30, links, seed)
            self._ip([], "rule add priority 30 lookup 30")

    def flake(self, verb: str, name: str) -> None:
        """Adds or deletes the rules that make one machine flaky."""
        ways = (f"{way} {self._hosts[name]}" for way in ("from", "to"))
        self._ip([], *(f"rule {verb} priority 20 {way} lookup 20" for way in ways))

    def reset(self, name: str) -> None:
        """Resets every connection of one machine, as a firewall that restarts does."""
        command = [*self.enter(name), "ss", "--kill", "--tcp", "state", "established"]
        subprocess.run(command, check=True, capture_output=True)

    def resending(self) -> bool:
        """Whether any connection has timed out and is waiting to send again."""
        tables = (Path(f"/proc/{it.pid}/net/tcp").read_text() for it in self._holders.values())
        sockets = (line.split() for table in tables for line in table.splitlines()[1:])
        return any(row[STATE] == ESTABLISHED and int(row[TIMEOUTS], 16) > 1 for row in sockets)

    def _relay(self, device: str, table: int, links: Links, seed: int) -> None:
        self._ip(
            [],
            f"tuntap add name {device} mode tun",
            f"link set {device} txqueuelen 10000 up",
            f"route add default dev {device} table {table}",
            f"rule add priority 10 iif {device} lookup main",
        )
        # A packet comes back from the relay with a source that is not behind it.
        for setting in Path("/proc/sys/net/ipv4/conf").glob("*/rp_filter"):
            setting.write_text("0")
        words = [self._log.parent, device, seed, *astuple(links)]
        env = environment(PYTHONPATH=str(Path(__file__).parents[1]))
        spawn([sys.executable, "-m", "faultrun.relay", *words], self._log, env=env)


class Machines:
    def __init__(self, folder: Path, count: int, routed: bool) -> None:
        self.folder = folder
        self.names = [f"n{index}" for index in range(count)]
        machines = [*self.names, DESK, OFFICE]
        self.network = Routed(machines, folder / "network.log") if routed else Loopback()
        self.file = folder / "cluster" / "cluster.json"
        self.processes: dict[str, subprocess.Popen] = {}
        self._metrics = {name: self.network.address(name, 9411) for name in self.names}
        nodes = [("--node", f"{name}={self.network.address(name, 7411)}") for name in self.names]
        words = "credentials", "create", "--no-witness", "--dir", self.file.parent
        run_hopstep(*words, *itertools.chain(*nodes))

    def start(self, name: str, *options: str) -> None:
        command = ["node", "--name", name, "--data-dir", self.folder / name, "--workers", 2]
        self.processes[name] = spawn(
            [
                *self.network.enter(name),
                *HOPSTEP,
                *command,
                "--metrics",
                self._metrics[name],
                *options,
            ],
            self.folder / f"{name}.log",
            env=environment(self.file),
        )

    def signal(self, names: list[str], number: signal.Signals) -> None:
        for name in names:
            send(self.processes[name], number)

    @contextlib.contextmanager
    def cut_off(self, names: list[str], how: str):
        """Both ways, unless `how` is "mute" or "deaf"."""
        outwards = list(itertools.product(names, {*self.names, DESK, OFFICE} - set(names)))
        links = outwards * (how != "deaf") + [link[::-1] for link in outwards] * (how != "mute")
        for link in links:
            self.network.drop("add", *link)
        yield
        for link in links:
            self.network.drop("del", *link)

    def drain(self, name: str, patience: float) -> str | None:
        """Gives what went wrong, if anything did. The node is gone either way."""
        try:
            run_hopstep("drain", name, cluster=self.file, timeout=patience)
            self.processes[name].wait(10)
        except (AssertionError, subprocess.TimeoutExpired) as error:
            self.signal([name], signal.SIGKILL)
            return str(error)
        return None

    def kill_workers(self, name: str) -> None:
        for process in psutil.Process(self.processes[name].pid).children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()

    def back_up(self, name: str) -> None:
        shutil.rmtree(self.folder / f"{name}.old", ignore_errors=True)
        shutil.copytree(self.folder / name, self.folder / f"{name}.old")

    def swap_disk(self, name: str, disk: str) -> None:
        if disk != "same":
            shutil.rmtree(self.folder / name)
        if disk == "old":
            shutil.copytree(self.folder / f"{name}.old", self.folder / name)

    def leader(self) -> str | None:
        done = run_hopstep("status", "--json", cluster=self.file, check=False)
        return json.loads(done.stdout)["leader"] if done.returncode == 0 else None

    def gauges(self, name: str) -> dict[str, float]:
        """The node's metrics, or none if it does not answer."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://{self._metrics[name]}/metrics", timeout=2) as page:
                found = re.findall(r"^hopstep_(\w+) (\S+)$", page.read().decode(), re.MULTILINE)
        except OSError:
            return {}
        return {gauge: float(value) for gauge, value in found}

    def whole(self) -> bool:
        """Whether every node has a lease, sees all the others, and has a full set of voters."""
        wanted = {"nodes_up": len(self.names), "control_complete": 1, "control_lease": 1}
        return all(wanted.items() <= self.gauges(name).items() for name in self.names)

    def leftovers(self) -> dict[str, float]:
        """Whatever the nodes still hold for their users."""
        return {
            f"{gauge} on {name}": value
            for name in self.names
            for gauge, value in self.gauges(name).items()
            if value and (gauge in ("objects", "sessions") or re.fullmatch(r"tasks_[a-z]+", gauge))
        }
