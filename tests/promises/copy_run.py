"""Nodes fail under copies, reopened records, holds, retries of saved jobs, labels and odd sizes.

unshare --net python copy_run.py FOLDER SEED SECONDS, as root. With 0 seconds it judges again.
"""

import contextlib
import itertools
import json
import os
import random
import signal
import socketserver
import sqlite3
import sys
import threading
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))

from copyrun import rules
from copyrun.users import (
    ENGINEERS,
    NODES,
    PATIENCE,
    PRODUCTION,
    ROLES,
    SERVER,
    SPOTS,
    Turn,
    outcome,
    rows,
)
from faultrun.machines import DESK, OFFICE, Machines, send, spawn
from mixed_tasks import note

import hopstep
from support import environment, eventually, run_hopstep

FAULTS = ["kill", "freeze", "cut", "mute", "deaf", "workers", "spots", "leader", "debuggers"]
FAULTS += ["drain", "all", "holder", "dead_debuggers", "cut_debuggers"]
OUTLAST_A_HOLD = {"holder", "debuggers", "cut_debuggers"}
LANES = {0: "WAL", 1: "DELETE", 2: "WAL"}
TABLE = "CREATE TABLE marks (tag, job, line)"


def play(folder, seed, role):
    """Production goes on until the engineers have left, as they wait for its answers."""
    last = folder / ("stop" if role in ENGINEERS else "close")
    hopstep.init(log_to_driver=False)

    def loop(kind, lane):
        name = f"{role}.{os.getpid()}-{kind.__name__}{lane}"
        rng = random.Random(f"{seed} {role} {kind.__name__} {lane}")
        for count in itertools.takewhile(lambda _: not last.exists(), itertools.count()):
            turn, sent = Turn(folder, lane, f"{name}-{count}", rng), time.time()
            if "error" in (got := outcome(lambda: kind(turn))):  # noqa: B023
                turn.note("raised", sent=sent, **got)
                time.sleep(1)

    threads = [threading.Thread(target=loop, args=each) for each in ROLES[role]]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


class Scene:
    def __init__(self, folder, seed):
        self.folder, self.seed, self.rng = folder, seed, random.Random(seed)
        self.log = str(folder / "record.jsonl")
        self.machines, self.users = Machines(folder, len(NODES), True), {}

    def revive(self):
        for name in NODES:
            process = self.machines.processes.get(name)
            if not process or process.poll() is not None:
                options = ["--no-vote"] * (name in SPOTS)
                self.machines.start(name, *options, *["--found"] * (name == "n0" and not process))
        eventually(self.machines.whole, PATIENCE)
        status = json.loads(run_hopstep("status", "--json", cluster=self.machines.file).stdout)
        voters = [node["name"] for node in status["nodes"] if node["voter"]]
        stores = [name for name in NODES if (self.folder / name / "control/store").exists()]
        note(self.log, "votes", voters=voters, stores=stores)

    def begin(self, *roles):
        for role in roles:
            enter = self.machines.network.enter(DESK if role in ENGINEERS else OFFICE)
            command = [*enter, sys.executable, __file__, self.folder, self.seed, role]
            env = environment(self.machines.file)
            self.users[role] = spawn(command, self.folder / f"{role}.log", env=env)

    def signal(self, roles, number):
        for role in roles:
            send(self.users[role], number)

    def next_stop(self, what):
        """The node of the next such stop."""
        known = len(rows(self.folder))
        return eventually(
            lambda: [it["node"] for it in rows(self.folder)[known:] if it["what"] == what], PATIENCE
        )[:1]

    def victims(self, how):
        """Most faults wait for a stop, and take its node. Those of the debuggers take none."""
        if how in {"spots", "all"}:
            return SPOTS if how == "spots" else NODES
        if how == "leader":
            return [eventually(self.machines.leader)]
        names = self.next_stop("held" if how in OUTLAST_A_HOLD else "stop")
        return [] if how.endswith("debuggers") else names

    def harm(self, how):
        machines, names = self.machines, self.victims(how)
        seconds = 12 if how in OUTLAST_A_HOLD else self.rng.choice([2, 5, 9])
        frozen = ENGINEERS if how in {"holder", "debuggers"} else []
        begun, trouble = time.time(), None
        self.signal(frozen, signal.SIGSTOP)
        if how == "workers":
            machines.kill_workers(names[0])
        elif how == "drain":
            trouble = machines.drain(names[0], PATIENCE)
        elif how == "dead_debuggers":
            self.signal(ENGINEERS, signal.SIGKILL)
            self.begin(*ENGINEERS)
        elif how in {"cut", "mute", "deaf", "cut_debuggers"}:
            with machines.cut_off(names or [DESK], how):
                time.sleep(seconds)
        else:
            machines.signal(names, signal.SIGSTOP if how == "freeze" else signal.SIGKILL)
            time.sleep(seconds)
            machines.signal(names, signal.SIGCONT)
        self.signal(frozen, signal.SIGCONT)
        for name in SPOTS * (how == "spots"):
            machines.swap_disk(name, "empty")
        self.revive()
        note(self.log, "fault", how=how, names=names, begun=begun, trouble=trouble)

    def finish(self):
        for sign, roles in ("stop", ENGINEERS), ("close", PRODUCTION):
            (self.folder / sign).touch()
            for role in roles:
                self.users[role].wait(2 * PATIENCE)
        with contextlib.suppress(AssertionError):
            eventually(lambda: not self.machines.leftovers(), 30)
        codes = [process.returncode for process in self.users.values()]
        note(self.log, "end", codes=codes, leftovers=self.machines.leftovers())

    def audit(self):
        """Reads what was written, and every saved job after a power cut."""
        for lane in LANES:
            books = self.folder / f"books{lane}"
            with contextlib.closing(sqlite3.connect(f"{books}.db")) as database:
                lines = [line for (line,) in database.execute("SELECT line FROM marks")]
            ledger = Path(f"{books}.ledger").read_text().splitlines()
            for medium, each in ("database", lines), ("file", ledger):
                for line in each:
                    note(self.log, "written", medium=medium, mark=json.loads(line))
        self.machines.signal(NODES, signal.SIGKILL)
        self.revive()
        listing = run_hopstep("jobs", "--saved", "--json", cluster=self.machines.file)
        hopstep.init(self.machines.file)
        for row in json.loads(listing.stdout)["jobs"]:
            got = outcome(lambda: hopstep.job(row["job_id"]).result(PATIENCE))  # noqa: B023
            note(self.log, "charged", key=row["key"], job=row["job_id"], **got)
            note(self.log, "listed", **row)
        hopstep.shutdown()


def serve(log):
    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError):
                if line := self.rfile.readline():
                    note(log, "written", medium="server", mark=json.loads(line))
                    self.wfile.write(b"\n")

    server = socketserver.ThreadingTCPServer(SERVER, Handler)
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()


def run(folder, seed, seconds):
    folder.mkdir(parents=True)
    os.environ["HOPSTEP_LAYERS"] = str(folder / "layers")
    for lane, mode in LANES.items():
        with contextlib.closing(sqlite3.connect(folder / f"books{lane}.db")) as database:
            database.executescript(
                f"PRAGMA journal_mode={mode}; CREATE TABLE marks(tag, job, line)"
            )
    scene = Scene(folder, seed)
    serve(scene.log)
    try:
        scene.revive()
        scene.begin(*ROLES)
        end, faults = time.time() + seconds, itertools.cycle(scene.rng.sample(FAULTS, len(FAULTS)))
        while time.time() < end:
            time.sleep(scene.rng.uniform(3, 9))
            scene.harm(next(faults))
        scene.finish()
        scene.audit()
    finally:
        scene.signal(scene.users, signal.SIGKILL)
        scene.machines.signal(list(scene.machines.processes), signal.SIGKILL)


def main():
    folder, seed, last = Path(sys.argv[1]).absolute(), int(sys.argv[2]), sys.argv[3]
    if last in ROLES:
        return play(folder, seed, last)
    if float(last):
        run(folder, seed, float(last))
    return rules.report(rows(folder))


if __name__ == "__main__":
    sys.exit(main())
