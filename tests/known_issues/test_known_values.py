"""Open bugs in what a script's classes, functions and generators are in a task."""

import pytest
from open_bugs import expect, known

from support import run_script


@pytest.fixture
def run(shared_cluster, write_script):
    return lambda script: run_script(write_script(script), cluster=shared_cluster)


@known("nothing shows whether a task has kept it")
def test_a_ref_that_a_native_object_hides_is_freed(make_cluster, write_script):
    script = write_script("""
        import datetime, gc, glob, os, sys, time, hopstep

        class Zone(datetime.tzinfo):
            pass

        def size():
            when = datetime.time(tzinfo=Zone())
            when.tzinfo.ref = hopstep.put(bytes(300_000))
            return hopstep.get(hopstep.remote(lambda: len(hopstep.get(when.tzinfo.ref))).remote())

        def is_held():
            links = glob.glob(f"/proc/{sys.argv[1]}/fd/*")
            return any("hopstep-value" in os.path.realpath(it) for it in links)

        size(), gc.collect(), time.sleep(3)
        print(is_held())
    """)
    cluster = make_cluster(1, 1, connect=False)
    expect(run_script(script, str(cluster.pid("n0")), cluster=cluster).stdout, "False\n")


@known("the watch holds it until the next launch")
def test_an_object_that_a_launch_could_reach_ends_when_it_is_dropped(run, write_script):
    write_script("class Lease: pass\nONE = Lease()", "leases.py")
    done = run("""
        import weakref, hopstep, leases

        hopstep.get(hopstep.remote(lambda: leases.ONE is None).remote())
        one, leases.ONE = weakref.ref(leases.ONE), None
        print(one() is None)
    """)
    expect(done.stdout, "True\n")


@known("only the program's own functions are known to change their arguments")
def test_equal_closures_share_nothing_that_a_library_writes(make_cluster, write_script):
    script = write_script("""
        import heapq, hopstep

        def make():
            table = [0.0] * 200_000

            def add():
                heapq.heappush(table, 1.0)
                return len(table) - 200_000
            return add

        print([hopstep.get(hopstep.remote(make()).remote()) for _ in range(4)])
    """)
    expect(run_script(script, cluster=make_cluster(1, 1, connect=False)).stdout, "[1, 1, 1, 1]\n")
