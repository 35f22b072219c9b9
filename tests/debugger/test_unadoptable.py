"""A retry adopts a paused task only where nobody could tell."""

import os
import signal

import pytest
from debugging import event, kinds, result

import hopstep
from hopstep.debug import TaskFinished
from hopstep.util.queue import Queue
from support import PATIENCE, eventually
from support.sessions import launch


@hopstep.remote
class Till:
    def __init__(self):
        self.total = 0

    def add(self, amount):
        self.total += amount
        return self.total


def add(folder, slate, amount):
    if slate == "actor":
        return hopstep.get(hopstep.get_actor(folder.name).add.remote(amount))
    with (folder / "rows").open("a") as file:
        print(amount, file=file)
    return sum(map(int, (folder / "rows").read_text().split()))


@hopstep.remote
def add_elsewhere(*args):
    return add(*args)


def midway():
    pass


@hopstep.remote(node="n2")
def book(folder, slate, is_delegated, *_):
    with (folder / "runs").open("a") as file:
        print("run", file=file)
    first = (folder, slate, 100)
    hopstep.get(add_elsewhere.remote(*first)) if is_delegated else add(*first)
    midway()
    add(folder, slate, 10)


@hopstep.remote(node="n1")
def order(folder, slate, is_delegated=False, is_dated=False):
    (folder / "pid").write_text(str(os.getpid()))
    if slate == "actor":
        till = Till.options(name=folder.name, get_if_exists=True).remote()
        hopstep.get(till.add.remote(0))
    elif slate == "emptied":
        (folder / "rows").write_text("")
    elif slate == "removed":
        (folder / "rows").unlink(missing_ok=True)
    date = hopstep.current().attempt * is_dated
    hopstep.get(book.remote(folder, slate, is_delegated, date))
    return add(folder, slate, 1)


def crash_parent(folder):
    os.kill(int((folder / "pid").read_text()), signal.SIGKILL)


def runs(folder):
    return len((folder / "runs").read_text().split())


@pytest.mark.parametrize("is_delegated", [False, True])
@pytest.mark.parametrize("slate", ["actor", "emptied", "removed"])
def test_work_that_the_retry_has_wiped_out_is_done_again(s, tmp_path, slate, is_delegated):
    s.break_at("midway", temporary=True)
    ref = launch(s, order, tmp_path, slate, is_delegated)
    stop = s.wait(PATIENCE)
    crash_parent(tmp_path)
    event(s, "relaunched")
    with pytest.raises(TaskFinished, match="cannot move"):
        stop.finish()
    assert (runs(tmp_path), stop.function) == (1, "midway")
    stop.resume()
    assert (result(ref), "adopted" in kinds(s)) == (111, False)


@pytest.mark.parametrize("is_delegated", [False, True])
@pytest.mark.parametrize("slate", ["actor", "emptied"])
def test_so_is_that_of_a_task_which_was_caught_afterwards(s, tmp_path, slate, is_delegated):
    s.catch("book", returns=True)
    ref = order.remote(tmp_path, slate, is_delegated)
    stop = s.wait(PATIENCE)
    crash_parent(tmp_path)
    event(s, "relaunched")
    s.detach()
    assert (result(ref), stop.function) == (111, "book")


@pytest.mark.parametrize("slate", ["actor", "emptied"])
def test_a_twins_original_writes_nothing_into_the_retrys_state(s, tmp_path, slate):
    s.break_at("book", temporary=True)
    ref = launch(s, order, tmp_path, slate, is_dated=True)
    stop = s.wait(PATIENCE)
    crash_parent(tmp_path)
    event(s, "cancel_waits")
    stop.resume()
    assert (result(ref), runs(tmp_path)) == (111, 1)


@pytest.mark.parametrize(
    ("place", "slate"), [("book", "actor"), ("book", "emptied"), ("midway", "appended")]
)
def test_work_that_still_counts_is_adopted(s, tmp_path, place, slate):
    s.break_at(place, temporary=True)
    ref = launch(s, order, tmp_path, slate)
    stop = s.wait(PATIENCE)
    crash_parent(tmp_path)
    event(s, "adopted")
    stop.resume()
    assert (result(ref), runs(tmp_path)) == (111, 1)


@hopstep.remote
def price(km):
    return km * 2


@hopstep.remote
def publish(queue, box):
    queue.put(box)


@hopstep.remote(retry_exceptions=True)
def quote(queue, gate, is_delegated):
    box = [price.remote(21)]
    hopstep.get(publish.remote(queue, box)) if is_delegated else queue.put(box)
    if hopstep.current().attempt == 1:
        eventually(gate.exists, PATIENCE)
        raise ConnectionError
    return hopstep.get(box[0])


@pytest.mark.parametrize("is_delegated", [False, True])
def test_a_ref_that_an_actor_holds_gets_its_value(s, gate, is_delegated):
    queue = Queue()
    s.catch("price")
    ref = quote.remote(queue, gate, is_delegated)
    stop = s.wait(PATIENCE)
    gate.touch()
    event(s, "relaunched")
    stop.resume()
    assert result([ref, queue.get()[0], queue.get()[0]]) == [42, 42, 42]
