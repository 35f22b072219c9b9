"""`Queue` loses no item and changes none, and a pool's map gives only its own results."""

import asyncio
import copy
import threading

import numpy
import pytest
from actor_classes import Ledger

import hopstep
from hopstep import get
from hopstep.exceptions import TaskCancelledError
from hopstep.util import ActorPool
from hopstep.util.queue import Empty, Full, Queue
from support import PATIENCE, eventually, run_script


def count_waiters(queue):
    return get(queue.actor.__ray_call__.remote(lambda it: len(it._getters._waiters)))


def test_a_get_that_is_given_up_takes_no_item(cluster):
    async def story():
        for _ in range(3):
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(queue.get_async(), 0.05)
        queue.put_nowait_batch(range(4))
        # This one's call has been sent, and finds an item.
        taking = asyncio.create_task(queue.get_async())
        await asyncio.sleep(0)
        taking.cancel()
        await asyncio.wait([taking])
        return [await queue.get_async(timeout=5) for _ in range(4)]

    queue = Queue()
    assert asyncio.run(story()) == [0, 1, 2, 3]


@pytest.mark.parametrize("force", [False, True])
def test_a_cancelled_consumer_takes_no_item_and_holds_up_no_other(cluster, force):
    queue, take = Queue(), hopstep.remote(lambda it: it.get())
    first = take.remote(queue)
    eventually(lambda: count_waiters(queue) == 1)
    second = take.remote(queue)
    eventually(lambda: count_waiters(queue) == 2)
    hopstep.cancel(first, force=force)
    with pytest.raises(TaskCancelledError):
        get(first)
    queue.put("parcel")
    assert get(second, timeout=PATIENCE) == "parcel"


def test_a_put_that_is_given_up_puts_nothing(cluster):
    queue = Queue(1)
    queue.put("first")
    with pytest.raises(TimeoutError):
        asyncio.run(asyncio.wait_for(queue.put_async("given up"), 0.05))
    with pytest.raises(Full):
        queue.put("late", timeout=0.01)
    assert queue.get() == "first"
    with pytest.raises(Empty):
        queue.get(timeout=0.05)


def test_waiters_do_not_keep_out_the_calls_that_they_wait_for(cluster):
    async def story():
        puts = asyncio.gather(*map(queue.put_async, range(1100)))
        await asyncio.sleep(0)
        got = [await queue.get_async(timeout=PATIENCE) for _ in range(1100)]
        await puts
        return got

    queue = Queue(10)
    assert sorted(asyncio.run(asyncio.wait_for(story(), 60))) == list(range(1100))


def test_items_keep_their_refs_handles_and_arrays(cluster):
    queue = Queue()
    queue.put([hopstep.put(7), Ledger.remote("entry"), numpy.arange(100_000)])
    queue.put(hopstep.remote(abs).remote(-3))
    ref, ledger, numbers = queue.get()
    numbers[0] = 1
    assert (get(ref), get(ledger.read.remote()), numbers.sum()) == (7, ["entry"], 4_999_950_001)
    assert queue.get() == 3


class Spoilt:
    def __reduce__(self):
        return int, ("not a number",)


def test_an_item_that_cannot_be_loaded_costs_no_other(cluster):
    queue = Queue()
    queue.put_nowait_batch([1, Spoilt(), 2])
    with pytest.raises(ValueError, match="not a number"):
        queue.get_nowait_batch(3)
    assert queue.get_nowait_batch(2) == [1, 2]


def test_an_item_is_not_loaded_by_the_queues_own_code(cluster, write_script):
    hopstep.shutdown()
    hopstep.init(cluster.file, namespace="items")
    queue = Queue(actor_options={"name": "orders"})
    write_script("class Order:\n    total = 70", "later_model.py")
    script = write_script("""
        import hopstep, later_model
        from hopstep.util.queue import Queue
        hopstep.init(namespace="items")
        orders = Queue(actor_options={"name": "orders", "get_if_exists": True})
        orders.put(later_model.Order())
        print(orders.get().total)
    """)
    assert run_script(script, cluster=cluster).stdout == "70\n"
    assert queue.empty()


def times(factor):
    return lambda ledger, number: ledger.apply.remote(lambda: number * factor)


def test_a_map_never_gives_a_later_ones_results(cluster):
    pool = ActorPool([Ledger.remote(), Ledger.remote()])
    prices, taxes = pool.map(times(100), range(4)), pool.map(times(7), range(4))
    with pytest.raises(RuntimeError, match="a later map"):
        next(prices)
    assert [next(taxes) for _ in range(4)] == [0, 7, 14, 21]
    chained = pool.map(times(2), pool.map(times(3), range(4)))
    assert (list(taxes), list(chained)) == ([], [0, 6, 12, 18])


def test_a_value_whose_call_raises_costs_no_other_result(cluster):
    pool = ActorPool([Ledger.remote()])
    for number in 1, 0, 2:
        pool.submit(lambda ledger, it: ledger.apply.remote(abs, 4 // it), number)
    with pytest.raises(ZeroDivisionError):
        pool.get_next()
    assert [pool.get_next(), pool.get_next(), pool.has_next()] == [4, 2, False]


def test_shutdown_waits_for_a_consumer_whose_item_has_come(cluster):
    async def story():
        taking = asyncio.create_task(queue.get_async())
        while not await asyncio.to_thread(count_waiters, queue):
            pass
        queue.put("last")
        closing = threading.Thread(target=copy.copy(queue).shutdown, args=(False, PATIENCE))
        closing.start()
        # This loop is busy, so the item stays where it is.
        closing.join(0.5)
        item = await taking
        closing.join()
        return item

    queue = Queue()
    assert asyncio.run(story()) == "last"


async def cancel_once_sent(call):
    task = asyncio.create_task(call)
    await asyncio.sleep(0)
    task.cancel()
    await asyncio.wait([task])
    return task


def test_a_cancelled_get_ends_only_once_its_item_is_back(cluster):
    """Its client may exit next, and that ends any call which it has not waited for."""

    def slow_down(items):
        async def put_back(parcels, plain=items.put_back):
            await asyncio.sleep(0.2)
            plain(parcels)

        items.put_back = put_back

    queue = Queue()
    queue.put("parcel")
    get(queue.actor.__ray_call__.remote(slow_down))
    assert asyncio.run(cancel_once_sent(queue.get_async())).cancelled()
    assert queue.qsize() == 1


def test_a_put_that_a_cancel_is_too_late_for_says_that_it_is_done(cluster):
    async def produce():
        await queue.put_async("second")
        done.append("second")
        await asyncio.Event().wait()

    async def story():
        async with asyncio.timeout(0):
            await queue.put_async("first")
        await asyncio.sleep(0.01)
        return (await cancel_once_sent(produce())).cancelled()

    queue, done = Queue(), []
    assert asyncio.run(story())
    assert (queue.get_nowait_batch(queue.qsize()), done) == (["first", "second"], ["second"])
