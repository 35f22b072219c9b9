"""A job returns a ref that another node has made, just after that ref's node has fallen silent."""

import functools

import pytest

import hopstep
from hopstep.exceptions import ObjectLostError
from support import PATIENCE
from traces import lines, note, until


@functools.cache
def shelf():
    return {}


@hopstep.remote(node="n1")
def table():
    return shelf().setdefault("table", hopstep.put(120))


@hopstep.remote(node="n0", num_cpus=0)
class Loader:
    def load(self, folder):
        return until((folder / "go").exists) and 120


@hopstep.remote(node="n1")
def loading_table(folder):
    return Loader.remote().load.remote(folder)


@hopstep.remote(node="n0", num_cpus=0)
def order(folder, source, *args):
    ref = hopstep.get(source.remote(*args))
    note(folder / "has", ref.hex())
    until((folder / "go").exists)
    return {"km": 42, "table": ref}


def silence(cluster, folder):
    cluster.freeze("n1")
    note(folder / "go")
    cluster.wait_for_state("n1", "lost")
    cluster.kill("n1")


@pytest.mark.parametrize("kind", ["plain", "saved"])
def test_a_kept_value_goes_with_the_result_that_refers_to_it(make_cluster, tmp_path, kind):
    cluster = make_cluster(3, 1, node="n0")
    once = order.options(max_retries=0)
    note(tmp_path / "go")
    hopstep.get(once.remote(tmp_path, table), timeout=PATIENCE)
    (tmp_path / "go").unlink()
    job = hopstep.submit(once, tmp_path, table) if kind == "saved" else once.remote(tmp_path, table)
    assert until(lambda: len(lines(tmp_path / "has")) == 2)
    assert len(set(lines(tmp_path / "has"))) == 1
    silence(cluster, tmp_path)
    result = job.result(PATIENCE) if kind == "saved" else hopstep.get(job, timeout=PATIENCE)
    assert hopstep.get(result["table"], timeout=PATIENCE) == 120


def lose_a_borrowed_ref(cluster, folder, max_retries):
    """The job only borrows the ref, as the call of an actor stays with the node that made it."""
    job = hopstep.submit(order.options(max_retries=max_retries), folder, loading_table, folder)
    assert until(lambda: lines(folder / "has"))
    silence(cluster, folder)
    return job.result(PATIENCE)


def test_a_job_runs_again_rather_than_save_a_lost_ref(make_cluster, tmp_path):
    result = lose_a_borrowed_ref(make_cluster(3, 1, node="n0"), tmp_path, max_retries=1)
    assert hopstep.get(result["table"], timeout=PATIENCE) == 120
    assert len(lines(tmp_path / "has")) == 2


def test_a_job_with_no_retries_runs_once_and_keeps_the_rest_of_its_result(make_cluster, tmp_path):
    result = lose_a_borrowed_ref(make_cluster(3, 1, node="n0"), tmp_path, max_retries=0)
    assert result["km"] == 42
    with pytest.raises(ObjectLostError):
        hopstep.get(result["table"], timeout=PATIENCE)
    assert len(lines(tmp_path / "has")) == 1
