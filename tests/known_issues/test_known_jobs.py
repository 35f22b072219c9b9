"""An open bug in the limit on running tasks."""

import time

from open_bugs import expect, first_line, known, result

import hopstep
from traces import lines, note, until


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
