"""What becomes of a task whose node is lost, by how it names that node."""

import pytest

import hopstep
from hopstep.exceptions import TaskUnschedulableError
from hopstep.util.scheduling_strategies import NodeAffinitySchedulingStrategy
from support import PATIENCE, eventually


@hopstep.remote
def where():
    return hopstep.current().node


def on_n2(soft):
    return where.options(scheduling_strategy=NodeAffinitySchedulingStrategy("n2", soft=soft))


def result(ref):
    return hopstep.get(ref, timeout=PATIENCE)


def test_a_hard_pin_raises_and_the_others_lapse_aloud(make_cluster, capfd):
    cluster = make_cluster(3, 1, node="n0")
    hard, others = on_n2(soft=False), [on_n2(soft=True), where.options(node="n2")]
    assert result([it.remote() for it in [hard, *others]]) == ["n2"] * 3

    cluster.kill("n2")
    eventually(lambda: "n2" not in hopstep.nodes(), PATIENCE)
    refused, moved = hard.remote(), [it.remote() for it in others]
    assert set(result(moved)) <= {"n0", "n1"}
    with pytest.raises(TaskUnschedulableError, match="n2 is lost, and soft=False allows no other"):
        result(refused)
    assert capfd.readouterr().err.count("n2 is lost, so tasks that name it run elsewhere") == 1

    cluster.restart()
    eventually(lambda: "n2" in hopstep.nodes(), PATIENCE)
    assert result([it.remote() for it in [hard, *others]]) == ["n2"] * 3


def test_a_saved_job_with_a_hard_pin_waits_for_its_node(make_cluster):
    cluster = make_cluster(3, 1, node="n0")
    hard = on_n2(soft=False)
    cluster.kill("n2")
    eventually(lambda: "n2" not in hopstep.nodes(), PATIENCE)
    job = hopstep.submit(hard)
    # A pin that can lapse has done so by the time that a later one has.
    hopstep.submit(where.options(node="n2")).result(PATIENCE)
    cluster.restart()
    assert job.result(PATIENCE) == "n2"


def test_so_does_an_actor_that_a_saved_job_makes(make_cluster, tmp_path):
    @hopstep.remote(scheduling_strategy=NodeAffinitySchedulingStrategy("n2", soft=False))
    class Printer:
        def where(self):
            return hopstep.current().node

    def ship():
        printed = Printer.remote().where.remote()
        hopstep.get(where.options(node="n2").remote())
        (tmp_path / "lapsed").touch()
        return hopstep.get(printed)

    cluster = make_cluster(3, 1, node="n0")
    cluster.kill("n2")
    eventually(lambda: "n2" not in hopstep.nodes(), PATIENCE)
    job = hopstep.submit(ship)
    eventually((tmp_path / "lapsed").exists, PATIENCE)
    cluster.restart()
    assert job.result(PATIENCE) == "n2"


def test_one_strategy_replaces_another(cluster):
    nowhere = where.options(scheduling_strategy=NodeAffinitySchedulingStrategy("n9", soft=False))
    assert result(nowhere.options(scheduling_strategy="SPREAD").remote()) in cluster.names
