"""Nodes that are started one by one with `hopstep node`, as on real machines."""

import contextlib
import json
import re
import shutil
import signal
import socket
import subprocess
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path

import hopstep

from .processes import HOPSTEP, environment, run_hopstep, signal_machine
from .waiting import PATIENCE, eventually

TOKEN = r"--accept-data-loss=[0-9a-f]{8}"


class Machines:
    """Room for nodes `n0`.., of which the cluster file lists the first `listed`."""

    def __init__(
        self, folder: Path, count: int, listed: int | None = None, witness: Path | None = None
    ) -> None:
        self.dir, self.file = folder, folder / "etc" / "cluster.json"
        self.names = [f"n{index}" for index in range(count)]
        self.addresses: dict[str, str] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        # Most tests are of what holds without it, as on a new or wholly rolled back machine.
        self.keeps_given_up_file = False
        self.on_start: Callable[[str, int], None] | None = None
        """Is told each node's name and process."""
        self._ports: list[socket.socket] = []
        self.move(*self.names)
        nodes = [f"--node={name}={self.addresses[name]}" for name in self.names[:listed]]
        nodes += [f"--witness={witness}"] if witness else []
        run_hopstep("credentials", "create", "--dir", self.file.parent, *nodes)

    def move(self, *names: str) -> None:
        """Gives them new addresses. Each port stays bound, so nobody else is given it."""
        for name in names:
            port = socket.socket()
            port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            port.bind(("127.0.0.1", 0))
            self._ports.append(port)
            self.addresses[name] = f"127.0.0.1:{port.getsockname()[1]}"

    def start(
        self,
        *names: str,
        options: tuple[str, ...] = (),
        before: tuple[str, ...] = (),
        called: str | None = None,
    ) -> None:
        """A machine's node has that machine's name, unless it is `called` by another's."""
        for name in names:
            if not self.keeps_given_up_file:
                self.file.with_name(f"given-up-by-{called or name}.txt").unlink(missing_ok=True)
            words = [f"--name={called or name}", f"--data-dir={self.dir / name}"]
            words += [] if any(it.startswith("--workers") for it in options) else ["--workers=1"]
            words += options
            with self._output(name).open("w") as output:
                self.processes[name] = subprocess.Popen(
                    [*before, *HOPSTEP, "node", f"--listen={self.addresses[name]}", *words],
                    env=environment(self.file),
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                    start_new_session=True,
                )
            if self.on_start:
                self.on_start(name, self.processes[name].pid)

    def found(self, count: int | None = None, options: tuple[str, ...] = ()) -> None:
        self.start("n0", options=("--found", *options))
        self.start(*self.names[1:count], options=options)
        self.settle()

    def status(self, through: str | None = None) -> dict:
        file = self.through(through or next(iter(self.processes)))
        done = run_hopstep("status", "--json", cluster=file, check=False)
        return json.loads(done.stdout) if done.returncode == 0 else {"nodes": [], "leader": None}

    def voters(self, through: str | None = None) -> list[str]:
        return sorted(node["name"] for node in self.status(through)["nodes"] if node["voter"])

    def leader(self, through: str | None = None) -> str:
        return eventually(lambda: self.status(through)["leader"], PATIENCE, "a leader")

    def settle(self) -> None:
        """Waits until all that were started serve, and as many of them vote as should."""
        count = len(self.processes)
        for name in self.processes:
            self.hear(name, "is serving")

        def is_whole() -> bool:
            status = self.status()
            up = [node for node in status["nodes"] if node["state"] == "up"]
            voters = sum(node["voter"] for node in up)
            has_all = {node["name"] for node in up} == set(self.processes)
            return status["leader"] and has_all and voters >= min(5, count - 1 + count % 2)

        eventually(is_whole, PATIENCE, "the cluster to be whole")

    def pids(self) -> dict[str, int]:
        return {name: node.pid for name, node in list(self.processes.items())}

    def said(self, name: str) -> str:
        """What the node has printed since it was last started."""
        return self._output(name).read_text()

    def hear(self, name: str, pattern: str) -> re.Match[str]:
        what = f"{name} to say {pattern!r}: see {self._output(name)}"
        return eventually(lambda: re.search(pattern, self.said(name)), PATIENCE, what)

    def signal(self, number: signal.Signals, *names: str) -> None:
        for name in names:
            if self.processes[name].poll() is None:
                signal_machine(self.processes[name].pid, number)

    def kill(self, *names: str) -> None:
        """With no name it cuts the power of all, which stop before any can notice another's end."""
        names = names or tuple(self.processes)
        self.signal(signal.SIGSTOP, *names)
        self.signal(signal.SIGKILL, *names)
        for name in names:
            self.processes.pop(name).wait()

    def reboot(self) -> None:
        """As `kill` of all, but the machines also forget the voters' notes, as real ones do."""
        self.kill()
        for note in self.notes():
            note.unlink()
            note.with_name(note.name.replace("synced", "salt")).unlink(missing_ok=True)

    def notes(self) -> dict[Path, Path]:
        """What the machines' memories say of how far their logs have got."""
        notes = {}
        heads = [file.read_text().split()[2] for file in self.dir.glob("*/control/voters")]
        clusters = tuple(f"{int(head.rstrip(','), 16):x}-" for head in heads)
        for note in Path("/dev/shm").glob("hopstep-note-*-synced"):
            with contextlib.suppress(FileNotFoundError):
                if (text := note.readlink()).name.startswith(clusters):
                    notes[note] = text
        return notes

    def stop(self, name: str) -> None:
        self.processes[name].terminate()
        assert self.processes[name].wait(PATIENCE) == 0
        del self.processes[name]

    def wipe(self, *names: str) -> None:
        for name in names:
            shutil.rmtree(self.dir / name)

    def store(self, name: str) -> Path:
        return self.dir / name / "control" / "store"

    def has_birth_times(self) -> bool:
        return int(subprocess.check_output(["stat", "--format=%W", self.dir])) > 0

    def through(self, name: str) -> Path:
        """A cluster file that lists only this node."""
        nodes = [{"name": name, "address": self.addresses[name]}]
        file = self.file.with_name(f"{name}.json")
        file.write_text(json.dumps({"nodes": nodes, "credential": "operator.pem"}))
        return file

    def order(self, key: str, through: str | None = None) -> str:
        through = through or next(iter(self.processes))
        self.hear(through, "is serving")
        return order(self.through(through), key)

    def close(self) -> None:
        hopstep.shutdown()
        self.kill()
        for port in self._ports:
            port.close()

    def _output(self, name: str) -> Path:
        return self.dir / f"{name}.out"


def snapshot_now(machines, *names):
    """Gives what rolls these back in place, as a volume snapshot does."""
    running = set(names) & set(machines.processes)
    machines.signal(signal.SIGSTOP, *running)
    files = [machines.dir / name / "control/voters" for name in names]
    files += [file for name in names for file in machines.store(name).glob("*.redb")]
    old = {file: file.read_bytes() for file in files}
    machines.signal(signal.SIGCONT, *running)
    return lambda: [file.write_bytes(data) for file, data in old.items()]


@contextlib.contextmanager
def connected(file: Path) -> Iterator[None]:
    hopstep.init(str(file))
    try:
        yield
    finally:
        hopstep.shutdown()


def order(file: Path, key: str) -> str:
    """The key's saved result, which differs each time that its job is run."""
    with connected(file):
        return hopstep.submit(uuid.uuid4, key=key).result(timeout=PATIENCE).hex
