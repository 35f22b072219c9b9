"""Actors on a healthy cluster."""

import asyncio
import json
import os
import threading

import pytest
from actor_classes import Ledger, await_file

import hopstep
from hopstep import get
from hopstep.exceptions import ActorDiedError, ActorUnavailableError, TaskCancelledError
from hopstep.util import ActorPool
from hopstep.util.queue import Empty, Full, Queue
from support import eventually, is_running, run_hopstep, run_script


@hopstep.remote
def add_many(ledger, caller, count):
    get([ledger.add.remote((caller, number)) for number in range(count)])


def test_each_callers_order_is_kept_past_the_size_of_the_mailbox(cluster):
    ledger = Ledger.remote()
    get([add_many.options(node=node).remote(ledger, node, 1500) for node in ("n0", "n1")])
    entries = get(ledger.read.remote())
    for node in ("n0", "n1"):
        assert [number for caller, number in entries if caller == node] == list(range(1500))


def test_a_call_waits_behind_an_earlier_ones_argument_and_not_behind_its_error(cluster, tmp_path):
    ledger = Ledger.remote()
    ledger.add.remote(hopstep.remote(await_file).remote(tmp_path / "go"))
    failed = ledger.add.remote(hopstep.remote(lambda: 1 / 0).remote())
    last = ledger.add.remote("last")
    with pytest.raises(ZeroDivisionError):
        get(failed)
    (tmp_path / "go").touch()
    assert get([last, ledger.read.remote()]) == [2, [None, "last"]]


def test_a_call_can_wait_for_another_callers_on_the_same_node(cluster):
    @hopstep.remote(node="n1")
    def outer(ledger):
        return get(ledger.add.remote(add_many.options(node="n1").remote(ledger, "inner", 1)))

    assert get(outer.remote(Ledger.remote())) == 2


def test_large_values_and_refs_go_both_ways(cluster):
    ledger, large = Ledger.remote(), os.urandom(6 << 20)
    get([ledger.add.remote(it) for it in (large, hopstep.put(large), "small", [hopstep.put(7)])])
    *values, [kept] = get(ledger.read.remote())
    assert values == [large, large, "small"] and get(kept) == 7
    assert get(get(ledger.apply.remote(lambda: hopstep.remote(abs).remote(-3)))) == 3


def test_an_actor_outlives_the_task_that_made_it_and_ends_with_its_last_handle(cluster):
    ledger = get(hopstep.remote(lambda: Ledger.remote(1)).remote())
    _, pid = get(ledger.where.remote())
    last = ledger.add.remote(2)
    del ledger
    assert get(last) == 2
    eventually(lambda: not is_running(pid))


def test_errors_leave_the_actor_alive_unless_they_are_its_constructors(cluster):
    @hopstep.remote
    class Broken:
        def __init__(self):
            raise KeyError("no tariff")

        def price(self): ...

    with pytest.raises(ActorDiedError, match="no tariff"):
        get(Broken.remote().price.remote())
    ledger = Ledger.remote(1)
    with pytest.raises(ValueError, match="invalid literal"):
        get(ledger.apply.remote(int, "x"))
    with pytest.raises(TypeError, match="could not pickle"):
        get(ledger.apply.remote(lambda: threading.Lock()))
    assert get(ledger.add.remote(2)) == 2


def test_misuse_raises_at_once(cluster):
    ledger = Ledger.remote()
    for call in (
        Ledger,
        ledger.add,
        ledger.add.remote,
        lambda: hopstep.submit(add_many, ledger, 0, 1),
    ):
        with pytest.raises(TypeError):
            call()
    for options in ({"max_restarts": -2}, {"lifetime": "long"}, {"concurrency_groups": {"io": 1}}):
        with pytest.raises(ValueError, match=next(iter(options))):
            Ledger.options(**options)


def test_a_saved_job_that_returns_a_handle_ends(cluster):
    assert hopstep.submit(lambda: (1, Ledger.remote())).result()[0] == 1


def test_kill_fails_running_queued_and_later_calls(cluster, tmp_path):
    ledger = Ledger.options(max_restarts=1).remote()
    _, pid = get(ledger.where.remote())
    refs = [ledger.stall.remote(tmp_path), ledger.read.remote()]
    eventually((tmp_path / "began").exists)
    get(hopstep.remote(lambda it: hopstep.kill(it)).remote(ledger))
    for ref in [*refs, ledger.read.remote()]:
        with pytest.raises(ActorDiedError, match="killed"):
            get(ref)
    eventually(lambda: not is_running(pid))


def test_a_restart_runs_the_constructor_again_and_no_call(cluster):
    ledger = Ledger.options(max_restarts=2).remote("first")
    get(ledger.add.remote("lost"))
    with pytest.raises(ActorUnavailableError):
        get(ledger.apply.remote(os._exit, 1))
    assert get(ledger.add.remote("lost too")) == 2
    hopstep.kill(ledger, no_restart=False)
    assert get(ledger.read.remote()) == ["first"]
    for _ in range(2):
        with pytest.raises(ActorDiedError):
            get(ledger.apply.remote(os._exit, 1))


@hopstep.remote
class Gate:
    def __init__(self):
        self.is_open = asyncio.Event()

    async def enter(self, refs, folder):
        (folder / "began").touch()
        try:
            await self.is_open.wait()
        except asyncio.CancelledError:
            (folder / "cancelled").touch()
            raise
        return await refs[0]

    def open(self):
        self.is_open.set()
        return os.getpid()

    def apply(self, function):
        return function()


def test_async_methods_overlap_await_refs_and_can_be_cancelled(cluster, tmp_path):
    gate = Gate.remote()
    first, *rest = [gate.enter.remote([hopstep.put(n)], tmp_path) for n in range(20)]
    eventually((tmp_path / "began").exists)
    hopstep.cancel(first)
    eventually((tmp_path / "cancelled").exists)
    pid = get(gate.open.remote())
    assert get(rest) == list(range(1, 20))
    with pytest.raises(TaskCancelledError):
        get(first)
    del gate
    eventually(lambda: not is_running(pid))


def test_running_calls_do_not_keep_out_the_one_that_they_wait_for(cluster, tmp_path):
    gate, one = Gate.options(max_concurrency=2000).remote(), [hopstep.put(1)]
    refs = [gate.enter.remote(one, tmp_path) for _ in range(1100)]
    gate.open.remote()
    assert get(refs) == [1] * 1100


def test_a_forced_cancel_of_a_method_is_refused_and_ends_nothing(cluster, tmp_path):
    ledger = Ledger.remote()
    ref = ledger.stall.remote(tmp_path)
    force = hopstep.remote(lambda refs: hopstep.cancel(refs[0], force=True))
    for cancel in (lambda: hopstep.cancel(ref, force=True), lambda: get(force.remote([ref]))):
        with pytest.raises(ValueError, match="force=True"):
            cancel()
    (tmp_path / "go").touch()
    assert get([ref, ledger.add.remote(0)]) == [None, 1]


def test_a_constructor_can_be_async(cluster):
    @hopstep.remote
    class Tariff:
        async def __init__(self, refs):
            self.rate = 1 / await refs[0]

        def read(self):
            return self.rate

    assert get(Tariff.remote([hopstep.put(4)]).read.remote()) == 0.25
    with pytest.raises(ActorDiedError, match="ZeroDivisionError"):
        get(Tariff.remote([hopstep.put(0)]).read.remote())


def test_threaded_methods_overlap_and_launch_tasks(cluster):
    @hopstep.remote(max_concurrency=3)
    class Crew:
        def __init__(self):
            self.barrier = threading.Barrier(3)

        def lift(self):
            return get(hopstep.remote(abs).remote(-self.barrier.wait()))

    crew = Crew.remote()
    assert sorted(get([crew.lift.remote() for _ in range(3)])) == [0, 1, 2]


@pytest.mark.parametrize("kind", ["serial", "threaded", "async"])
def test_exit_actor_ends_it_for_good(cluster, kind):
    made = {"serial": Ledger, "threaded": Ledger.options(max_concurrency=2), "async": Gate}[kind]
    actor = made.options(max_restarts=1).remote()
    pid = get(actor.apply.remote(os.getpid))
    for function in (hopstep.actor.exit_actor, os.getpid):
        with pytest.raises(ActorDiedError, match="exit_actor"):
            get(actor.apply.remote(function))
    eventually(lambda: not is_running(pid))


def test_of_many_that_ask_for_a_name_one_gets_it_until_it_dies(cluster):
    options = {"name": "till", "get_if_exists": True}
    make = hopstep.remote(lambda: Ledger.options(**options).remote())
    handles = get([make.options(node=node).remote() for node in cluster.names])
    assert sorted(get([it.add.remote(0) for it in handles])) == [1, 2, 3, 4]
    with pytest.raises(ValueError, match="taken"):
        Ledger.options(name="till").remote()
    hopstep.kill(hopstep.get_actor("till"))
    eventually(lambda: Ledger.options(**options).remote() != handles[0])


@pytest.mark.parametrize("lifetime", [None, "detached"])
def test_a_name_can_be_taken_again_straight_after_a_kill(cluster, lifetime):
    for turn in range(10):
        ledger = Ledger.options(name="shift", lifetime=lifetime).remote(turn)
        assert get(hopstep.get_actor("shift").read.remote()) == [turn]
        hopstep.kill(ledger)


def test_only_a_detached_actor_outlives_its_client(cluster, write_script):
    script = write_script("""
        import os, hopstep
        hopstep.init(namespace="depot")

        @hopstep.remote
        class Clerk:
            def pid(self):
                return os.getpid()

        Clerk.options(name="stays", lifetime="detached").remote()
        kept = Clerk.options(name="goes").remote()
        ask = hopstep.remote(lambda: hopstep.get(hopstep.get_actor("goes").pid.remote()))
        print(hopstep.get(ask.remote()))
    """)
    pid = int(run_script(script, cluster=cluster).stdout)
    eventually(lambda: not is_running(pid))
    with pytest.raises(ValueError, match="goes"):
        hopstep.get_actor("goes", "depot")
    pid = get(hopstep.get_actor("stays", "depot").pid.remote())
    hopstep.kill(hopstep.get_actor("stays", "depot"))
    eventually(lambda: not is_running(pid))


def test_a_pool_and_a_queue(cluster):
    pool = ActorPool([Ledger.remote(), Ledger.remote()])
    assert list(pool.map(lambda actor, n: actor.apply.remote(abs, -n), range(7))) == list(range(7))
    queue = Queue(maxsize=2)
    get(hopstep.remote(lambda: queue.put_nowait_batch("ab")).remote())
    with pytest.raises(Full):
        queue.put_nowait("c")
    assert [queue.get(), queue.get_nowait()] == ["a", "b"]
    with pytest.raises(Empty):
        queue.get(timeout=0.01)


def test_alias_ray_reaches_tasks_and_names_what_is_missing(shared_cluster, write_script):
    write_script(
        "import ray\nfrom ray.util.queue import Queue\n"
        "def count():\n    return [*ray.nodes()[0]['Resources']]",
        "backend.py",
    )
    script = write_script("""
        import hopstep
        hopstep.alias_ray()
        import backend, ray
        print(ray.get(ray.remote(backend.count).remote()))
        try:
            import ray.data
        except ImportError as error:
            print(error)
    """)
    assert (
        run_script(script, cluster=shared_cluster).stdout
        == "['CPU', 'memory']\nhopstep stands in for Ray, and has no ray.data\n"
    )


ROW_KEYS = """
    NodeID Alive alive NodeName NodeManagerAddress NodeManagerHostname NodeManagerPort
    ObjectManagerPort ObjectStoreSocketName RayletSocketName MetricsExportPort MetricsAgentPort
    DashboardAgentListenPort RuntimeEnvAgentPort DeathReason DeathReasonMessage Resources Labels
"""


def test_a_nodes_row_has_all_of_rays_keys(shared_cluster, write_script):
    script = write_script("""
        import hopstep, json
        hopstep.alias_ray()
        import ray
        print(json.dumps(ray.nodes()[0]))
    """)
    row = json.loads(run_script(script, cluster=shared_cluster).stdout)
    assert row.keys() == {*ROW_KEYS.split()}
    nodes = json.loads(run_hopstep("status", "--json", cluster=shared_cluster).stdout)["nodes"]
    address = "{NodeManagerAddress}:{NodeManagerPort}".format(**row)
    assert [it["name"] for it in nodes if it["address"] == address] == [row["NodeID"]]


def test_logs_find_a_methods_lines_by_its_call_and_by_its_actor(cluster):
    @hopstep.remote
    class Crier:
        def __init__(self):
            self.both = asyncio.Barrier(2)

        async def cry(self, word):
            await self.both.wait()
            print(word)

    def words(ref):
        text = run_hopstep("logs", hopstep.job(ref).id, "--json", cluster=cluster).stdout
        return [word for word in ("oyez", "hark") if word in text]

    crier = Crier.remote()
    refs = [crier.cry.remote("oyez"), crier.cry.remote("hark")]
    get(refs)
    assert [words(it) for it in (*refs, crier._hopstep_ref)] == [
        ["oyez"],
        ["hark"],
        ["oyez", "hark"],
    ]


def test_a_method_knows_its_own_call(cluster):
    ref = Ledger.remote().apply.remote(hopstep.current)
    assert (get(ref).task_id, get(ref).job_id) == (hopstep.job(ref).id,) * 2


def test_rays_ways_into_an_actor_and_its_class(cluster):
    ledger = Ledger.remote("a", "b")
    assert get(ledger.__ray_call__.remote(lambda self, at: self.entries[at], at=1)) == "b"
    assert Ledger.__ray_actor_class__("c").read() == ["c"]
    kinds = Ledger, Ledger.options(name="d"), Ledger.__ray_actor_class__
    assert [isinstance(it, hopstep.actor.ActorClass) for it in kinds] == [True, True, False]


def test_the_alias_has_what_modin_and_hamilton_import(shared_cluster, write_script):
    script = write_script("""
        import sys, types
        import hopstep
        hopstep.alias_ray()
        sys.modules["modin"] = types.ModuleType("modin")
        import ray
        from ray.data import from_pandas_refs
        del sys.modules["modin"], sys.modules["ray.data"]
        from ray._private.services import get_node_ip_address
        ray.init(_memory=1 << 30, _redis_password="unused")
        assert ray.ObjectID is ray._raylet.ObjectRef is hopstep.ObjectRef
        assert "env_vars" in ray.get_runtime_context().runtime_env
        print(ray.get(ray.remote(get_node_ip_address).remote()))
    """)
    assert run_script(script, cluster=shared_cluster).stdout == "127.0.0.1\n"


def test_nodes_do_not_keep_the_namespace_of_a_client_that_started_them(
    shared_cluster, make_cluster
):
    def namespace():
        return hopstep.get_runtime_context().namespace

    hopstep.init(shared_cluster.file, namespace="shop")
    cluster = make_cluster(1, connect=False)
    for name in None, "shop", "depot":
        hopstep.shutdown()
        hopstep.init(cluster.file, namespace=name)
        assert get(hopstep.remote(namespace).remote()) == namespace() == (name or namespace())
