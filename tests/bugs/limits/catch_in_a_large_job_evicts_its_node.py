"""One `catch` in a production job of 100,000 children takes down the node that owns them.

The job is attached and left again for match after match. The node's heap grows by gigabytes, also after the detach. Its loop
stalls, it is evicted, and another client's actor there dies. No fault. `--control`: the same job and session, and no catch.
It depends on timing: in some runs the first stop gets through. The script ends once the actor is dead, or the node has 8 GiB.
"""
import threading, time
import _kit as k
import hopstep
from hopstep.debug import Session

WIDTH, DEBUGS_FOR, WATCHES_FOR = 100_000, 25, 100

SERVICE = """
    import time, hopstep

    @hopstep.remote(node="n1")
    class Till:
        def ring(self):
            return 1

    till = Till.remote()
    hopstep.get(till.ring.remote())
    print("ready", flush=True)
    for _ in range(1500):
        began = time.monotonic()
        try:
            hopstep.get(till.ring.remote())
        except Exception as error:
            print(f"{type(error).__name__}: {str(error).splitlines()[0]}", flush=True)
            break
        print(time.monotonic() - began, flush=True)
        time.sleep(0.1)
    """


@hopstep.remote
def price_leg(km):
    time.sleep(0.05)
    return 2 * km


@hopstep.remote(node="n1")
def price_all(count):
    return sum(hopstep.get([price_leg.remote(km) for km in range(count)]))


def main():
    with k.cluster(nodes=3, workers=8, memory="2GiB") as work:
        hopstep.init(node="n0")
        pid, service, lines = k.pids()["n1"], k.other_client(work, SERVICE), []
        if service.stdout.readline().strip() != "ready":
            raise k.NoScene("the actor did not start")
        threading.Thread(target=lambda: lines.extend(iter(service.stdout.readline, "")), daemon=True).start()
        job = price_all.remote(WIDTH)
        time.sleep(4)
        before, peak, seen = k.kibibytes(pid) >> 10, 0, []

        def debug():
            with Session(node="n0") as s:
                if not k.CONTROL:
                    s.catch("price_leg")
                stop = k.outcome(lambda: s.wait(timeout=DEBUGS_FOR))
                seen.append("no stop came" if isinstance(stop, str) else "a stop came")
            seen.append(f"the node had {k.kibibytes(pid) >> 10} MiB at the detach")

        threading.Thread(target=debug, daemon=True).start()
        end = time.monotonic() + (DEBUGS_FOR + 15 if k.CONTROL else WATCHES_FOR)
        while time.monotonic() < end and service.poll() is None and peak < 8192:
            peak = max(peak, k.kibibytes(pid) >> 10)
            end = min(end, time.monotonic() + 10) if "a stop came" in seen else end
            time.sleep(0.2)
        time.sleep(0.5)
        errors = [line for line in lines if not line[0].isdigit()]
        slowest = max(float(line) for line in lines if line[0].isdigit())
        evictions = [line.partition("eviction: ")[2] for line in k.log_lines("evicted n")]
        return not errors and not evictions and peak < 2048 and slowest < 5, (
            f"n1's heap went from {before} to {peak} MiB (--memory is 2048); evictions: {evictions}; the other client's "
            f"slowest answered call took {slowest:.1f} s, and its errors: {errors}; {'; '.join(seen)}")


k.run(main, 190)
