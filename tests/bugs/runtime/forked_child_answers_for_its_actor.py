"""A method forks and execs a tool that is not installed, and the parent
waits and returns the status. The child's exception is written into the parent's ring: the caller gets it as the
method's answer, and the actor never answers again, nor is it restarted. A task guards against this.
--control: the tool exists."""
import os
import hopstep
from _kit import CONTROL, cluster, need, outcome, run


@hopstep.remote(max_restarts=-1)
class Converter:
    def convert(self, tool):
        if (child := os.fork()) == 0:
            os.execvp(tool, [tool])
        return "failed" if os.waitpid(child, 0)[1] else "converted"

    def ping(self):
        return "pong"


def main():
    with cluster(1):
        converter = Converter.remote()
        need(hopstep.get(converter.ping.remote()) == "pong", "the actor did not start")
        got = outcome(lambda: hopstep.get(converter.convert.remote("false" if CONTROL else "no-such-tool"), timeout=20))
        then = outcome(lambda: hopstep.get(converter.ping.remote(), timeout=40))
        return (got, then) == ("failed", "pong"), f"the method returned 'failed'; get gave {got!r}, and the next call {then!r}"


run(main)
