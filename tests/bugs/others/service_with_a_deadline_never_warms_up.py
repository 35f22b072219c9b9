"""A service of three-level jobs with `deadline=1` never warms up, if its leaf's module takes 2 s to import.

`--control`: the import is quick.
"""
import sys, time
import _kit as k
import hopstep


@hopstep.remote
def leaf(km):
    import tariffs
    return tariffs.RATE * km


@hopstep.remote
def leg(km):
    return hopstep.get(leaf.remote(km))


@hopstep.remote
def quote(km):
    return hopstep.get(leg.remote(km))


def main():
    with k.cluster(3, 2) as work:
        flag = work / "slow"
        k.write(work / "tariffs.py", f"import os, time\nif os.path.exists({str(flag)!r}):\n    time.sleep(2)\nRATE = 7\n")
        sys.path.insert(0, str(work))
        import tariffs
        if "--control" not in sys.argv:
            flag.touch()
        hopstep.init()
        refs, good = [], []
        for km in range(40):
            refs.append(quote.options(deadline=1).remote(km))
            time.sleep(0.5)
        for km, ref in enumerate(refs):
            try:
                good.append(hopstep.get(ref) == 7 * km)
            except Exception:
                good.append(False)
        return sum(good[-10:]) >= 9, "".join(".x"[not it] for it in good)


k.run(main)
