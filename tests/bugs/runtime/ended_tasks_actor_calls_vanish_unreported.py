"""A task on n2 sends 400 rows to an actor on n1 and returns, and the client has its result. n2 is then
killed. The calls are already in the mailbox on n1, which drops all that the actor has yet to fetch. They have retries,
but are not sent again, and neither the client's stderr nor `hopstep failures` names them, as it would a lost child.
--control: n3 is killed instead."""
import subprocess
from _kit import CONTROL, cli, cluster, need, run

CLIENT = """
    import sys, time, hopstep
    hopstep.init(node="n0")

    @hopstep.remote(node="n1", max_task_retries=-1)
    class Ledger:
        rows = 0

        def add(self):
            time.sleep(0.04)
            self.rows += 1

        def count(self):
            return self.rows

    @hopstep.remote(node="n2")
    def book(ledger):
        for _ in range(400):
            ledger.add.remote()
        return "booked"

    ledger = Ledger.remote()
    hopstep.get(ledger.count.remote())
    print(hopstep.get(book.remote(ledger)), flush=True)
    time.sleep(24)
    print(hopstep.get(ledger.count.remote(), timeout=30))
"""


def main():
    import time
    with cluster(4) as nodes:
        client = nodes.client(CLIENT, stderr=subprocess.PIPE)
        need(client.stdout.readline() == "booked\n", "the task failed")
        time.sleep(0.5)
        nodes.kill("n3" if CONTROL else "n2")
        out, said = client.communicate(timeout=70)
        failures = cli("failures").stdout.strip()
        is_told = said.strip() or "No failures" not in failures
        return int(out) == 400 or bool(is_told), f"{int(out)} of 400 rows came; stderr {said!r}; failures {failures!r}"


run(main)
