"""A library's thread works for each of its process's tasks in turn."""

import sys

import pytest

import hopstep
from support import run_script

MODULE = """
import anyio, hopstep, multiprocessing.pool
POOL, SERVED = multiprocessing.pool.ThreadPool(1), []
def launch(): return hopstep.current().task_id, hopstep.get(hopstep.remote(abs).remote(-1))
def check(found):
    SERVED.append(found == (hopstep.current().task_id, 1))
    return SERVED
def pooled(): return check(POOL.apply(launch))
async def by_anyio(): return check(await anyio.to_thread.run_sync(launch))
"""


@pytest.mark.parametrize("name", ["pooled", "by_anyio"])
def test_it_launches_for_a_later_task(shared_cluster, write_script, name):
    write_script(MODULE, "m.py")
    script = f"""
        import hopstep, m
        task = hopstep.remote(m.{name}).options(node="n0")
        while len(served := hopstep.get(task.remote())) < 2: pass
        print(served)
    """
    assert run_script(write_script(script), cluster=shared_cluster).stdout == "[True, True]\n"


@pytest.mark.skipif(sys.version_info < (3, 14), reason="it came with Python 3.14")
def test_a_task_can_use_a_pool_of_interpreters(cluster):
    @hopstep.remote
    def sizes():
        from concurrent.futures import InterpreterPoolExecutor

        with InterpreterPoolExecutor(1) as pool:
            return [*pool.map(abs, [-1, -2])]

    assert hopstep.get(sizes.remote()) == [1, 2]
