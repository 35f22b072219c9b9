"""Harms the store of saved jobs under load, and holds what clients saw against the promises.

python tests/promises/store_run.py FOLDER SEED EPISODES [KIND...]
"""

import contextlib
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))

from storerun import clients, rules
from storerun.faults import KINDS, Faults

from support.machines import Machines


def run(folder, seed, kinds):
    """Gives the record."""
    witness = folder / "witness" if "witness" in kinds else None
    if witness:
        (folder / "share").mkdir(parents=True)
        witness.symlink_to("share")
    with (
        contextlib.closing(Machines(folder, 6, witness=witness)) as machines,
        contextlib.closing(Faults(machines, seed, has_links="partition" in kinds)) as faults,
    ):
        faults.found()
        with clients.running(machines.file, folder, seed):
            for kind in kinds:
                faults.episode(kind)
        faults.kill()
        faults.start(*machines.names)
        faults.settle()
        clients.audit([machines.through(name) for name in machines.names], folder)
    return clients.read(folder)


if __name__ == "__main__":
    folder, seed, episodes, *kinds = sys.argv[1:]
    kinds = ((kinds or KINDS) * int(episodes))[: int(episodes)]
    rows = run(Path(folder).absolute(), int(seed), kinds)
    breaks = rules.judge(rows)
    print(rules.summary(rows), *breaks[:20], f"{len(breaks)} breaks", sep="\n")
    sys.exit(bool(breaks))
