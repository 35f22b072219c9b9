"""Closures, random numbers, pools, loops, futures and printing do in tasks as in a script."""

import sys
import zipfile

import pyarrow.parquet
import pytest

import hopstep
from support import eventually, is_running, run_script


@pytest.fixture
def run(shared_cluster, write_script):
    return lambda script, *args: run_script(write_script(script), *args, cluster=shared_cluster)


def test_a_function_that_a_task_defines_sees_each_change_of_its_variables(cluster):
    def fit():
        weight, seen = 0.0, []

        @hopstep.remote
        def error(target):
            return target - weight, len(seen)

        for _ in range(5):
            seen.append(hopstep.get(error.remote(8.0)))
            weight += 0.5 * seen[-1][0]
        return seen

    assert hopstep.get(hopstep.remote(fit).remote()) == fit()


def test_all_tasks_agree_on_a_strings_hash(cluster):
    task = hopstep.remote(lambda: hash("customer"))
    # Other variables mean another fork server.
    options = [{"node": it} for it in cluster.names] + [{"runtime_env": {"env_vars": {"A": "1"}}}]
    assert len(set(hopstep.get([task.options(**it).remote() for it in options]))) == 1


def test_workers_draw_different_numbers_unless_the_program_chose_a_seed(run):
    run("""
        import random, hopstep, numpy
        from random import gauss, random as uniform
        from numpy.random import default_rng, rand, RandomState

        def in_new_processes(function, *args):
            task = hopstep.remote(max_calls=1)(function)
            return hopstep.get([task.remote(*args) for _ in range(2)])

        def draw():
            return [it() for it in DRAWS]

        def drawn(generator):
            generator.random()
            return generator

        unseeded = [random.Random(), drawn(random.Random()), drawn(default_rng()), RandomState()]
        unseeded += [*default_rng().spawn(2), drawn(RandomState()), RandomState()]
        unseeded[-1].random(100_000)
        DRAWS = [lambda: gauss(0, 1), uniform, rand, *(it.random for it in unseeded)]
        assert all(one != other for one, other in zip(*in_new_processes(draw)))

        RNG = default_rng()

        class Model:
            def sample(self):
                return RNG.random()

        assert len(set(in_new_processes(lambda model: model.sample(), Model()))) == 2

        restored = default_rng(), random.Random(), RandomState()
        restored[2].set_state(drawn(RandomState(3)).get_state())
        restored[0].bit_generator.state = default_rng(3).bit_generator.state
        restored[1].setstate(random.Random(3).getstate())
        seeded = [drawn(random.Random(1)), drawn(default_rng(1)), RandomState(1), *restored]
        seeded.append(default_rng(0x8C3C010CB4754C905776BDAC5EE7501))
        seeded.append(default_rng(int.from_bytes(b"a digest of 32 bytes, as SHA-256")))
        seeded += default_rng(0x8C3C010CB4754C905776BDAC5EE7502).spawn(2)
        DRAWS = [it.random for it in seeded]
        assert in_new_processes(draw) == [draw()] * 2

        def seed_and_draw():
            random.seed(7), numpy.random.seed(7)
            return gauss(0, 1), rand()

        assert in_new_processes(seed_and_draw) == [seed_and_draw()] * 2
    """)


def test_workers_draw_different_numbers_from_a_generator_older_than_the_import(run):
    run("""
        import random
        RNG, ZERO, TEXT, LONG = (random.Random(it) for it in (None, 0, "north", 3**5000))
        DRAWN = random.Random(1)
        DRAWN.random()
        import hopstep

        def draw():
            return [it.random() for it in (RNG, ZERO, TEXT, LONG, DRAWN)]

        one, other = hopstep.get([hopstep.remote(max_calls=1)(draw).remote() for _ in range(2)])
        assert one[0] != other[0] and one[1:] == other[1:] == draw()[1:]
    """)


def test_tasks_draw_different_numbers_from_an_unseeded_argument(run):
    run("""
        import copy, random, types, hopstep
        from numpy.random import default_rng, RandomState

        draw = hopstep.remote(lambda model: model.rng.random())

        def draws(rng, count=3):
            return hopstep.get([draw.remote(types.SimpleNamespace(rng=rng)) for _ in range(count)])

        for make in random.Random, default_rng, RandomState:
            got = draws(rng := make())
            assert len(set(got)) == 3 and got[0] == rng.random()
            assert len(set(hopstep.get(hopstep.remote(lambda: draws(make())).remote()))) == 3
            assert draws(make(7)) == [make(7).random()] * 3
            twins = copy.deepcopy(rng), copy.deepcopy(rng)
            assert draws(twins[0], 1) == draws(twins[1], 1) == [rng.random()]

        # A seed that is computed looks like the system's.
        made = lambda: default_rng(int("8C3C010CB4754C905776BDAC5EE7501", 16))
        assert [draws(made(), 1) for _ in range(3)] == [[made().random()]] * 3
        assert draws(made()) == draws(made())
    """)


@pytest.mark.parametrize("make", ["random.Random", "default_rng", "RandomState"])
def test_nested_tasks_draw_different_numbers_from_an_unseeded_argument(run, make):
    run(f"""
        import random, hopstep
        from numpy.random import default_rng, RandomState

        def draws(rng, depth):
            if not depth:
                return [rng.random()]
            refs = [hopstep.remote(draws).remote(rng, depth - 1) for _ in range(2)]
            return [it for each in hopstep.get(refs) for it in each]

        got = draws(rng := {make}(), 3)
        assert len(set(got)) == 8 and got[0] == rng.random()
    """)


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_a_pools_process_has_one_script(run, method):
    script = """
        import dataclasses, multiprocessing, sys, hopstep
        from concurrent.futures import ProcessPoolExecutor

        RATE, TOLLS = 1, {}

        def load(rate):
            global RATE
            RATE = TOLLS["bridge"] = rate

        @dataclasses.dataclass
        class Quote:
            km: int

            def total(self):
                return RATE * self.km

        class NoRoute(Exception):
            pass

        def price(km):
            if km < 0:
                raise NoRoute(km)
            return Quote(km), Quote(km).total(), RATE, TOLLS

        def price_all(method):
            context = multiprocessing.get_context(method)
            with context.Pool(2, load, (10,)) as pool:
                found = pool.map(price, [1, 2, 3])
            with ProcessPoolExecutor(1, context, load, (20,)) as pool:
                error = pool.submit(price, -1).exception()
                return found, pool.submit(price, 4).result(), type(error)

        if __name__ == "__main__":
            got = hopstep.get(hopstep.remote(price_all).remote(sys.argv[1]))
            assert got[0] == [(Quote(km), 10 * km, 10, {"bridge": 10}) for km in (1, 2, 3)], got
            assert got[1:] == ((Quote(4), 80, 20, {"bridge": 20}), NoRoute), got
    """
    run(script, method)


def test_async_tasks_of_one_process_share_a_loop_and_leave_nothing_running(write_script):
    write_script(
        """
        import asyncio

        LIMIT, LEFT = asyncio.Semaphore(2), []

        async def fetch(n):
            async with LIMIT:
                return await asyncio.sleep(0, n)

        async def fetch_all():
            assert all(it == [True] for it in LEFT)
            # A worker whose module kept the task itself would leave.
            LEFT.append(was_cancelled := [])
            left = asyncio.create_task(asyncio.sleep(600))
            left.add_done_callback(lambda it: was_cancelled.append(it.cancelled()))
            return sum(await asyncio.gather(*map(fetch, range(5)))), len(LEFT)
        """,
        "fetching.py",
    )
    script = """
        import fetching, hopstep
        hopstep.init(num_cpus=1)
        print([hopstep.get(hopstep.remote(fetching.fetch_all).remote()) for _ in range(3)])
    """
    assert run_script(write_script(script)).stdout == "[(10, 1), (10, 2), (10, 3)]\n"


@pytest.mark.parametrize("where", ["client", "task"])
def test_a_futures_callback_can_wait_for_other_futures(run, tmp_path, where):
    script = """
        import asyncio, concurrent.futures, os, pathlib, queue, sys, time, hopstep

        @hopstep.remote
        def double(n):
            while not os.path.exists(GATE):
                time.sleep(0.01)
            return 2 * n

        async def awaited(ref):
            return await ref

        def chain():
            results = queue.Queue()

            def then(first):
                second = double.remote(first.result()).future().result()
                (third,), _ = concurrent.futures.wait([double.remote(second).future()])
                results.put(asyncio.run(awaited(double.remote(third.result()))))

            double.remote(1).future().add_done_callback(then)
            pathlib.Path(GATE).touch()
            return results.get(timeout=30)

        GATE = sys.argv[2]
        print(chain() if sys.argv[1] == "client" else hopstep.get(hopstep.remote(chain).remote()))
    """
    assert run(script, where, tmp_path / "gate").stdout == "16\n"


@pytest.mark.parametrize(
    "start",
    [
        "main()",
        "main(), hopstep.shutdown()",
        "hopstep.put(0).future(), threading.Thread(target=main).start()",
        "main(), (it := multiprocessing.get_context('fork').Process()).start(), it.join()",
    ],
    ids=["plain", "shutdown", "thread", "fork"],
)
def test_the_callbacks_of_finished_futures_run_before_the_exit(run, tmp_path, start):
    script = f"""
        import concurrent.futures, multiprocessing, os, sys, threading, time, hopstep

        @hopstep.remote
        def wait(gate):
            while not os.path.exists(gate):
                time.sleep(0.01)

        def save(_):
            time.sleep(0.2)
            os.write(1, b"saved ")

        def main():
            futures = [wait.remote(sys.argv[1]).future() for _ in range(4)]
            for it in futures:
                it.add_done_callback(save)
            os.mkdir(sys.argv[1])
            concurrent.futures.wait(futures)

        {start}
    """
    assert run(script, tmp_path / "gate").stdout == "saved " * 4


@pytest.mark.parametrize(
    "start", ["main()", "main(), hopstep.shutdown()", "hopstep.get(hopstep.remote(main).remote())"]
)
def test_the_callbacks_of_finished_refs_run_before_the_exit(write_script, tmp_path, start):
    script = f"""
        import hopstep, os, sys, time
        gate, saved = sys.argv[1:]

        def wait():
            while not os.path.exists(gate):
                time.sleep(0.01)

        def save(future):
            with open(saved, "a") as file:
                file.write(future.result())

        def main():
            first, task = hopstep.remote(wait).remote(), hopstep.remote(lambda _: "1")
            refs = [task.remote(first) for _ in range(300)]
            for it in refs:
                it.future().add_done_callback(save)
            os.mkdir(gate)
            hopstep.get(refs)

        hopstep.init(num_cpus=2)
        {start}
    """
    run_script(write_script(script), tmp_path / "gate", tmp_path / "saved")
    assert (tmp_path / "saved").read_text() == "1" * 300


def test_a_script_ends_and_says_so_though_a_callback_waits(run, tmp_path):
    script = """
        import concurrent.futures, os, queue, sys, time, hopstep

        @hopstep.remote
        def wait(gate):
            while not os.path.exists(gate):
                time.sleep(0.01)

        futures, done = [wait.remote(sys.argv[1]).future() for _ in range(3)], queue.Queue(1)
        for it in futures:
            it.add_done_callback(done.put)
        os.mkdir(sys.argv[1])
        concurrent.futures.wait(futures)
    """
    assert "before all done-callbacks have returned" in run(script, tmp_path / "gate").stderr


@pytest.mark.parametrize("raw", ["buffer", "detach()"])
def test_printing_through_a_wrapper_comes_before_the_result(run, raw):
    script = f"""
        import io, sys, hopstep

        @hopstep.remote
        def work():
            sys.stdout = io.TextIOWrapper(sys.stdout.{raw}, encoding="utf-8")
            print("paid")

        hopstep.get(work.remote())
        print("done")
    """
    assert run(script).stdout == "paid\ndone\n"


def test_a_worker_finishes_what_writers_have_open(run, write_script, tmp_path):
    write_script(
        """
        import os, zipfile, pyarrow, pyarrow.parquet

        OPEN = {}

        class Journal:
            def __del__(self):
                OPEN["log"].write("closed " + os.sep)

        def save(folder):
            table = pyarrow.table({"order": [1, 2, 3]})
            OPEN["log"], OPEN["journal"] = open(f"{folder}/log", "w"), Journal()
            OPEN["zip"] = zipfile.ZipFile(f"{folder}/out.zip", "w")
            OPEN["member"] = OPEN["zip"].open("paid", "w")
            OPEN["member"].write(b"17")
            OPEN["parquet"] = pyarrow.parquet.ParquetWriter(f"{folder}/out.parquet", table.schema)
            OPEN["parquet"].write_table(table)
            global NATIVE
            NATIVE = pyarrow.output_stream(f"{folder}/native", buffer_size=1000)
            NATIVE.write(b"kept")
            return os.getpid()
        """,
        "sink.py",
    )
    script = """
        import sys, hopstep, sink
        print(hopstep.get(hopstep.remote(sink.save).remote(sys.argv[1])))
    """
    pid = int(run(script, tmp_path).stdout)
    eventually(lambda: not is_running(pid))
    assert zipfile.ZipFile(tmp_path / "out.zip").read("paid") == b"17"
    assert len(pyarrow.parquet.read_table(tmp_path / "out.parquet")) == 3
    assert [(tmp_path / it).read_text() for it in ("log", "native")] == ["closed /", "kept"]


def test_each_yielded_value_is_as_it_was_at_its_yield(cluster):
    @hopstep.remote(num_returns=3)
    def batches():
        batch = []
        for start in 0, 2, 4:
            batch[:] = start, start + 1
            yield batch

    assert hopstep.get(batches.remote()) == [[0, 1], [2, 3], [4, 5]]


def test_a_future_raises_an_error_that_is_false(cluster):
    class Rejected(Exception):
        def __len__(self):
            return 0

    def check():
        raise Rejected

    future = hopstep.remote(check).remote().future()
    with pytest.raises(Rejected):
        future.result()
    assert isinstance(future.exception(), Rejected)


@pytest.mark.skipif(sys.version_info < (3, 12), reason="the type statement is new in 3.12")
def test_a_scripts_type_statements_travel(run):
    run("""
        import pydantic, hopstep

        type Km = int
        type Tree = Km | list[Tree]
        type Pair[T] = tuple[T, T]
        type Unknown = Missing

        def parse(km: Km, other: Unknown = None):
            adapter = pydantic.TypeAdapter(Pair[Tree])
            return adapter.validate_python(("1", [["2"]])), Km.__value__

        assert hopstep.get(hopstep.remote(parse).remote(1)) == ((1, [[2]]), int)
    """)


@pytest.mark.skipif(sys.version_info < (3, 14), reason="annotations are lazy from 3.14")
def test_lazy_annotations_travel(run):
    run("""
        import annotationlib, dataclasses, threading, typing, pydantic, hopstep

        LOCK = threading.Lock()

        class Row(typing.TypedDict):
            km: int

        class Leg(typing.NamedTuple):
            km: int

        @dataclasses.dataclass
        class Quote:
            km: int
            price: list[Decimal] = None

        def price(km: Decimal, *, toll: int = 1):
            return km + toll

        def look():
            parsed = pydantic.TypeAdapter(Row).validate_python({"km": "12"})
            hints = annotationlib.get_annotations(Quote, format=annotationlib.Format.FORWARDREF)
            return parsed, typing.get_type_hints(Leg), hints["km"], Quote(price(2))

        assert hopstep.get(hopstep.remote(look).remote()) == look()
        assert hopstep.get(hopstep.remote(price).remote(2)) == 3
    """)
