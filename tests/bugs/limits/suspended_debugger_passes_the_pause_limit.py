"""While a debugger is suspended (Ctrl-Z), nothing limits its pauses, and each takes a process on a shared node.

A marked job pins 1,500 children to three nodes in turn, past one `temporary` breakpoint. Each node has run the session's work before.
The debugger is stopped for 12 s,
which its session survives. Only the debugger counts pauses. `--control`: it is not suspended.
"""
import signal, time
import _kit as k
import psutil

DEBUGGER = """
    import time, hopstep
    from hopstep.debug import Session

    @hopstep.remote
    def price_leg(km):
        return km

    @hopstep.remote
    def price_all():
        time.sleep(2)
        return sum(hopstep.get([price_leg.options(node=f"n{km % 3}").remote(km) for km in range(1500)]))

    with Session() as s:
        s.break_at("price_leg", temporary=True)
        with s.marking():
            hopstep.get([hopstep.remote(lambda: 0).options(node=name).remote() for name in hopstep.nodes()])
            job = price_all.remote()
        time.sleep(0.7)
        print(flush=True)
        input()
    """


def main():
    with k.cluster(nodes=3, workers=2, memory="8GiB") as work:
        pids, debugger = k.pids(), k.other_client(work, DEBUGGER)
        debugger.stdout.readline()
        if not k.CONTROL:
            debugger.send_signal(signal.SIGSTOP)
        time.sleep(12)
        counts = [len(psutil.Process(pid).children(recursive=True)) for pid in pids.values()]
        debugger.send_signal(signal.SIGCONT)
        return sum(counts) < 1050, f"one temporary breakpoint left {sum(counts)} processes on the nodes: {counts}; the limit is 1,000 pauses"


k.run(main)
