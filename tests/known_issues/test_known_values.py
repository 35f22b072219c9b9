"""Open bugs in what a script's classes, functions and generators are in a task."""

import pytest

from support import run_script


@pytest.fixture
def run(shared_cluster, write_script):
    return lambda script: run_script(write_script(script), cluster=shared_cluster)


@pytest.mark.xfail(strict=True, reason="nothing shows whether a task has kept it")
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
        assert not is_held()
    """)
    cluster = make_cluster(1, 1, connect=False)
    run_script(script, str(cluster.pid("n0")), cluster=cluster)


@pytest.mark.xfail(strict=True, reason="only Python's own calls are seen")
def test_an_imports_native_code_leaves_the_clients_rows(run, write_script):
    module = (
        "import ctypes\nPATH = __file__ + '.csv'\nctypes.CDLL(None).creat(PATH.encode(), 0o666)"
    )
    write_script(module, "report.py")
    run("""
        import pathlib, hopstep, report

        pathlib.Path(report.PATH).write_text("row")
        hopstep.wait([hopstep.remote(lambda: report.PATH).remote()])
        assert pathlib.Path(report.PATH).read_text() == "row"
    """)
