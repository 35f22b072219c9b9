"""An actor saves its total in an exit handler, which takes a
second, and loads it in its constructor. `hopstep drain` starts the next instance while the old process still runs. So
that one loads no total, and both processes write to the same journal at once.
--control: `kill(no_restart=False)` restarts it, which shows no overlap."""
import atexit, os, threading, time
import hopstep
from _kit import CONTROL, cli, cluster, need, run


@hopstep.remote(max_restarts=1, node="n2")
class Till:
    def __init__(self, folder):
        self.folder, self.number = folder, hopstep.current().attempt
        self.total = int((folder / "total").read_text()) if (folder / "total").exists() else 0
        self.note("constructor")
        atexit.register(self.save)
        threading.Thread(target=self.beat, daemon=True).start()

    def note(self, what):
        with open(self.folder / "journal", "a") as journal:
            journal.write(f"{self.number} {what}\n")

    def beat(self):
        while True:
            self.note("beat")
            time.sleep(0.05)

    def save(self):
        time.sleep(1)
        (self.folder / "total").write_text(str(self.total))
        self.note("saved")

    def add(self, amount):
        self.total += amount
        return self.total, self.number


def main():
    with cluster(3) as nodes:
        hopstep.init(node="n0")
        till = Till.remote(nodes.work)
        need(hopstep.get(till.add.remote(5)) == (5, 1), "the actor did not start")
        if CONTROL:
            hopstep.kill(till, no_restart=False)
        else:
            need(cli("drain", "n2").returncode == 0, "the drain failed")
        total, number = hopstep.get(till.add.remote(0), timeout=30)
        need(number == 2, "it was not restarted")
        time.sleep(2)
        lines = (nodes.work / "journal").read_text().splitlines()
        late = [it for it in lines[lines.index("2 constructor"):] if it.startswith("1 ")]
        saved = (nodes.work / "total").read_text() if (nodes.work / "total").exists() else None
        return not late, (f"the first instance wrote {len(late)} lines after the second's constructor had begun. "
                          f"It saved {saved}, and the second answers {total}")


run(main)
