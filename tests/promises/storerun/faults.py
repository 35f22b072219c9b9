"""The episodes. None harms more than two disks, so none excuses a loss, except a restore."""

import itertools
import os
import random
import shutil
import signal
import tempfile
import time
from pathlib import Path

import hopstep
from support import PATIENCE, eventually, run_hopstep
from support.machines import connected
from support.proxied_links import Links
from support.witnessed import AWAY, give_token, point

from . import clients

KINDS = ["power_cut", "moving_vote", "token", "most_voters", "restore", "regrowth"]


class Snapshot:
    """Of a node's `control` folder, as of a volume: the store that comes back is no copy."""

    def __init__(self, control, keep):
        self.control, self.keep = control, keep
        files = [*control.glob("voters"), *control.glob("store/*.redb")]
        self.files = {file: file.read_bytes() for file in files}
        keep.unlink(missing_ok=True)
        for log in control.glob("store/log.redb"):
            os.link(log, keep)

    def roll_back(self):
        shutil.rmtree(self.control, ignore_errors=True)
        self.control.mkdir(parents=True)
        if self.keep.exists():
            (self.control / "store").mkdir()
            os.link(self.keep, self.control / "store/log.redb")
        for file, data in self.files.items():
            file.write_bytes(data)


class Faults:
    def __init__(self, machines, seed, has_links):
        self.machines, self.draw, self.snapshots = machines, random.Random(seed), {}
        self.kill, self.links = machines.kill, Links(machines) if has_links else None
        self.harmed = set()

    def close(self):
        if self.links:
            self.links.close()

    def found(self):
        self.start("n0", options=("--found",))
        self.start(*self.others("n0"))
        self.settle()

    def episode(self, kind):
        self.say(kind)
        for name in self.machines.names:
            if name not in self.snapshots or self.draw.random() < 0.6:
                self.take_snapshot(name)
        self.let_clients_save()
        getattr(self, kind)(self.settle())
        self.settle()
        self.let_clients_save()

    def take_snapshot(self, name):
        running = {name} & set(self.machines.processes)
        self.machines.signal(signal.SIGSTOP, *running)
        control, keep = self.machines.store(name).parent, self.machines.dir / f"{name}.log"
        self.snapshots[name] = Snapshot(control, keep)
        self.machines.signal(signal.SIGCONT, *running)

    def power_cut(self, voters):
        self.kill()
        stopped, late = time.monotonic(), self.some(voters, 1, 2)
        self.harm(*self.some(voters, 2))
        self.say("late", *late)
        self.start(*self.others(*late))
        self.pause(10)
        if again := self.some(self.others(*late), 0, 1, 2, 4):
            self.say("again", *again)
            self.kill(*again)
            self.start(*again)
            self.pause(8)
        self.note("wait", stopped)
        self.start(*late)
        self.maybe_cut_power()

    def moving_vote(self, voters):
        lost = self.some(voters, 1, 2)
        self.kill(*lost)
        self.harm(*lost)
        self.pause(5)
        self.maybe_cut_power()
        self.start(*lost)

    def most_voters(self, voters):
        stopped = self.some(voters, 3, 4)
        self.say("stopped", *stopped)
        self.kill(*stopped)
        self.harm(*self.some(stopped, 1, 2))
        for name in stopped:
            self.start(name)
            self.pause(7)

    def token(self, voters):
        self.kill()
        stopped, dead = time.monotonic(), self.some(voters, 1, 2)
        self.say("dead", *dead)
        self.start(*self.others(*dead))
        waits = eventually(lambda: self.machines.status().get("saving_waits"), 2 * PATIENCE)
        self.run_and_debug_tasks()
        self.note("wait", stopped)
        run_hopstep(*waits["command"].split()[1:], cluster=self.machines.file)
        again = run_hopstep(*waits["command"].split()[1:], cluster=self.machines.file, check=False)
        assert "waits for no voter" in again.stderr, again
        self.maybe_cut_power()
        self.start(*dead)

    def partition(self, voters):
        self.kill()
        stopped, few = time.monotonic(), self.some(voters, 1, 2)
        self.harm(*self.some(voters, 0, 1, 2))
        self.say("apart", *few)
        self.links.cuts |= set(map(frozenset, itertools.product(few, self.others(*few))))
        self.start(*self.machines.names)
        self.pause(15)
        self.note("wait", stopped)
        for cut in self.some(sorted(self.links.cuts, key=sorted), len(self.links.cuts)):
            self.links.cuts.remove(cut)
            self.pause(2)

    def restore(self, voters):
        began, file = time.monotonic(), self.machines.dir / "backup"
        run_hopstep("backup", file, cluster=self.machines.file)
        self.kill()
        self.machines.wipe(*self.machines.names)
        self.snapshots.clear()
        run_hopstep("restore", file, "--data-dir", self.machines.dir / self.draw.choice(voters))
        self.note("restore", began, backup=began)
        self.start(*self.machines.names)
        self.maybe_cut_power()

    def regrowth(self, voters):
        """It shrinks to three voters and grows again. Then two disks go back to any time since."""
        old = self.shrink(voters)
        new = self.others(*old)
        self.draw.shuffle(new)
        off = self.some(old, 0, 1, 1)
        self.say("off", *off)
        for name in off:
            self.kill(name)
        for name in self.machines.names:
            self.take_snapshot(name)
        for joiner in new:
            self.start(joiner)
            self.pause(1)
            if self.draw.random() < 0.3:
                self.take_snapshot(self.draw.choice(self.machines.names))
        eventually(self.has_five_voters, 2 * PATIENCE, "five voters")
        self.let_clients_save()
        self.machines.reboot()
        # An old majority is the hard case, so it is drawn more often.
        is_aimed = self.draw.random() < 0.7
        rolled_back = self.some(
            [it for it in old if it not in off] if is_aimed else self.others(), 2
        )
        self.harmed.update(rolled_back)
        for name in rolled_back:
            self.snapshots[name].roll_back()
        order = old + new if is_aimed else self.some(self.others(), len(self.others()))
        self.say("rolled back", *rolled_back, "and boot in the order", *order)
        for count, name in enumerate(order, 1):
            self.start(name)
            time.sleep(7) if count == 3 else self.pause(2)
        self.read_under_each_leader()

    def shrink(self, voters):
        """As the manual says. Gives the three that stay."""
        staying = self.some(voters, 3)
        self.say("shrinks to", *staying)
        for name in sorted(self.others(*staying), key=voters.__contains__):
            run_hopstep("drain", name, cluster=self.machines.file)
            self.machines.processes.pop(name).wait(PATIENCE)
        self.kill()
        self.machines.wipe(*self.others(*staying))
        self.start(*staying)
        waits = eventually(lambda: self.machines.status().get("saving_waits"), 2 * PATIENCE)
        run_hopstep(*waits["command"].split()[1:], cluster=self.machines.file)
        self.let_clients_save()
        return staying

    def has_five_voters(self):
        nodes = self.machines.status()["nodes"]
        return sum(it["state"] == "up" and it["voter"] and not it["behind"] for it in nodes) == 5

    def read_under_each_leader(self):
        """A store shows what it has only when it leads. Elections are by chance, so ten will do."""
        led = set()
        for _ in range(10):
            voters, leader = self.settle(), self.machines.leader()
            if leader not in led:
                self.say("reads under", leader)
                clients.audit([self.machines.through(leader)], self.machines.dir)
                led.add(leader)
            if led.issuperset(voters):
                return
            self.kill(leader)
            eventually(lambda: self.machines.leader() != leader, PATIENCE)  # noqa: B023
            self.start(leader)

    def witness(self, voters):
        """Leaders fail beside it. Then it is away, and comes back or is replaced."""
        for how in self.some([signal.SIGSTOP, signal.SIGKILL], 1, 2):
            leader = self.machines.leader()
            self.say(how.name, leader)
            self.machines.signal(how, leader)
            self.pause(4)
            if how == signal.SIGKILL:
                self.kill(leader)
                self.start(leader)
            self.machines.signal(signal.SIGCONT, leader)
            self.settle()
        link = self.machines.dir / "witness"
        share, mount = link.readlink(), Path(tempfile.mkdtemp(dir=self.machines.dir))
        if hangs := self.draw.random() < 0.5:
            os.mkfifo(mount / "mark")
        self.say("the witness", "hangs" if hangs else "is unmounted")
        point(link, mount)
        away = time.monotonic()
        self.pause(6)
        self.maybe_cut_power()
        self.note("wait", away)
        if self.draw.random() < 0.3:
            self.say("the witness is lost")
            (mount / "mark").unlink(missing_ok=True)
            give_token(self.machines, f"{AWAY} in {link} is missing")
        else:
            point(link, share)

    def maybe_cut_power(self):
        if self.draw.random() < 0.5:
            self.pause(2)
            running = list(self.machines.processes)
            self.say("another power cut")
            self.kill()
            self.start(*running)

    def harm(self, *names):
        self.harmed.update(names)
        for name in names:
            how = self.draw.choice(["rolled back", "rolled back", "wiped", "flipped"])
            self.say(how, name)
            if how == "rolled back":
                self.snapshots[name].roll_back()
            elif how == "wiped":
                self.machines.wipe(name)
            else:
                self.flip_bits(name)

    def flip_bits(self, name):
        for file in self.machines.store(name).glob(self.draw.choice(["log.*", "state.*"])):
            data = bytearray(file.read_bytes())
            count, span = self.draw.choice([(1, 320), (1, len(data)), (50, len(data))])
            for _ in range(count):
                data[int(self.draw.random() * span)] ^= 1 << self.draw.randrange(8)
            file.write_bytes(data)

    def run_and_debug_tasks(self):
        @hopstep.remote
        def price(km):
            return km * 2

        names = list(self.machines.processes)
        for name in names:
            self.machines.hear(name, "is serving")
        with connected(self.machines.file):
            eventually(lambda: set(hopstep.nodes()) == set(names), PATIENCE)
            refs = [price.options(node=name).remote(21) for name in names]
            assert set(hopstep.get(refs, timeout=PATIENCE)) == {42}
            from hopstep.debug import Session

            with Session() as session:
                session.break_at("price")
                with session.marking():
                    ref = price.remote(4)
                stop = session.wait(PATIENCE)
                assert stop.value("km") == 4
                stop.resume()
                assert hopstep.get(ref, timeout=PATIENCE) == 8

    def start(self, *names, options=()):
        for name in names:
            words = []
            if self.links:
                at = {it: port.getsockname()[1] for it, port in self.links.ports.items()}
                words = [f"--join=127.0.0.1:{port}" for port in at.values()]
                words.append(f"--advertise=127.0.0.1:{at[name]}")
            self.machines.start(name, options=(*words, *options))

    def settle(self):
        """Gives the voters, once all nodes are up and five voters have caught up."""

        def voters():
            for name, process in list(self.machines.processes.items()):
                if process.poll() is not None:
                    # The manual's step for a store with entries that a token left out.
                    assert "give this node another data folder" in self.machines.said(name), name
                    self.say("refused", name)
                    self.machines.wipe(name)
                    self.start(name)
            status = self.machines.status()
            self.give_up_lost_disks(status.get("saving_waits"))
            up = [node for node in status["nodes"] if node["state"] == "up"]
            voters = sorted(node["name"] for node in up if node["voter"])
            return (
                (len(up), len(voters)) == (len(self.machines.names), 5)
                and all("is serving" in self.machines.said(node["name"]) for node in up)
                and all(any(self.machines.store(name).glob("mark-*")) for name in voters)
                and status["leader"]
                and not status["saving_waits"]
                and voters
            )

        for damaged in self.machines.dir.glob("*/control/store.damaged-*"):
            shutil.rmtree(damaged)
        whole = eventually(voters, 3 * PATIENCE, "the cluster to be whole")
        self.harmed.clear()
        return whole

    def give_up_lost_disks(self, waits):
        """The manual's step after a stop that took a disk. No other wait gets a token."""
        is_stuck = waits and ("without its store" in waits["notice"] or not waits["missing"])
        if is_stuck and self.harmed and self.harmed.issuperset(waits["missing"]):
            self.say("token for", *waits["missing"])
            run_hopstep(*waits["command"].split()[1:], cluster=self.machines.file, check=False)

    def let_clients_save(self):
        def saved():
            files = self.machines.dir.glob("record-*")
            return sum(file.read_bytes().count(b'"submit"') for file in files)

        enough = saved() + 100
        eventually(lambda: saved() > enough, 2 * PATIENCE, "saving to go on")

    def others(self, *names):
        return [name for name in self.machines.names if name not in names]

    def some(self, names, *counts):
        return self.draw.sample(names, self.draw.choice(counts))

    def pause(self, most):
        time.sleep(self.draw.uniform(0, most))

    def note(self, op, sent, **more):
        clients.note(self.machines.dir, op=op, sent=sent, done=time.monotonic(), **more)

    def say(self, *words):
        print(time.strftime("%T"), *words, flush=True)
