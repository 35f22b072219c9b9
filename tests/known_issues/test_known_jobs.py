"""Open bugs of cancels and limits."""

import time

from open_bugs import expect, first_line, known, result

import hopstep
from support import PATIENCE, run_hopstep
from traces import lines, note, until


@known("the trail to a task whose parent has ended goes with the node that kept it")
def test_a_cancel_reaches_below_a_node_that_has_left(make_cluster, tmp_path):
    @hopstep.remote(node="n0")
    def book():
        try:
            note(tmp_path / "began")
            time.sleep(PATIENCE)
        finally:
            note(tmp_path / "ended")

    @hopstep.remote
    def pass_on(child):
        child.remote()

    @hopstep.remote(node="n0")
    def order():
        plan = hopstep.remote(node="n1")(lambda: book.remote() and None)
        hopstep.get(pass_on.options(node="n3").remote(plan))
        time.sleep(PATIENCE)

    cluster = make_cluster(4, 3, node="n0")
    ref = order.remote()
    first_line(tmp_path / "began")
    run_hopstep("drain", "n3", cluster=cluster)
    hopstep.cancel(ref)
    expect(until((tmp_path / "ended").exists, 3), True)


@known("a task that holds an unfinished future counts as waiting")
def test_tasks_that_work_beside_a_future_keep_to_the_slots(make_cluster, tmp_path):
    @hopstep.remote
    def search(box):
        stop = box[0].future()
        note(tmp_path / "began")
        while not stop.done():
            time.sleep(0.01)

    make_cluster(1, 1)
    stop = hopstep.remote(num_cpus=0)(lambda: until((tmp_path / "stop").exists)).remote()
    refs = [search.remote([stop]) for _ in range(6)]
    first_line(tmp_path / "began")
    is_over_limit = until(lambda: len(lines(tmp_path / "began")) > 4, 10)
    note(tmp_path / "stop")
    result(refs)
    expect(is_over_limit, False)
