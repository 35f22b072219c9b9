"""From 100 nodes, a marked task that is pinned to a busy voter gets a tenth of the core, and its stop is late.

n0 has one core, which one loop at normal priority shares, as the tunnels and heartbeats do on a small machine.
Production pins tasks of 20 ms there that want a quarter of that core. They are made nicer by 10, so they queue without
bound, and the engineer's task computes for 0.7 s before its breakpoint. `--control`: 99 nodes, so no voter is dedicated.
"""
import os, subprocess, sys, time
import _kit as k
import hopstep
from hopstep.debug import Session

NODES = 99 if k.CONTROL else 100


def burn(seconds):
    end = time.process_time() + seconds
    while time.process_time() < end:
        pass


@hopstep.remote(node="n0")
def production():
    burn(0.02)


@hopstep.remote(node="n0")
def rate():
    burn(0.7)
    return os.getpid()  # the breakpoint


def main():
    line = next(n for n, text in enumerate(open(__file__), 1) if text.rstrip().endswith("# the breakpoint"))
    first, *others = k.cores()
    if not others:
        raise k.NoScene("it needs two cores")
    os.sched_setaffinity(0, others)
    names = [f"n{n}" for n in range(NODES)]
    with k.nodes(*names[:5]) as nodes:
        # The loop is in the node's session, as Linux shares a core between sessions first.
        loop = f'"{sys.executable}" -c "import time\nend = time.time() + 170\nwhile time.time() < end: pass" & exec "$@"'
        words = ["node", "--name", "n0", "--data-dir", str(nodes.top / "n0"), "--found", "--workers", "1", "--memory", "2GiB"]
        nodes.is_founded, nodes.all["n0"] = True, subprocess.Popen(
            ["sh", "-c", loop, "sh", k.HOPSTEP, *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
            start_new_session=True, preexec_fn=k.on_cores(first))
        for count, name in enumerate(names[1:], 2):
            listen = ["--listen", f"127.0.0.1:{k.free_port()}"] * (count > 5)
            nodes.start(name, "--workers", 1, "--memory", "2GiB", *listen, *["--no-vote"] * (count > 5), wait=False)
            time.sleep(0.1)
        if not k.until(lambda: len(k.pids()) == NODES, 60):
            raise k.NoScene(f"only {len(k.pids())} nodes joined")
        time.sleep(3)
        hopstep.init(node="n1")
        with Session(node="n1") as s:
            s.break_at(f"{k.Path(__file__).name}:{line}")
            refs = []
            for _ in range(100):
                refs.append(production.remote())
                time.sleep(0.08)
            with s.marking():
                began, ref = time.monotonic(), rate.remote()
            queued = len(hopstep.wait(refs, num_returns=len(refs), timeout=0)[1])
            nice = s.wait(timeout=90).eval("os.getpriority(os.PRIO_PROCESS, 0)")
            took = time.monotonic() - began
        return took < 5, (f"on {NODES} nodes, {queued} of production's 100 pinned tasks were behind; "
                          f"the stop came after {took:.1f} s, in a worker with niceness {nice}")


k.run(main)
