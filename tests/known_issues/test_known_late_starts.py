"""An open bug: a task starts after its deadline."""

import pytest
from open_bugs import expect, known, result

import hopstep
from hopstep.exceptions import DeadlineExceededError
from traces import lines, note


@hopstep.remote(node="n1")
def ship(path):
    note(path)


@known("a node that wakes reads the task before the news that it is late", always=False)
def test_a_late_task_does_not_start_after_its_nodes_stall(make_cluster, tmp_path):
    cluster = make_cluster(workers=1, node="n1")
    result(ship.remote(tmp_path / "others"))
    cluster.freeze("n1")
    # The client has left its silent gateway by then.
    late = ship.options(deadline=1).remote(tmp_path / "shipped")
    with pytest.raises(DeadlineExceededError):
        result(late)
    cluster.thaw("n1")
    for _ in range(2):
        result(ship.remote(tmp_path / "others"))
    expect(lines(tmp_path / "shipped"), [])
