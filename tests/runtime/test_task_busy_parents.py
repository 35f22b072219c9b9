"""A node that is busy with short tasks wakes parents less often, and they see no difference."""

import os

import pytest

import hopstep
from support import PATIENCE, eventually

task = hopstep.remote(scheduling_strategy="SPREAD", max_retries=10)


@task
def boxed(number, fails=False):
    if fails:
        raise ValueError(number)
    return [number]


@task
def total(*boxes):
    return [sum(number for (number,) in boxes)]


@hopstep.remote(num_cpus=0, max_retries=10)
def after(path, number):
    eventually(lambda: os.path.exists(path), PATIENCE)
    return [number]


@task
def parent(number, folder):
    """Most calls read three children in turn. A few do something else between two reads."""
    sign = f"{folder}/{number}"
    first, second = boxed.remote(number), boxed.remote(-number, number % 23 == 0)
    if number % 199 == 0:
        last = after.remote(sign, number + 1)
    else:
        last = total.remote(boxed.remote(number), boxed.remote(1))
    seen = hopstep.get(first)
    if number % 199 == 0:
        open(sign, "w").close()
    try:
        hopstep.get(second).append("each read is a copy")
        seen += hopstep.get(second) if number % 7 == 0 else [-number]
    except ValueError:
        seen.append("raised")
    seen += hopstep.get(last)
    if number % 11 == 0:
        assert hopstep.get(total.remote(last, first)) == [2 * number + 1]
    return seen


@pytest.mark.parametrize("is_killed", [False, True], ids=["whole", "a node is killed"])
def test_parents_read_their_own_values_and_errors(make_cluster, tmp_path, is_killed):
    cluster = make_cluster(3, 1, node="n0")
    refs = [parent.remote(number, str(tmp_path)) for number in range(2000)]
    if is_killed:
        hopstep.wait(refs, num_returns=1000, timeout=4 * PATIENCE)
        cluster.kill("n2")
    right = [[it, -it if it % 23 else "raised", it + 1] for it in range(2000)]
    assert hopstep.get(refs, timeout=4 * PATIENCE) == right
