"""Past 512 MiB of unfinished arguments on a node, a task that has 16 MiB of them must block. A task that feeds a
slow actor never does, so its node's heap grows for as long as it goes on. --control: it feeds slow tasks."""
import time
from pathlib import Path
import hopstep
from _kit import CONTROL, MIB, cluster, run, until

COUNT = 1500


@hopstep.remote
class Sink:
    def write(self, chunk):
        time.sleep(60)


@hopstep.remote
def write(chunk):
    time.sleep(60)


@hopstep.remote(max_retries=0)
def feed(sink, is_plain, progress):
    for sent in range(1, COUNT + 1):
        (write if is_plain else sink.write).remote(bytes(MIB))
        (progress / str(sent)).touch()
    time.sleep(60)


def main():
    with cluster(1) as nodes:
        sent = lambda: len(list(nodes.work.iterdir()))
        feeder = feed.remote(Sink.remote(), CONTROL, nodes.work)
        until(lambda: sent() == COUNT, 20)
        lines = Path(f"/proc/{nodes.pids['n0']}/status").read_text().splitlines()
        heap = next(int(it.split()[1]) for it in lines if it.startswith("RssAnon")) >> 10
        return sent() < 700, f"{sent()} of {COUNT} calls of 1 MiB were let through, and the node's heap is {heap} MiB"


run(main)
