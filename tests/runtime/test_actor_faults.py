"""Calls under load while an actor's machine is lost, checked against its instances' log."""

import itertools

import pytest
from actor_classes import Ledger

import hopstep
from hopstep import get
from hopstep.exceptions import ActorDiedError, ActorUnavailableError, RayActorError
from support import eventually, run_hopstep, run_script
from support.relayed import RelayedNodes


@hopstep.remote(num_cpus=0, max_retries=0)
def call_until_stopped(ledger, folder, caller):
    numbers, seen = itertools.count(), {}
    while not (folder / "stop").exists():
        refs = {
            n: ledger.stamp.remote(folder / "log", caller, n) for n in itertools.islice(numbers, 20)
        }
        for number, ref in refs.items():
            try:
                seen[caller, number] = get(ref)
            except ActorUnavailableError:
                seen[caller, number] = None
    return seen


def runs(folder):
    text = (folder / "log").read_text() if (folder / "log").exists() else ""
    return [tuple(map(int, line.split())) for line in text.split("\n")[:-1]]


def check_history(folder, retries, harm, mend=lambda: None):
    def have_reached(epoch):
        return len({caller for caller, _, its, _ in runs(folder) if its >= epoch}) == 2

    ledger = Ledger.options(node="n2", max_restarts=-1, max_task_retries=retries).remote()
    callers = [call_until_stopped.options(node=f"n{n}").remote(ledger, folder, n) for n in (0, 1)]
    eventually(lambda: have_reached(1), 60)
    harm()
    eventually(lambda: have_reached(2), 60)
    mend()
    (folder / "stop").touch()
    seen = {call: answer for each in get(callers) for call, answer in each.items()}
    ran = runs(folder)
    answered = [(*call, *answer) for call, answer in sorted(seen.items()) if answer]
    assert set(answered) <= set(ran), "an answer is what an instance gave"
    assert len({row[2:] for row in answered}) == len(answered), "an epoch has one instance"
    for _, rows in itertools.groupby(answered, lambda row: row[0]):
        turns = [row[2:] for row in rows]
        assert turns == sorted(turns), (
            "a caller's order holds, and no earlier instance answers it again"
        )
    if retries:
        assert len(answered) == len(seen)
    else:
        assert len({row[:2] for row in ran}) == len(ran), "no call runs twice"


@pytest.mark.parametrize("retries", [0, -1])
def test_calls_through_a_crash(make_cluster, tmp_path, retries):
    cluster = make_cluster(node="n0")
    check_history(tmp_path, retries, lambda: cluster.kill("n2"))


@pytest.mark.parametrize("retries", [0, -1])
def test_calls_through_a_freeze(make_cluster, tmp_path, retries):
    cluster = make_cluster(node="n0")
    check_history(tmp_path, retries, lambda: cluster.freeze("n2"), lambda: cluster.thaw("n2"))


def test_calls_through_a_cut(tmp_path):
    with RelayedNodes(tmp_path, 3) as nodes:
        check_history(tmp_path, 0, lambda: nodes.cut_off("n2"), nodes.mend)


def test_a_drain_restarts_a_busy_actor_elsewhere(make_cluster, tmp_path):
    cluster = make_cluster(4, node="n0")
    check_history(tmp_path, 0, lambda: run_hopstep("drain", "n2", cluster=cluster))


def test_names_outlive_the_oldest_node_and_its_own_actors_do_not(make_cluster):
    cluster = make_cluster(1, connect=False)
    cluster.names += ["n1", "n2"]
    cluster.up()
    hopstep.init(cluster.file, node="n1")
    kept, lost = (Ledger.options(name=node, node=node).remote(node) for node in ("n2", "n0"))
    get([kept.read.remote(), lost.read.remote()])
    cluster.kill("n0")
    with pytest.raises(RayActorError):
        get(lost.read.remote())
    eventually(lambda: "n0" not in hopstep.nodes())
    with pytest.raises(ActorDiedError, match="n0"):
        get(lost.read.remote())
    assert get(hopstep.get_actor("n2").read.remote()) == ["n2"]
    assert get(Ledger.options(name="n0").remote().read.remote()) == []


def test_handles_outlive_the_node_that_passed_them_on(make_cluster):
    cluster = make_cluster(1, connect=False)
    cluster.names += ["n1", "n2"]
    cluster.up()
    hopstep.init(cluster.file, node="n1")
    named, passed = (Ledger.options(node="n2", name=it).remote(it) for it in ("named", None))
    get([named.read.remote(), passed.read.remote()])

    @hopstep.remote(node="n1")
    class Keeper:
        def keep(self, handle):
            self.handles = hopstep.get_actor("named"), handle

        def read(self):
            return get([it.read.remote() for it in self.handles])

    keeper = Keeper.remote()
    pass_on = hopstep.remote(lambda keeper, it: get(keeper.keep.remote(it))).options(node="n0")
    get(pass_on.remote(keeper, passed))
    get(keeper.read.remote())
    del named, passed
    cluster.kill("n0")
    eventually(lambda: "n0" not in hopstep.nodes())
    assert get(keeper.read.remote()) == [["named"], [None]]


def test_calls_end_though_an_order_to_restart_was_lost(make_cluster, write_script):
    cluster = make_cluster(1, connect=False)
    cluster.names += ["n1", "n2"]
    cluster.up()
    hopstep.init(cluster.file, node="n1", namespace="shop")
    ledger = Ledger.options(name="ledger", node="n2", max_restarts=-1).remote("kept")
    get(ledger.read.remote())
    script = write_script("""
        import contextlib, hopstep, os, signal, sys, time
        hopstep.init(node="n1", namespace="shop")
        ledger = hopstep.get_actor("ledger")
        hopstep.get(ledger.read.remote())
        os.kill(int(sys.argv[1]), signal.SIGKILL)
        hopstep.kill(ledger, no_restart=False)
        while "n0" in hopstep.nodes():
            time.sleep(0.05)
        again = None
        while again is None:
            with contextlib.suppress(ValueError):
                again = hopstep.get_actor("ledger")
        print(hopstep.get(again.read.options(max_task_retries=-1).remote()))
    """)
    assert run_script(script, cluster.pid("n0"), cluster=cluster).stdout == "['kept']\n"
