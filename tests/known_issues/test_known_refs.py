"""Open bugs in refs that a process keeps from one task to the next."""

import functools

from open_bugs import expect, first_line, known, outcome, result

import hopstep
from hopstep.exceptions import ObjectLostError, TaskCancelledError
from support import PATIENCE
from traces import note, until


@functools.cache
def table(folder):
    return hopstep.remote(node="n0")(lambda: until((folder / "go").exists) and 120).remote()


@hopstep.remote(node="n1")
def lookup(folder):
    return table(folder)


@hopstep.remote(node="n2")
def holder(folder):
    ref = hopstep.get(lookup.remote(folder))
    note(folder / "held", ref.hex())
    return hopstep.get(ref)


@known(
    "a saved job waits for no client's receipt, so the client may not run the call", always=False
)
def test_a_kept_ref_outlives_the_silent_node_of_a_saved_job_that_had_it_first(
    make_cluster, tmp_path
):
    cluster = make_cluster(3, 1, node="n0")
    # With all in reach from the start, they have one state, and so one process.
    hopstep.put((lookup, holder))
    hopstep.submit(holder.options(max_retries=0), tmp_path)
    held = first_line(tmp_path / "held")
    ref = result(lookup.remote(tmp_path))
    assert ref.hex() == held
    cluster.freeze("n2")
    note(tmp_path / "go")
    expect(outcome(lambda: result(ref), ObjectLostError), 120)


@functools.cache
def memo():
    return {}


@known("a process that was given a ref is not known to keep it, nor whose job its task is in")
def test_a_cancel_leaves_no_kept_argument_to_later_jobs(make_cluster, tmp_path):
    @hopstep.remote(node="n1")
    def price(box, reads):
        ref = memo().setdefault("table", box[0])
        return reads and hopstep.get(ref)

    @hopstep.remote(node="n0")
    def order(reads):
        load = hopstep.remote(node="n0", num_cpus=0)(lambda: until(go.exists) and 120)
        total = hopstep.get(price.remote([load.remote()], reads))
        note(tmp_path / "priced")
        return until(go.exists) and total

    make_cluster(2, 1, node="n0")
    go = tmp_path / "go"
    first = hopstep.submit(order, False)
    first_line(tmp_path / "priced")
    assert first.cancel()
    note(go)
    expect(outcome(lambda: hopstep.submit(order, True).result(PATIENCE), TaskCancelledError), 120)


@known("a client has one outcome for a ref, whichever job has returned it")
def test_a_cancel_spares_a_kept_ref_that_two_jobs_returned_to_the_client(make_cluster, tmp_path):
    make_cluster(2, 1, node="n0")
    find = hopstep.remote(node="n1")(lambda: (hopstep.current().job_id, table(tmp_path)))
    (job, first), (_, second) = [result(find.remote()) for _ in range(2)]
    assert first == second and hopstep.job(job).cancel()
    note(tmp_path / "go")
    expect(outcome(lambda: result(second), TaskCancelledError), 120)
