"""A saved job that only waits for a paused one is not charged the pause by its next owner."""

import time

from debugging import result

import hopstep
from hopstep.debug import Session
from support import PATIENCE, eventually

DEADLINE = 4


@hopstep.remote(node="n2")
def quote(km):
    return km * 2


@hopstep.remote(node="n2", deadline=DEADLINE)
def invoice(job_id, log):
    with log.open("a") as file:
        print("began", file=file)
    return hopstep.job(job_id).result()


@hopstep.remote(node="n0")
def collect(job_id):
    return hopstep.job(job_id).result()


def test_its_deadline_outlasts_the_loss_of_its_owner(make_cluster, log):
    cluster = make_cluster(node="n0")
    with Session(node="n0") as s:
        s.catch("quote")
        paused = hopstep.submit(quote, 21).id
        stop = s.wait(PATIENCE)
        hopstep.shutdown()
        hopstep.init(cluster.file, node="n1")
        waiting = hopstep.submit(invoice, paused, log).id
        hopstep.shutdown()
        hopstep.init(cluster.file, node="n0")
        eventually(log.exists, PATIENCE)
        time.sleep(DEADLINE)
        cluster.kill("n1")
        cluster.wait_for_state("n1", "lost")
        ref = collect.remote(waiting)
        time.sleep(1)
        stop.resume()
        assert result(ref) == 42
