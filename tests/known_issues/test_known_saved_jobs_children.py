"""A saved job's child needs no client for a ref that a plain job had first."""

from open_bugs import expect, known, outcome, result

import hopstep
from hopstep.exceptions import WorkerCrashedError
from support import PATIENCE
from traces import note, until


@hopstep.remote(node="n3", max_retries=0)
def charge(rate):
    return rate


@hopstep.remote(node="n2", max_retries=0)
def price(folder, name, rates):
    note(folder / name)
    until((folder / "go").exists)
    return charge.remote(rates[0])


@hopstep.remote(node="n1")
def preview(folder, rates):
    return hopstep.get(price.remote(folder, "plain", rates))


@known("only a live attempt's loan leads to the saved job's owner", always=False)
def test_a_saved_jobs_child_gets_a_ref_that_a_plain_job_had_first(make_cluster, tmp_path):
    cluster = make_cluster(4, node="n0")
    rate = hopstep.put(120)
    _plain = preview.remote(tmp_path, [rate])
    assert until((tmp_path / "plain").exists)
    job = hopstep.submit(price, tmp_path, "saved", [rate]).id
    assert until((tmp_path / "saved").exists)
    hopstep.shutdown()
    hopstep.init(cluster.file)
    note(tmp_path / "go")
    got = outcome(lambda: hopstep.job(job).result(timeout=PATIENCE), WorkerCrashedError)
    if isinstance(got, hopstep.ObjectRef):
        got = outcome(lambda: result(got), WorkerCrashedError)
    expect(got, 120)
