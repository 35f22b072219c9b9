"""A detached actor needs neither its maker nor the oldest node for its constructor's refs."""

import os

import pytest
from actor_classes import Ledger
from test_detached_actors import grown, lose  # noqa: F401

import hopstep
from hopstep import get
from hopstep.exceptions import ActorUnavailableError
from support import PATIENCE, run_hopstep, run_script


@hopstep.remote(lifetime="detached", max_restarts=1, name="index")
class Index:
    def __init__(self, shards):
        self.shards = shards

    def rows(self):
        return get(self.shards)

    def crash(self):
        os._exit(1)


@pytest.mark.parametrize("how", ["kill", "drain"])
def test_refs_inside_its_arguments_outlive_the_oldest_node(grown, how):  # noqa: F811
    index = Index.options(node="n3").remote([hopstep.put(1), hopstep.put(2)])
    get(index.__ray_ready__.remote())
    lose(grown, "n0", how)
    assert get(index.rows.remote(), timeout=PATIENCE) == [1, 2]
    with pytest.raises(ActorUnavailableError):
        get(index.crash.remote())
    assert get(index.rows.remote(), timeout=PATIENCE) == [1, 2]


def test_its_maker_may_exit_at_once(shared_cluster, write_script):
    script = write_script("""
        import os, hopstep
        hopstep.init(namespace="deploy")

        @hopstep.remote(lifetime="detached", name="model")
        class Model:
            def __init__(self, weights, extras):
                self.size = lambda: len(weights) + hopstep.get(extras[0])

        Model.remote(hopstep.put(bytes(20_000_000)), [hopstep.put(1)])
    """)
    run_script(script, cluster=shared_cluster)
    with hopstep.init(shared_cluster.file, namespace="deploy"):
        model = hopstep.get_actor("model")
        assert get(model.__ray_call__.remote(lambda it: it.size()), timeout=PATIENCE) == 20_000_001
        hopstep.kill(model)


def test_one_that_waits_for_a_gpu_holds_up_no_drain(make_cluster):
    cluster = make_cluster(1)
    run_hopstep("up", "--nodes", 4, "--dir", cluster.dir, "--resources", '{"crane": 1}')
    options = Ledger.options(lifetime="detached", resources={"crane": 1}, node="n1")
    serving = options.remote()
    get(serving.read.remote())
    standby = options.remote("standby")
    run_hopstep("drain", "n0", cluster=cluster)
    hopstep.kill(serving)
    assert get(standby.read.remote(), timeout=PATIENCE) == ["standby"]


@pytest.mark.parametrize("node", ["n0", "n3"])
def test_the_refs_in_an_argument_that_was_pending_outlive_their_client(grown, write_script, node):  # noqa: F811
    script = write_script(f"""
        import time, hopstep
        hopstep.init(namespace="deploy", node="n4")

        @hopstep.remote(lifetime="detached", max_restarts=-1, name="model", node="{node}")
        class Model:
            def __init__(self, shards):
                self.weights = hopstep.get(shards)

            def read(self):
                return self.weights

        @hopstep.remote
        def load():
            while not is_made():
                time.sleep(0.01)
            return [hopstep.put(5), hopstep.put(6)]

        def is_made():
            try:
                return hopstep.get_actor("model")
            except ValueError:
                return None

        hopstep.get(Model.remote(load.remote()).read.remote())
    """)
    run_script(script, cluster=grown)
    model = hopstep.get_actor("model", namespace="deploy")
    for name in sorted({"n0", node}):
        lose(grown, name, "drain")
    assert get(model.read.remote(), timeout=PATIENCE) == [5, 6]
