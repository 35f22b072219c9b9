"""What a task makes of a script's annotations, and remote functions that have no name."""

import pytest

from support import run_script

RATES = """
    import functools, hopstep
    def price(rate, km):
        return rate * km
    class Tariff:
        def price(self, km):
            return 2 * km
        @classmethod
        def usual(cls, km):
            return 2 * km
    leg = hopstep.remote({})
    @hopstep.remote
    def route():
        return hopstep.get(leg.remote(10))
"""


@pytest.mark.parametrize("leg", ["functools.partial(price, 2)", "Tariff().price", "Tariff.usual"])
def test_a_task_launches_a_modules_remote_partial_or_method(shared_cluster, write_script, leg):
    write_script(RATES.format(leg), "rates.py")
    script = write_script("import hopstep, rates\nprint(hopstep.get(rates.route.remote()))")
    assert run_script(script, cluster=shared_cluster).stdout == "20\n"


def test_what_a_task_derives_or_wraps_keeps_the_scripts_annotations(shared_cluster, write_script):
    script = write_script("""
        import functools, typing, hopstep
        class Order(typing.TypedDict):
            km: int
        def price(km: int) -> int: ...
        @hopstep.remote
        def look():
            class Priced(Order):
                total: int
            logged = functools.wraps(price)(lambda *args: price(*args))
            return [*typing.get_type_hints(Priced), *typing.get_type_hints(logged)]
        print(*hopstep.get(look.remote()))
    """)
    assert run_script(script, cluster=shared_cluster).stdout == "km total km return\n"


def test_a_task_never_prices_one_runs_object_by_anothers_globals(shared_cluster, write_script):
    daily = """
        import sys, hopstep
        RATE = int(sys.argv[1])
        class Quote:
            def price(self):
                return 10 * RATE
        print(hopstep.submit(lambda: Quote()).id)
    """
    daily = write_script(daily, "daily.py")
    ids = [run_script(daily, it, cluster=shared_cluster).stdout.strip() for it in "232"]
    script = write_script("""
        import sys, hopstep
        @hopstep.remote
        def compare(ids):
            quotes = [hopstep.job(it).result() for it in ids]
            try:
                return *(it.price() for it in quotes), type(quotes[0]) is type(quotes[1])
            except hopstep.exceptions.StateError as error:
                return ["two runs" in str(error), len(quotes)]
        for ids in sys.argv[1::2], sys.argv[1:], sys.argv[2:3] * 2:
            print(*hopstep.get(compare.remote(ids)))
    """)
    right = "20 20 True\nTrue 3\n30 30 True\n"
    assert run_script(script, *ids, cluster=shared_cluster).stdout == right
