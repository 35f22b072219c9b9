"""A local cluster that has cores of its own."""

import contextlib
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator


@contextlib.contextmanager
def cluster_apart(nodes: int) -> Iterator[str]:
    """Gives a fresh cluster's file. It has the first half of this process's cores, with a slot for
    each, and the calling thread and all that it starts have the rest meanwhile."""
    cores = sorted(os.sched_getaffinity(0))
    theirs, ours = cores[: len(cores) // 2], cores[len(cores) // 2 :]
    with tempfile.TemporaryDirectory() as folder:

        def run(*words: object) -> None:
            command = [sys.executable, "-m", "hopstep", *map(str, words), "--dir", folder]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

        try:
            os.sched_setaffinity(0, theirs)
            run("up", "--nodes", nodes, "--workers", max(1, len(theirs) // nodes))
            os.sched_setaffinity(0, ours)
            yield os.path.join(folder, "cluster.json")
        finally:
            os.sched_setaffinity(0, cores)
            run("down")
