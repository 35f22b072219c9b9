"""A reader asks its result's arbiter just before it reads, and production does not wait long."""

import signal
import subprocess
import sys

from debugging import result

import hopstep
from support import PATIENCE, eventually
from support.sessions import launch


@hopstep.remote
def price():
    return 42


@hopstep.remote
def invoice(value, gate):
    gate.touch()
    return value


@hopstep.remote
class Auditor:
    def wait_for(self, gate):
        eventually(gate.exists, PATIENCE)

    def audit(self, value):
        return value


@hopstep.remote
def order(gate):
    auditor = Auditor.remote()
    ref = price.remote()
    hopstep.wait([ref, auditor.audit.remote(0)], num_returns=2)
    breakpoint()
    auditor.wait_for.remote(gate)
    late = auditor.audit.remote(ref)
    hopstep.wait([late], timeout=0.3)
    return hopstep.get([invoice.remote(ref, gate), late])


def test_follow_passes_over_a_call_that_waits_in_a_mailbox(s, gate):
    ref = launch(s, order, gate)
    landing = s.wait(PATIENCE).follow("ref", timeout=PATIENCE)
    assert landing.function == "invoice"
    landing.resume()
    assert result(ref) == [42, 42]


SUBMITTER = """
import pathlib, sys, time
import hopstep
from hopstep.debug import Session

@hopstep.remote(timeout=8, max_retries=0)
def total(prices, gate):
    while not gate.exists():
        time.sleep(0.01)
    return sum(hopstep.get(prices))

hopstep.init(sys.argv[1])
with Session() as s, s.marking():
    job = hopstep.submit(total, [hopstep.remote(abs).remote(-42)], pathlib.Path(sys.argv[2]))
print(job.id, flush=True)
sys.stdin.read()
"""


def test_a_saved_job_reads_its_argument_while_its_submitter_is_suspended(
    cluster, write_script, gate
):
    command = [sys.executable, write_script(SUBMITTER), cluster.file, gate]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as submitter:
        try:
            job = submitter.stdout.readline().decode().strip()
            submitter.send_signal(signal.SIGSTOP)
            gate.touch()
            assert hopstep.job(job).result(PATIENCE) == 42
        finally:
            submitter.kill()


class SlowToLoad:
    def __init__(self, gate):
        self.gate = gate

    def __setstate__(self, state):
        state["gate"].with_suffix(".loading").touch()
        eventually(state["gate"].exists, PATIENCE)


@hopstep.remote
def report(value, _):
    return value


@hopstep.remote
def order_with_a_slow_reader(gate):
    ref = price.remote()
    hopstep.wait([ref])
    breakpoint()
    late = report.remote(ref, SlowToLoad(gate))
    eventually(gate.with_suffix(".loading").exists, PATIENCE)
    return hopstep.get([invoice.remote(ref, gate), late])


def test_follow_passes_over_a_task_that_is_still_loading(s, gate):
    ref = launch(s, order_with_a_slow_reader, gate)
    landing = s.wait(PATIENCE).follow("ref", timeout=PATIENCE)
    assert (landing.function, landing.reason) == ("invoice", "follow")
    landing.resume()
    assert result(ref) == [42, 42]
