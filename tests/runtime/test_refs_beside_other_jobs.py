"""A ref works for a task, whatever befalls a node through which only another job has passed it."""

import pytest

import hopstep
from hopstep.exceptions import TaskCancelledError
from support import PATIENCE
from traces import lines, note, until


@hopstep.remote(node="n0", num_cpus=0)
def write(folder):
    until((folder / "go").exists)
    note(folder / "rows")


@hopstep.remote
def count(folder, writers):
    note(folder / f"waits on {hopstep.current().node}")
    hopstep.wait(writers)
    return len(lines(folder / "rows"))


@hopstep.remote
def report(folder, writers, node):
    return hopstep.get(count.options(node=node).remote(folder, writers))


def test_a_wait_gives_no_running_tasks_ref_as_ready(make_cluster, tmp_path):
    cluster = make_cluster(3, 2, node="n0")
    writer = write.remote(tmp_path)
    _other = report.options(node="n1").remote(tmp_path, [writer], "n2")
    assert until((tmp_path / "waits on n2").exists)
    ref = report.options(node="n2").remote(tmp_path, [writer], "n0")
    assert until((tmp_path / "waits on n0").exists)
    cluster.kill("n1")
    cluster.wait_for_state("n1", "lost")
    has_ended = ref.future().done
    assert until(lambda: has_ended() or len(lines(tmp_path / "waits on n0")) > 1)
    note(tmp_path / "go")
    assert hopstep.get(ref, timeout=PATIENCE) == 1


@hopstep.remote(max_retries=0)
def relay(folder, writers, *nodes):
    if nodes:
        return hopstep.get(relay.options(node=nodes[0]).remote(folder, writers, *nodes[1:]))
    note(folder / "relayed")
    return hopstep.get(writers)


@pytest.mark.parametrize("way", [["n2", "n0"], ["n3", "n2", "n0", "n0"]], ids=["near", "far"])
def test_a_task_with_no_retries_keeps_its_ref(make_cluster, tmp_path, way):
    cluster = make_cluster(4, 2, node="n0")
    writer = write.remote(tmp_path)
    _other = report.options(node="n1", max_retries=0).remote(tmp_path, [writer], "n2")
    assert until((tmp_path / "waits on n2").exists)
    ref = relay.options(node=way[0]).remote(tmp_path, [writer], *way[1:])
    assert until((tmp_path / "relayed").exists)
    cluster.kill("n1")
    cluster.wait_for_state("n1", "lost")
    note(tmp_path / "go")
    assert hopstep.get(ref, timeout=PATIENCE) == [None]


def test_a_tasks_cancel_arrives(make_cluster, tmp_path):
    cluster = make_cluster(3, 2, node="n0")
    writer = write.remote(tmp_path)
    _other = report.options(node="n1").remote(tmp_path, [writer], "n2")
    assert until((tmp_path / "waits on n2").exists)
    cluster.freeze("n1")
    _cancel = hopstep.remote(node="n2")(lambda refs: hopstep.cancel(refs[0])).remote([writer])
    with pytest.raises(TaskCancelledError):
        hopstep.get(writer, timeout=PATIENCE)


@hopstep.remote(node="n2", max_retries=0)
def price(folder, name, rates, *nodes):
    if nodes:
        return hopstep.get(price.options(node=nodes[0]).remote(folder, name, rates, *nodes[1:]))
    note(folder / name)
    until((folder / "go").exists)
    return hopstep.get(rates[0])


@pytest.mark.parametrize("way", [[], ["n3"]], ids=["itself", "its child"])
def test_a_saved_job_keeps_a_ref_that_a_plain_job_had_first(make_cluster, tmp_path, way):
    cluster = make_cluster(4, 2, node="n0")
    rate = hopstep.put(120)
    _plain = price.options(node="n1").remote(tmp_path, "plain", [rate], "n2")
    assert until((tmp_path / "plain").exists)
    job = hopstep.submit(price, tmp_path, "saved", [rate], *way).id
    assert until((tmp_path / "saved").exists)
    hopstep.shutdown()
    note(tmp_path / "go")
    hopstep.init(cluster.file)
    assert hopstep.job(job).result(timeout=PATIENCE) == 120
