"""An actor, and the refs that it keeps or returns, outlive those who only passed them on."""

import gc
import os
import time

import pytest
from actor_classes import Ledger, await_file

import hopstep
from hopstep import get
from hopstep.exceptions import ActorDiedError, ObjectLostError
from support import PATIENCE, eventually, is_running, run_hopstep, run_script


def test_a_drain_ends_for_a_clients_ref_that_only_passed_through(make_cluster):
    cluster = make_cluster(node="n0")
    ledger, rates = Ledger.options(node="n1").remote(), hopstep.put(7)
    pass_on = hopstep.remote(node="n2")(lambda refs: get(ledger.add.remote(refs)))
    get(pass_on.remote([rates]))
    run_hopstep("drain", "n2", cluster=cluster, timeout=60)
    assert get(ledger.__ray_call__.remote(lambda it: get(it.entries[0]))) == [7]


def test_a_returned_call_keeps_its_argument_when_the_actor_ends(cluster, tmp_path):
    store, planner = Ledger.remote(), Ledger.remote()
    price = hopstep.remote(await_file)
    ref = get(planner.apply.remote(lambda: store.add.remote(price.remote(tmp_path / "go"))))
    _, pid = get(planner.where.remote())
    del planner
    eventually(lambda: not is_running(pid))
    (tmp_path / "go").touch()
    assert get(ref, timeout=PATIENCE) == 1


@pytest.fixture
def run_beside_ledger(shared_cluster, tmp_path, write_script):
    def run(call):
        script = write_script(f"""
            import hopstep
            hopstep.init(namespace={str(tmp_path)!r})
            kept = hopstep.get(hopstep.get_actor("ledger").{call})
        """)
        run_script(script, cluster=shared_cluster)

    with hopstep.init(shared_cluster.file, namespace=str(tmp_path)):
        yield Ledger.options(name="ledger").remote(), run


def test_its_ref_outlives_the_first_client_that_had_it(run_beside_ledger, tmp_path):
    ledger, run = run_beside_ledger
    load = hopstep.remote(lambda: await_file(tmp_path / "go") or "tariff")
    get(ledger.__ray_call__.remote(lambda it: it.add(load.remote())))
    run("read.remote()")
    (tmp_path / "go").touch()
    read = ledger.__ray_call__.remote(lambda it: get(it.entries))
    assert get(read, timeout=PATIENCE) == ["tariff"]


def test_to_submit_a_lost_ref_fails_only_the_call(run_beside_ledger):
    ledger, run = run_beside_ledger
    run("add.remote([hopstep.put(1)])")
    ship = hopstep.remote(abs)
    with pytest.raises(ObjectLostError):
        get(ledger.__ray_call__.remote(lambda it: hopstep.submit(ship, *it.entries[0]).result()))
    assert get(ledger.add.remote("next")) == 2


def test_an_abandoned_tasks_actor_ends_with_it(cluster, tmp_path):
    @hopstep.remote
    def tally(keeper):
        get(keeper.add.remote(Ledger.remote()))
        await_file(tmp_path / "never")

    @hopstep.remote(max_retries=0)
    def report(keeper):
        tally.remote(keeper)
        await_file(tmp_path / "crash")
        os._exit(1)

    keeper = Ledger.remote()
    ref = report.remote(keeper)
    [made] = eventually(lambda: get(keeper.read.remote()))
    _, pid = get(made.where.remote())
    (tmp_path / "crash").touch()
    hopstep.wait([ref])
    eventually(lambda: not is_running(pid))
    with pytest.raises(ActorDiedError):
        get(made.read.remote())


@pytest.mark.parametrize("holder", ["function", "class"])
def test_a_handle_in_a_closure_does_not_keep_its_actor(cluster, holder):
    def use():
        ledger = Ledger.remote()

        class Reader:
            def read(self):
                return get(ledger.where.remote())

        if holder == "class":
            return get(hopstep.remote(Reader).remote().read.remote())
        return get(hopstep.remote(lambda: get(ledger.where.remote())).remote())

    _, pid = use()
    eventually(lambda: gc.collect() < 0 or not is_running(pid))


def test_a_busy_actors_memory_is_not_given_to_another(make_cluster):
    make_cluster(1, memory="2GiB")
    large = Ledger.options(memory=1200 << 20)
    first = large.remote()
    get(first.read.remote())
    second = large.remote()
    call = second.read.remote()
    # It used to be let in after a second.
    time.sleep(2.5)
    assert hopstep.wait([call], timeout=0)[0] == []
    del first
    assert get(call, timeout=PATIENCE) == []
