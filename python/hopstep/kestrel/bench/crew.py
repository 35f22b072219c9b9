"""A process for each role, so that generators and engineers never wait for each other's GIL."""

import contextlib
import gc
import multiprocessing
import signal
from collections.abc import Callable, Iterator
from multiprocessing.connection import Connection

import hopstep

from ..errors import RunError
from .plan import Window
from .roles import Role
from .tally import Tally

Casting = tuple[Callable[[], Role], str | None]
"""How to make a role, and the node that its client connects through, unless it connects itself."""


def _play(casting: Casting, cluster: str, record: float, pipe: Connection) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    make, node = casting
    if node:
        hopstep.init(cluster, node=node, record=record)
    role = make()
    # A full collection over the prepared orders would show up as job latency.
    gc.freeze()
    pipe.send("ready")
    pipe.send(role.run(pipe.recv()))
    # Staying until the end keeps this process's exit out of the measured time.
    pipe.recv()
    hopstep.shutdown()


class Crew:
    def __init__(self, pipes: list[Connection]) -> None:
        self._pipes = pipes

    def start(self, window: Window) -> None:
        for pipe in self._pipes:
            pipe.send(window)

    def results(self) -> list[Tally]:
        try:
            return [pipe.recv() for pipe in self._pipes]
        except EOFError:
            raise RunError("a generator or engineer process ended early") from None


@contextlib.contextmanager
def hire(castings: list[Casting], cluster: str, record: float) -> Iterator[Crew]:
    """Gives the crew once all of it is connected and prepared."""
    context = multiprocessing.get_context("spawn")
    processes, pipes = [], []
    try:
        for casting in castings:
            ours, theirs = context.Pipe()
            process = context.Process(
                target=_play, args=(casting, cluster, record, theirs), daemon=True
            )
            process.start()
            theirs.close()
            processes.append(process)
            pipes.append(ours)
        crew = Crew(pipes)
        crew.results()
        yield crew
        for pipe in pipes:
            pipe.send("done")
        for process in processes:
            process.join(timeout=10)
    finally:
        for process in processes:
            process.kill()
            process.join()
