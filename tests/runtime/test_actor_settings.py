"""An actor has its client's settings, and a saved job refuses a handle that would not work."""

import abc
import decimal

import pytest
from actor_classes import Ledger, await_file

import hopstep
from hopstep import get
from support import eventually, run_script

BILLER = """
    import abc, hopstep

    @hopstep.remote
    class Biller({}):
        DRY_RUN, CALLS = False, 0

        def charge(self):
            Biller.CALLS += 1
            return self.DRY_RUN, self.CALLS, Biller.CALLS
"""


@pytest.mark.parametrize("base", ["", "abc.ABC"])
@pytest.mark.parametrize("home", ["module", "script"])
def test_an_assignment_to_its_class_is_seen_through_self(shared_cluster, write_script, home, base):
    write_script(BILLER.format(base), "billing.py")
    head = BILLER.format(base) if home == "script" else "\n    from billing import *\n"
    script = write_script(f"""{head}
    for dry_run in False, True, False:
        Biller.DRY_RUN = dry_run
        print(*hopstep.get(Biller.remote().charge.remote()))
    """)
    lines = run_script(script, cluster=shared_cluster).stdout.splitlines()
    assert lines == ["False 1 1", "True 1 1", "False 1 1"]


class Prices(abc.ABC):  # noqa: B024
    def __init__(self, rounding=None):
        if rounding:
            decimal.getcontext().rounding = rounding

    def round(self):
        return str(decimal.Decimal("2.665").quantize(decimal.Decimal("0.01")))


class AsyncPrices(Prices):
    async def refresh(self):
        pass


@pytest.mark.parametrize("plain", [Prices, AsyncPrices], ids=["threads", "async"])
def test_its_methods_have_the_constructors_context(cluster, plain):
    prices = hopstep.remote(max_concurrency=2)(plain)
    assert get(prices.remote(decimal.ROUND_HALF_UP).round.remote()) == "2.67"
    with decimal.localcontext(rounding=decimal.ROUND_HALF_UP):
        assert get(prices.remote().round.remote()) == "2.67"


def test_fresh_module_state_keeps_the_namespace(shared_cluster):
    ask = hopstep.remote(lambda: hopstep.get_runtime_context().namespace)
    for namespace in "shop", "depot", None:
        with hopstep.init(shared_cluster.file, namespace=namespace, module_state="fresh"):
            own = hopstep.get_runtime_context().namespace
            assert get(ask.remote()) == own == (namespace or own)


def test_a_saved_job_refuses_a_handle_however_it_comes_unless_it_can_find_the_actor(cluster):
    def submits(ledger):
        yield lambda: hopstep.submit(hopstep.remote(lambda: get(ledger.read.remote())))
        read = hopstep.remote(lambda held: get(held[0].read.remote()))
        yield lambda: hopstep.submit(read, hopstep.put([ledger]))

    for submit in submits(Ledger.remote(7)):
        with pytest.raises(TypeError, match="get_actor"):
            submit()
    named = Ledger.options(name="rates").remote(7)
    assert [submit().result() for submit in submits(named)] == [[7], [7]]
    by_a_task = hopstep.remote(lambda: [submit().result() for submit in submits(named)])
    assert get(by_a_task.remote()) == [[7], [7]]


@pytest.mark.parametrize("plain", [Prices, AsyncPrices], ids=["threads", "async"])
def test_calls_that_overlap_have_decimal_contexts_of_their_own(cluster, tmp_path, plain):
    def round_up(it):
        decimal.getcontext().rounding = decimal.ROUND_HALF_UP
        (tmp_path / "set").touch()
        if plain is Prices:
            await_file(tmp_path / "go")
        return it.round()

    prices = hopstep.remote(max_concurrency=2)(plain).remote(decimal.ROUND_HALF_EVEN)
    first = prices.__ray_call__.remote(round_up)
    eventually((tmp_path / "set").exists)
    assert get(prices.round.remote()) == "2.66"
    (tmp_path / "go").touch()
    assert get(first) == "2.67"
