"""A call brings the script's globals as they are at its launch, and wipes no state."""

import pytest

from support import run_script

RUNNER = """
    import hopstep

    @hopstep.remote
    class Runner:
        def run(self, function, *args):
            return function(*args)

    runner = Runner.remote()
    run = lambda *args: hopstep.get(runner.run.remote(*args))
"""
PROGRAMS = {
    "a global": (
        """
    for rate in 1, 2, 3:
        print(run(lambda km: km * rate, 10))
    """,
        "10 20 30",
    ),
    "a class's settings": (
        """
    class Tariff:
        RATE, EXTRAS = 1, {"toll": 0}

        def __call__(self, km):
            return km * self.RATE + self.EXTRAS["toll"] + fee

    for Tariff.RATE, Tariff.EXTRAS["toll"], fee in (1, 0, 0), (2, 0, 0), (2, 3, 0), (2, 3, 100):
        print(run(Tariff(), 10))
    """,
        "10 20 23 123",
    ),
    "state in a class": (
        """
    class Order:
        booked, count = [], 0

        def __call__(self):
            Order.booked.append(self)
            Order.count += 1
            return len(Order.booked) * Order.count

    for _ in range(2):
        print(run(Order()), hopstep.get(hopstep.remote(lambda: run(Order())).remote()))
    """,
        "1 4 9 16",
    ),
    "state in a global": (
        """
    seen = []
    for _ in range(3):
        print(run(lambda: seen.append(1) or len(seen)))
    """,
        "1 2 3",
    ),
    "an assigned global, a filled dict and a cache": (
        """
    import functools
    count, stock = 0, {"seats": 9}

    @functools.cache
    def load():
        stock["seats"] -= 1

    def book():
        global count
        load()
        count += 1
        stock["seats"] -= 1
        return f"{count}/{stock['seats']}"

    print(run(book), run(book), run(lambda: count))
    count = 10
    print(run(lambda: count))
    """,
        "1/7 2/6 2 10",
    ),
    "a kept object reads what the actor assigns": (
        """
    RATE = 1

    class Order:
        def price(self):
            return 10 * RATE

    @hopstep.remote
    class Book:
        def add(self, order):
            self.order = order

        def price(self, rate):
            global RATE
            RATE = rate
            return self.order.price()

    book = Book.remote()
    book.add.remote(Order())
    print(*hopstep.get([book.price.remote(it) for it in (2, 3)]))
    """,
        "20 30",
    ),
    "a renewed class adds to the actor's total": (
        """
    FEE, TOTAL = 1, 0

    class Order:
        def charge(self):
            global TOTAL
            TOTAL += FEE

    @hopstep.remote
    class Till:
        def sell(self, order):
            Order().charge()
            return TOTAL

    till = Till.remote()
    FEE = 5
    by_task = hopstep.remote(lambda: hopstep.get(till.sell.remote(Order())))
    print(hopstep.get(till.sell.remote(Order())), hopstep.get(by_task.remote()))
    """,
        "5 10",
    ),
    "calls that overlap": (
        """
    import asyncio

    @hopstep.remote
    class Together:
        def __init__(self):
            self.barrier = asyncio.Barrier(3)

        async def run(self, function):
            await self.barrier.wait()
            return function()

    def price():
        return 10 * rate

    together, refs = Together.remote(), []
    for rate in 1, 2, 3:
        refs.append(together.run.remote(lambda: price()))
    print(*hopstep.get(refs))
    RULES, refs = {"price": price}, []
    for rate in 4, 5, 6:
        refs.append(together.run.remote(lambda: RULES["price"]()))
    print(*hopstep.get(refs))
    """,
        "10 20 30 40 50 60",
    ),
    "an actor's own use of cloudpickle": (
        """
    import cloudpickle
    print(b"hopstep._" in run(lambda: cloudpickle.dumps(lambda: 1)))
    """,
        "False",
    ),
    "an argument that a global holds": (
        """
    class Plan:
        pass

    GOLD = Plan()
    TABLE = {GOLD: 20}
    for _ in range(2):
        print(run(lambda plan: TABLE.get(plan), GOLD), run(lambda plan: plan is GOLD, GOLD))
    """,
        "20 True 20 True",
    ),
    "data that looks alike": (
        """
    import numpy
    for table in numpy.zeros((2, 3)), numpy.zeros((3, 2)):
        print(run(lambda: len(table)))
    for rules in [lambda: "a"], [lambda: "b"]:
        print(run(lambda: rules[0]()))
    for rule in [lambda it=it: it for it in "cd"]:
        print(run(lambda: rule()))
    for rule.mark in "ef":
        print(run(lambda: rule.mark))
    """,
        "2 3 a b c d e f",
    ),
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_each_call_has_its_own_settings_and_the_actors_state(shared_cluster, write_script, name):
    program, expected = PROGRAMS[name]
    done = run_script(write_script(RUNNER + program), cluster=shared_cluster)
    assert done.stdout.split() == expected.split()


def test_a_method_never_says_that_it_saved_what_went_to_a_scratch_file(
    shared_cluster, write_script, tmp_path
):
    script = write_script(f"""
        import pathlib, hopstep

        PATH = pathlib.Path({str(tmp_path / "till")!r})

        @hopstep.remote
        class Till:
            is_saved = False

            def save(self):
                if not self.is_saved:
                    with open(PATH, "w") as file:
                        file.write("70")
                    self.is_saved = True

        PATH.write_text("0")
        try:
            hopstep.get(Till.remote().save.remote())
            print(PATH.read_text())
        except hopstep.exceptions.StateError:
            print("refused")
    """)
    assert run_script(script, cluster=shared_cluster).stdout in ("70\n", "refused\n")
