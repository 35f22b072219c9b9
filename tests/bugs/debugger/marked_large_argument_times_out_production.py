"""A debugged task's large argument holds up all other traffic between two nodes, so unrelated production times out.

On a link of 100 Mbit/s, `ship` passes 100 MB to a child. Undebugged, it goes in pieces and others' calls take 0.1 s.
Marked (or, with --catch, caught and resumed at once), it goes as one message. Nothing is paused. Needs root, `ip` and `tc`.

--control: the same job, undebugged. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session


@hopstep.remote(node="n2")
def measure(data):
    return len(data)


@hopstep.remote(node="n1")
def ship(megabytes):
    return hopstep.get(measure.remote(os.urandom(megabytes << 20)))


@hopstep.remote(node="n2")
def rate():
    return "ok"


@hopstep.remote(node="n1")
def production():
    return hopstep.get(rate.remote(), timeout=2)


def main():
    with Machines(3) as machines:
        hopstep.init(node="n0")
        hopstep.get([production.remote(), ship.remote(1)])
        machines.limit("n2", "100mbit")
        with contextlib.nullcontext() if CONTROL else Session(node="n0") as s:
            if "--catch" in sys.argv and s:
                s.catch("ship")
                ref = ship.remote(100)
                s.wait(20).resume()
            else:
                with s.marking() if s else contextlib.nullcontext():
                    ref = ship.remote(100)
            shipped, seen = Later(lambda: hopstep.get(ref)), []
            while shipped.took is None:
                seen.append(outcome(lambda: hopstep.get(production.remote())))
                time.sleep(0.5)
        hopstep.shutdown()
        need(shipped.value == 100 << 20 and shipped.took > 5, f"the large call gave {shipped.value} in {shipped.took} s")
        failed = [it for it in seen if it != "ok"]
        return not failed, f"{len(failed)} of {len(seen)} unmarked jobs failed during the {shipped.took} s of the transfer {failed[:1]}"


run(main)
