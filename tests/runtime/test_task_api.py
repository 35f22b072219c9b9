"""Launching, reading, waiting and options."""

import asyncio
import copy
import dataclasses
import functools
import gc
import pickle
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import ANY

import numpy
import pytest
from runtime_tasks import add, echo, gated, whoami

import hopstep
from hopstep.exceptions import GetTimeoutError
from support import run_script

pytestmark = pytest.mark.usefixtures("cluster")


def test_get_takes_one_ref_or_a_list():
    assert hopstep.get(add.remote(1, b=2)) == 3
    refs = [echo.remote(n) for n in range(500)]
    assert hopstep.get(refs) == list(range(500))
    assert hopstep.get([refs[3], refs[3]]) == [3, 3]
    assert hopstep.get([]) == []


def test_values_keep_their_type_sharing_and_cycles():
    @dataclasses.dataclass
    class Leg:
        km: float

    shared = [1]
    shared.append(shared)
    plain = {"a": (1, 2.5, None, True, b"x", 2**80), "b": "é\ud800", "c": {1, 2}}
    got = hopstep.get(echo.remote([plain, shared, shared, Leg(3.0), lambda: 7]))
    assert got[0] == plain
    assert got[1] is got[2] is got[1][1]
    assert got[3] == Leg(3.0)
    assert got[4]() == 7


def test_numpy_arrays_arrive_writable():
    array = hopstep.get(add.remote(numpy.arange(6.0).reshape(2, 3), 1))
    array += 1
    assert array.tolist() == [[2, 3, 4], [5, 6, 7]]


@pytest.mark.parametrize("collects", [True, False])
def test_a_long_value_loads_with_the_collector_off_and_leaves_it_as_it_was(collects, request):
    class Call(tuple):
        def __reduce__(self):
            return self[0], self[1:]

    request.addfinalizer(gc.enable)
    (gc.enable if collects else gc.disable)()
    padding = bytes(100_000)
    assert hopstep.get(hopstep.put([Call([gc.isenabled]), padding])) == [False, padding]
    assert gc.isenabled() == collects
    with pytest.raises(ZeroDivisionError):
        hopstep.get(hopstep.put([Call([divmod, 1, 0]), padding]))
    assert gc.isenabled() == collects


def test_a_top_level_ref_arrives_as_its_value_and_a_nested_one_as_a_ref():
    @hopstep.remote
    def look(first, boxed, *, named):
        return first, isinstance(boxed[0], hopstep.ObjectRef), hopstep.get(boxed[0]), named

    one, two = echo.remote(1), hopstep.put(2)
    assert hopstep.get(look.remote(one, [two], named=two)) == (1, True, 2, 2)


def test_tasks_return_refs():
    @hopstep.remote
    def delegate():
        return {
            "task": add.remote(1, 2),
            "put": hopstep.put("kept"),
            "deep": echo.remote([add.remote(4)]),
        }

    refs = hopstep.get(delegate.remote())
    assert hopstep.get([refs["task"], refs["put"]]) == [3, "kept"]
    assert hopstep.get(hopstep.get(refs["deep"])) == [4]


def test_a_function_may_capture_refs_and_other_remote_functions():
    table = hopstep.put({"rate": 3})

    @hopstep.remote
    def rate():
        return hopstep.get(table)["rate"]

    pinned = rate.options(node="n1")

    @hopstep.remote
    def total(n):
        return hopstep.get(pinned.remote()) + (hopstep.get(total.remote(n - 1)) if n else 0)

    assert hopstep.get([total.remote(3), total.remote(0)]) == [12, 3]


def test_remote_functions_travel_as_arguments():
    @hopstep.remote
    def apply(function, value):
        return hopstep.get(function.remote(value))

    local = hopstep.remote(lambda value: value * 2)
    partial = hopstep.remote(functools.partial(pow, 2))
    assert hopstep.get([apply.remote(f, 5) for f in (echo, local, partial)]) == [5, 10, 32]


def test_closures_made_per_call_each_run_their_own_code():
    refs = [hopstep.remote(lambda n=n: n).remote() for n in range(300)]
    assert hopstep.get(refs) == list(range(300))


def test_any_thread_of_a_client_may_launch_and_read():
    with ThreadPoolExecutor(8) as pool:
        assert list(pool.map(lambda n: hopstep.get(echo.remote(n)), range(200))) == list(range(200))


def test_get_times_out_and_the_task_runs_on(tmp_path):
    ref = gated.remote(tmp_path / "go", "late")
    for timeout in (0, 0.05):
        with pytest.raises(GetTimeoutError):
            hopstep.get(ref, timeout=timeout)
    (tmp_path / "go").touch()
    assert hopstep.get(ref, timeout=float("inf")) == "late"
    assert hopstep.get(ref, timeout=0) == "late"


def test_get_times_out_inside_a_task(tmp_path):
    @hopstep.remote
    def impatient():
        ref, seen = gated.remote(tmp_path / "go"), []
        for timeout in (0, 0.05):
            with pytest.raises(TimeoutError):
                hopstep.get(ref, timeout=timeout)
            seen.append(hopstep.wait([ref], timeout=timeout)[0])
        (tmp_path / "go").touch()
        return seen

    assert hopstep.get(impatient.remote()) == [[], []]


def test_wait_keeps_the_given_order_and_returns_no_more_than_asked(tmp_path):
    slow, a, b = gated.remote(tmp_path / "go"), echo.remote("a"), echo.remote("b")
    assert hopstep.wait([slow, b, a], num_returns=2) == ([b, a], [slow])
    assert hopstep.wait([slow, a, b]) == ([a], [slow, b])
    assert hopstep.wait([slow, a], num_returns=2, timeout=0.05) == ([a], [slow])
    assert hopstep.wait([slow], timeout=0) == ([], [slow])
    assert hopstep.wait([]) == ([], [])
    (tmp_path / "go").touch()
    assert hopstep.wait([slow]) == ([slow], [])


def test_a_long_list_is_waited_for_piece_by_piece(tmp_path):
    slow = gated.remote(tmp_path / "go")
    quick = [hopstep.put(n) for n in range(300)]
    rest, taken = [slow, *quick], []
    while len(rest) > 2:
        given = rest.copy()
        ready, left = hopstep.wait(rest, num_returns=1 + len(taken) % 3 // 2)
        assert rest == given and left == [ref for ref in given if ref not in ready]
        rest, taken = left, taken + ready
    assert taken == quick[: len(taken)] and rest[0] == slow
    assert hopstep.wait([slow, *quick], num_returns=301, timeout=0) == (quick, [slow])
    (tmp_path / "go").touch()


@pytest.mark.parametrize("size", [60_000, 300_000, 5_000_000])
def test_large_values_of_each_kind_arrive_whole(size):
    noise = numpy.random.default_rng(size).bytes(size)
    columns = numpy.asfortranarray(numpy.frombuffer(noise, "u1").reshape(100, -1))
    mixed = [noise, bytearray(noise), noise.hex(), 7]
    assert hopstep.get([echo.remote(noise), echo.remote(hopstep.put(mixed))]) == [noise, mixed]
    for array in columns, columns[::2, ::3]:
        assert numpy.array_equal(hopstep.get(echo.remote(array)), array)


def test_bad_arguments_to_get_wait_and_put():
    ref = hopstep.put(1)
    for kind, words, call in [
        (ValueError, "ObjectRef or a list", lambda: hopstep.get(3)),
        (TypeError, "list of ObjectRefs", lambda: hopstep.get([ref, 3])),
        (ValueError, "at least 0", lambda: hopstep.get(ref, timeout=-1)),
        (TypeError, "list of ObjectRefs", lambda: hopstep.wait(ref)),
        (ValueError, "unique", lambda: hopstep.wait([ref, ref])),
        (ValueError, "num_returns", lambda: hopstep.wait([ref], num_returns=2)),
        (ValueError, "num_returns", lambda: hopstep.wait([ref], num_returns=0)),
        (TypeError, "not an ObjectRef", lambda: hopstep.put(ref)),
    ]:
        with pytest.raises(kind, match=words):
            call()


def test_refs_hash_compare_and_copy_but_do_not_pickle():
    ref, other = hopstep.put(1), hopstep.put(1)
    [back] = hopstep.get(echo.remote([ref]))
    assert back == ref != other
    assert {ref: "found"}[back] == "found"
    assert bytes.fromhex(ref.hex()) == ref.binary()
    assert hopstep.get(copy.deepcopy([ref])) == [1]
    with pytest.raises(TypeError, match="only be pickled by hopstep"):
        pickle.dumps(ref)


def test_refs_can_be_awaited_in_clients_and_in_async_tasks(tmp_path):
    @hopstep.remote
    async def gather(n):
        return sum(await asyncio.gather(*[echo.remote(i) for i in range(n)]))

    async def main():
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(gated.remote(tmp_path / "go"), 0.05)
        (tmp_path / "go").touch()
        return await gather.remote(50)

    assert asyncio.run(main()) == sum(range(50))
    assert echo.remote(4).future().result() == 4


def test_num_returns():
    @hopstep.remote(num_returns=3)
    def count():
        yield from range(3)

    assert hopstep.get(count.remote()) == [0, 1, 2]
    assert hopstep.get(echo.options(num_returns=2).remote("ab")) == ["a", "b"]
    assert echo.options(num_returns=0).remote(1) is None
    for value in ([1], [1, 2, 3], 5):
        for ref in echo.options(num_returns=2).remote(value):
            with pytest.raises(ValueError, match="num_returns=2"):
                hopstep.get(ref)


def test_current_names_the_task_and_its_job():
    @hopstep.remote
    def family():
        return hopstep.current(), hopstep.get(whoami.remote())

    (parent, child), (stranger, _) = hopstep.get([family.remote(), family.remote()])
    assert parent.job_id == child.job_id != stranger.job_id
    assert parent.task_id != child.task_id
    assert {type(parent.task_id), type(parent.job_id)} == {str}
    assert parent.attempt == 1
    with pytest.raises(RuntimeError, match="inside a task"):
        hopstep.current()


def test_nodes_and_placement(cluster):
    assert sorted(hopstep.nodes()) == cluster.names
    assert hopstep.cluster_resources() == {"CPU": 8.0, "memory": ANY}
    assert sorted(hopstep.get(hopstep.remote(lambda: hopstep.nodes()).remote())) == cluster.names
    for name in cluster.names:
        assert hopstep.get(whoami.options(node=name).remote()).node == name
    spread = whoami.options(scheduling_strategy="SPREAD", num_cpus=0.5, name="spread")
    assert {me.node for me in hopstep.get([spread.remote() for _ in range(200)])} == set(
        cluster.names
    )


@pytest.mark.parametrize(
    ("options", "kind"),
    [
        ({"max_retrys": 1}, ValueError),
        ({"max_retries": -2}, ValueError),
        ({"max_retries": "3"}, TypeError),
        ({"num_returns": -1}, ValueError),
        ({"num_cpus": float("nan")}, ValueError),
        ({"num_gpus": 1.5}, ValueError),
        ({"timeout": 0}, ValueError),
        ({"node": 3}, TypeError),
        ({"scheduling_strategy": "PACK"}, ValueError),
        ({"retry_exceptions": [int]}, TypeError),
    ],
)
def test_bad_options_raise_at_once(options, kind):
    for apply in (hopstep.remote, echo.options):
        with pytest.raises(kind, match=next(iter(options))):
            apply(**options)


def test_misuse_of_a_remote_function_raises_at_once():
    with pytest.raises(TypeError, match=r"add\.remote\("):
        add(1)
    hopstep.get(add.remote(1, b=1))
    with pytest.raises(TypeError, match="missing a required argument"):
        add.remote()
    with pytest.raises(TypeError, match="unexpected keyword"):
        add.remote(1, c=1)
    assert (add.__name__, add.__wrapped__(1, 2)) == ("add", 3)


def test_rays_runtime_context_names_the_task(cluster):
    @hopstep.remote
    def ids():
        rays, me = hopstep.get_runtime_context(), hopstep.current()
        given = rays.get_task_id(), rays.get_job_id(), rays.get_node_id()
        return given, (me.task_id, me.job_id, me.node)

    given, expected = hopstep.get(ids.remote())
    assert given == expected
    assert hopstep.get_runtime_context().get_task_id() is None


def test_the_collector_may_run_at_any_point_of_a_definition(write_script):
    script = """
        import gc, hopstep

        for threshold in range(1, 40):
            gc.set_threshold(threshold)
            # The dicts use up the free ones, which Python takes with no collection.
            kept = [([{} for _ in range(100 + n % 7)], hopstep.remote(len)) for n in range(100)]
        assert gc.isenabled()
    """
    run_script(write_script(script))
