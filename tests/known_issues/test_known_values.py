"""Open bugs in what a script's classes, functions and generators are in a task."""

import pytest

from support import run_script


@pytest.fixture
def run(shared_cluster, write_script):
    return lambda script: run_script(write_script(script), cluster=shared_cluster)


@pytest.mark.xfail(
    strict=True, reason="only constants are renewed, but for a top-level class in a put"
)
@pytest.mark.parametrize("store", ["hopstep.put", "hopstep.remote(lambda it: it).remote"])
def test_an_older_ref_has_its_class_as_at_the_launch(run, store):
    run(f"""
        import hopstep

        def main():
            {"global Order" * ("remote" in store)}
            class Order:
                rates = [1]

            ref = {store}(Order())
            Order.rates[0] = 2
            assert hopstep.get(hopstep.remote(lambda order: order.rates).remote(ref)) == [2]

        main()
    """)


@pytest.mark.xfail(strict=True, reason="the task that made it may have set them on purpose")
def test_a_task_and_the_method_of_anothers_result_share_the_scripts_globals(run):
    run("""
        import hopstep

        BOOKED = 0

        class Order:
            def book(self):
                global BOOKED
                BOOKED += 1

        @hopstep.remote
        def book(order):
            order.book()
            return BOOKED

        assert hopstep.get(book.remote(hopstep.remote(lambda: Order()).remote())) == 1
    """)


@pytest.mark.xfail(strict=True, reason="a random hash secret has no seed that a worker could take")
def test_a_task_agrees_with_its_client_on_a_strings_hash(shared_cluster, write_script):
    script = write_script("""
        import hopstep
        assert hopstep.get(hopstep.remote(hash).remote("north")) == hash("north")
    """)
    run_script(script, cluster=shared_cluster, env={"PYTHONHASHSEED": "random"})


@pytest.mark.xfail(strict=True, reason="a method's globals travel with it, and are the task's")
def test_a_result_leaves_out_a_model_that_its_task_has_loaded(run):
    run("""
        import hopstep

        MODEL = None

        class Model:
            copies = 0

            def __reduce__(self):
                Model.copies += 1
                return int, ()

        class Order:
            def price(self):
                return MODEL

        @hopstep.remote
        def price(order):
            global MODEL
            MODEL = Model()
            hopstep.put(order)
            return Model.copies

        assert hopstep.get(price.remote(Order())) == 0
    """)


@pytest.mark.xfail(strict=True, reason="a finaliser cannot be run for the task's changes alone")
def test_a_copy_that_a_task_has_changed_leaves_the_clients_lease(run):
    run("""
        import pathlib, hopstep

        class Lease:
            path = pathlib.Path(__file__).with_name("lease")

            def __del__(self):
                self.path.write_text("free")

        @hopstep.remote
        def count(refs):
            hopstep.get(refs[0]).rows = 1

        lease = Lease()
        lease.path.write_text("held")
        hopstep.get(count.remote([hopstep.put(lease)]))
        assert lease.path.read_text() == "held"
    """)


@pytest.mark.xfail(strict=True, reason="to number it would upload the table for each launch")
@pytest.mark.parametrize(
    ("size", "call"), [(200_000, "count()"), (1, "hopstep.get(hopstep.remote(count).remote())")]
)
def test_two_large_equal_closures_share_nothing(make_cluster, write_script, size, call):
    """So it is with small ones that a task makes."""
    script = write_script(f"""
        import hopstep

        def make():
            table = [0.0] * {size}

            def add():
                table[0] += 1
                return table[0]
            return add

        def count():
            return [hopstep.get(hopstep.remote(make()).remote()) for _ in range(4)]

        assert {call} == [1] * 4
    """)
    run_script(script, cluster=make_cluster(1, 1, connect=False))


@pytest.mark.xfail(strict=True, reason="a value is a copy, and a seed promises its numbers")
@pytest.mark.parametrize("given", ["random.Random(1)", "hopstep.put(random.Random())"])
def test_tasks_draw_different_numbers_from_a_seeded_or_stored_generator(run, given):
    run(f"""
        import random, hopstep

        rng, draw = {given}, hopstep.remote(lambda rng: rng.random())
        assert hopstep.get(draw.remote(rng)) != hopstep.get(draw.remote(rng))
    """)


@pytest.mark.xfail(strict=True, reason="nothing shows whether a task has kept it")
def test_a_ref_that_a_native_object_hides_is_freed(make_cluster, write_script):
    script = write_script("""
        import datetime, gc, glob, os, sys, time, hopstep

        class Zone(datetime.tzinfo):
            pass

        def size():
            when = datetime.time(tzinfo=Zone())
            when.tzinfo.ref = hopstep.put(bytes(300_000))
            return hopstep.get(hopstep.remote(lambda: len(hopstep.get(when.tzinfo.ref))).remote())

        def is_held():
            links = glob.glob(f"/proc/{sys.argv[1]}/fd/*")
            return any("hopstep-value" in os.path.realpath(it) for it in links)

        size(), gc.collect(), time.sleep(3)
        assert not is_held()
    """)
    cluster = make_cluster(1, 1, connect=False)
    run_script(script, str(cluster.pid("n0")), cluster=cluster)


@pytest.mark.xfail(strict=True, reason="only a function with no parameters takes its value along")
def test_a_change_to_an_entry_of_a_scripts_cache_reaches_a_task(run):
    run("""
        import functools, hopstep

        @functools.cache
        def rates(city):
            return {"km": 1}

        rates("oslo")["km"] = 2
        assert hopstep.get(hopstep.remote(lambda: rates("oslo")).remote()) == {"km": 2}
    """)


@pytest.mark.xfail(strict=True, reason="the constant is renewed, and the container is not")
def test_an_older_result_has_a_constant_and_a_table_of_one_moment(run):
    run("""
        import hopstep

        LANE, TABLE = 0, [1]

        class Order:
            def price(self):
                return TABLE[LANE]

        ref = hopstep.remote(lambda: Order()).remote()
        LANE, TABLE = 1, [1, 2]
        assert hopstep.get(hopstep.remote(lambda order: order.price()).remote(ref)) == 2
    """)


@pytest.mark.xfail(strict=True, reason="only Python's own calls are seen")
def test_an_imports_subprocess_leaves_the_clients_rows(run, write_script):
    write_script("import os\nPATH = __file__ + '.csv'\nos.system(f'> {PATH}')", "report.py")
    run("""
        import pathlib, hopstep, report

        pathlib.Path(report.PATH).write_text("row")
        hopstep.wait([hopstep.remote(lambda: report.PATH).remote()])
        assert pathlib.Path(report.PATH).read_text() == "row"
    """)
