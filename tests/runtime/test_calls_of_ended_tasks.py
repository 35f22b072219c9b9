"""A call outlives the node of a task that has made it and ended."""

import pytest
from actor_classes import Ledger, await_file

import hopstep
from hopstep import get
from support import PATIENCE, eventually


def test_its_calls_run_and_those_that_it_returned_give_their_values(make_cluster, tmp_path):
    @hopstep.remote(node="n2")
    def order(ledger):
        get(ledger.read.remote())
        ledger.stall.remote(tmp_path)
        booked = ledger.add.remote("booked")
        for number in range(300):
            ledger.add.remote(number)
        return booked, hopstep.remote(repr).remote(ledger.add.remote("last"))

    cluster = make_cluster(node="n0")
    ledger, other = Ledger.options(node="n1").remote(), Ledger.options(node="n1").remote()
    get(ledger.read.remote())
    keeper = Ledger.options(node="n2").remote()
    refs = get(order.remote(ledger))
    # This takes the same channel, behind all that was said of the calls.
    get(keeper.apply.remote(lambda: get(other.read.remote())))
    cluster.kill("n2")
    eventually(lambda: "n2" not in hopstep.nodes(), PATIENCE)
    (tmp_path / "go").touch()
    assert get(list(refs), timeout=PATIENCE) == [1, "302"]
    assert get(ledger.read.remote()) == ["booked", *range(300), "last"]


def test_a_task_that_feeds_a_slow_actor_is_held_back(make_cluster, tmp_path):
    @hopstep.remote(max_retries=0)
    def feed(sink):
        sink.stall.remote(tmp_path)
        for number in range(45):
            sink.apply.remote(len, bytes(16 << 20))
            (tmp_path / f"sent{number}").touch()

    make_cluster(1, 1)
    feeder = feed.remote(Ledger.remote())
    eventually((tmp_path / "sent31").exists, PATIENCE)
    # The only slot is free once the feeder blocks, or has ended.
    get(hopstep.remote(await_file).remote(tmp_path))
    assert not (tmp_path / "sent44").exists()
    (tmp_path / "go").touch()
    get(feeder, timeout=PATIENCE)


def test_a_ref_may_be_returned_twice_and_before_its_actor_has_started(make_cluster, tmp_path):
    cluster = make_cluster(4, node="n0")
    ledger = Ledger.options(node="n1").remote(hopstep.remote(await_file).remote(tmp_path / "start"))
    other, keeper = Ledger.options(node="n1").remote(), Ledger.options(node="n2").remote()
    order = hopstep.remote(node="n2")(lambda: ledger.stall.remote(tmp_path))
    refs = get([order.remote(), hopstep.remote(node="n3")(lambda: get(order.remote())).remote()])
    (tmp_path / "start").touch()
    eventually((tmp_path / "began").exists, PATIENCE)
    # This takes the same channels, behind all that was said of the calls.
    get(keeper.apply.remote(lambda: get(other.read.remote())))
    cluster.kill("n2")
    eventually(lambda: "n2" not in hopstep.nodes(), PATIENCE)
    (tmp_path / "go").touch()
    assert get(refs, timeout=PATIENCE) == [None, None]


@pytest.mark.parametrize("by_a_child", [False, True], ids=["a ring", "through a get"])
def test_calls_are_not_held_back_for_an_actor_that_waits_for_their_caller(make_cluster, by_a_child):
    def flood(method, *args):
        for _ in range(45):
            method.remote(*args, bytes(16 << 20))

    @hopstep.remote
    class Desk:
        filed = 0

        def hand_out(self, me, other):
            if by_a_child:
                get(hopstep.remote(lambda: flood(me.file)).remote())
            else:
                flood(other.send_back, me)

        def send_back(self, to, chunk):
            to.file.remote(chunk)

        def file(self, chunk):
            self.filed += 1

        def count(self):
            return self.filed

    make_cluster(1, 1)
    boss = Desk.remote()
    get(boss.hand_out.remote(boss, Desk.remote()), timeout=2 * PATIENCE)
    eventually(lambda: get(boss.count.remote()) == 45, PATIENCE)
