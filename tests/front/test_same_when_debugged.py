"""A script does under a debugger what it does alone."""

import contextlib
import signal

import pytest
from front_support import Editor, debug

from support import eventually, run_hopstep, run_script


def both_ways(script, cluster=None, cwd=None):
    """The lines that begin with `=`, which must be the same with and without the debugger."""
    cwd = cwd or script.parent
    outputs = (
        run_script(script, cluster=cluster, cwd=cwd).stdout,
        debug(cluster, "c\n", script, cwd=cwd),
    )
    alone, debugged = ([it[2:] for it in out.splitlines() if it[:2] == "= "] for out in outputs)
    assert debugged == alone
    return debugged


def test_each_embedded_cluster_has_the_scripts_folder_variables_and_size(write_script, tmp_path):
    write_script("2", "rate.txt")
    write_script("3", "winter/rate.txt")
    script = write_script("""
        import os, time, hopstep
        @hopstep.remote
        def look():
            return open("rate.txt").read(), time.tzname[0], hopstep.nodes()
        for slots, zone in (1, "AAA1"), (2, "BBB2"):
            os.environ["TZ"] = zone
            with hopstep.init(num_cpus=slots):
                print("=", *hopstep.get(look.remote()), hopstep.cluster_resources()["CPU"])
            os.chdir(os.path.join(os.path.dirname(__file__), "winter"))
        print("=", os.environ.get("HOPSTEP_CLUSTER"))
    """)
    assert both_ways(script) == ["2 AAA ['n0'] 1.0", "3 BBB ['n0'] 2.0", "None"]


def test_a_launchs_folder_and_variables_reach_its_tasks(write_script):
    script = write_script(
        """
        import os, hopstep
        @hopstep.remote
        def book():
            return os.environ.get("BOOKING_DB"), os.path.exists("book.py")
        print(hopstep.get(book.remote()))
        """,
        "project/book.py",
    )
    with contextlib.closing(Editor()) as editor:
        editor.launch(script, cwd=str(script.parent), env={"BOOKING_DB": "staging"})
        editor.ends_with("('staging', True)")


def test_shutdown_ends_work_refs_and_settings(shared_cluster, write_script):
    script = write_script("""
        import os, pathlib, time, psutil, hopstep
        @hopstep.remote
        def surcharge():
            return os.environ.get("SURCHARGE")
        @hopstep.remote
        def book(file):
            file.write_text(str(os.getpid()))
            try:
                time.sleep(600)
            finally:
                file.unlink()
        def until(check):
            deadline = time.monotonic() + 15
            while not check() and time.monotonic() < deadline:
                time.sleep(0.01)
            return check()
        file = pathlib.Path("booking").absolute()
        with hopstep.init(runtime_env={"env_vars": {"SURCHARGE": "1.5"}}):
            print("=", hopstep.get(peak := surcharge.remote()))
            booking = book.remote(file)
            until(lambda: file.exists() and file.read_text())
            pid = int(file.read_text())
        has_ended = until(lambda: not (file.exists() and psutil.pid_exists(pid)))
        print("=", hopstep.is_initialized(), has_ended)
        file.unlink(missing_ok=True)
        with hopstep.init():
            print("=", hopstep.get(surcharge.remote()))
            try:
                hopstep.get(peak)
            except Exception:
                print("= the old ref has ended")
        hopstep.nodes()
        print("=", hopstep.is_initialized())
    """)
    expected = ["1.5", "False True", "None", "the old ref has ended", "True"]
    assert both_ways(script, shared_cluster) == expected


def test_shutdown_ends_the_scripts_workers(shared_cluster, write_script):
    source = """
        import hopstep
        BOOKED = []
        @hopstep.remote(node="n0")
        def book(path):
            BOOKED.append(open(path, "a"))
            BOOKED[-1].write("booked")
            return len(BOOKED)
    """
    write_script(source, "ledger.py")
    script = write_script("""
        import os, pathlib, time, hopstep, ledger
        for number in range(2):
            path = pathlib.Path(f"{os.getpid()}-{number}").absolute()
            with hopstep.init():
                count = hopstep.get(ledger.book.remote(path))
            deadline = time.monotonic() + 15
            while not path.read_text() and time.monotonic() < deadline:
                time.sleep(0.01)
            print("=", count, path.read_text())
    """)
    assert both_ways(script, shared_cluster) == ["1 booked"] * 2


def test_shutdown_reports_an_error_that_nobody_has_read(shared_cluster, write_script):
    script = write_script("""
        import contextlib, io, hopstep
        with contextlib.redirect_stderr(io.StringIO()) as said, hopstep.init():
            ref = hopstep.remote(lambda: int("no such lane")).remote()
            hopstep.wait([ref])
        print("=", "no such lane" in said.getvalue())
    """)
    assert both_ways(script, shared_cluster) == ["True"]


def test_a_wait_ends_when_the_scripts_embedded_node_is_killed(write_script):
    script = write_script("""
        import time, hopstep, psutil
        ref = hopstep.remote(lambda: time.sleep(600)).remote()
        next(it for it in psutil.Process().children() if "--embedded" in it.cmdline()).kill()
        try:
            hopstep.get(ref, timeout=20)
        except ConnectionError as error:
            print(error)
    """)
    assert "the embedded cluster's node has ended" in debug(None, "c\n", script, cwd=script.parent)


def test_a_script_can_lead_its_process_group(shared_cluster, write_script):
    script = write_script("import os; os.setpgrp(); print('=', os.getpgrp() == os.getpid())")
    assert both_ways(script, shared_cluster) == ["True"]


def test_steps_and_breakpoints_go_on_through_init_and_shutdown(write_script):
    script = write_script("""
        import hopstep
        @hopstep.remote
        def double(x):
            return x * 2
        for x in 1, 2:
            hopstep.init(num_cpus=1)
            print("got", hopstep.submit(double, x).result())
            hopstep.shutdown()
        print("done")
    """)
    transcript = debug(None, "b double\nb script.py:8\nc\np x\nc\nn\nn\nn\nc\np x\nc\nc\n", script)
    assert transcript.count("Breakpoint 1 in double") == 2, transcript
    assert "got 2" in transcript and "got 4" in transcript and "done" in transcript
    assert "lost" not in transcript


def test_a_script_that_insists_on_an_embedded_cluster_never_gets_the_shared_one(
    shared_cluster, write_script
):
    script = write_script("import hopstep\nhopstep.init('local')\nprint('connected')\n")
    done = run_hopstep("debug", script, cluster=shared_cluster, input="c\nc\n", check=False)
    assert done.returncode == 1
    assert "asks for an embedded cluster" in done.stderr


def test_a_scripts_subprocess_can_be_interrupted(shared_cluster, write_script):
    script = write_script("""
        import signal, subprocess
        helper = subprocess.Popen(["sleep", "10"])
        helper.send_signal(signal.SIGINT)
        print("=", helper.wait())
    """)
    assert f"= {-signal.SIGINT}" in debug(shared_cluster, "c\n", script)


@pytest.mark.parametrize("safe_path", ["", "1"])
def test_the_search_path_is_pythons(shared_cluster, write_script, monkeypatch, safe_path):
    monkeypatch.setenv("PYTHONSAFEPATH", safe_path)
    shadow = write_script("raise ImportError('a namesake')", "elsewhere/functools.py")
    script = write_script("import sys\nprint('=', sys.path)\n")
    (path,) = both_ways(script, shared_cluster, cwd=shadow.parent)
    assert "elsewhere" not in path


def test_a_script_gets_its_own_module_of_a_standard_name(shared_cluster, write_script):
    # Python has the last two before it looks in any folder.
    names = "queue, json.decoder, time, os"
    for path in "queue.py", "json/__init__.py", "json/decoder.py", "time.py", "os.py":
        write_script("OURS = True\n", path)
    script = write_script(f"import {names}\nprint('=', *[hasattr(it, 'OURS') for it in ({names})])")
    assert both_ways(script, shared_cluster) == ["True True False False"]


def test_a_script_that_is_edited_during_a_pause_is_shown_as_it_runs(shared_cluster, write_script):
    script = write_script("""
        import hopstep
        @hopstep.remote
        def price(km):
            toll = 5
            return km + toll
        text = open(__file__).read()
        open(__file__, "w").write("# a fix\\n" + text.replace("= " + "5", "= 7" + "00"))
        print("total", hopstep.get(price.remote(10)))
    """)
    transcript = debug(shared_cluster, "b price\nc\nlist\nc\n", script)
    assert "toll = 5" in transcript and "total 15" in transcript
    assert "toll = 700" not in transcript


@pytest.mark.parametrize("is_embedded", [False, True])
def test_a_script_that_is_kept_outlasts_the_end_of_its_editor(
    shared_cluster, write_script, tmp_path, is_embedded
):
    script = write_script("""
        import os, time, hopstep
        @hopstep.remote
        def price():
            return 7  # @price
        price = hopstep.get(price.remote())
        while not os.path.exists("open"):
            time.sleep(0.01)
        print(price)
        open("done", "w").close()
    """)
    with contextlib.closing(Editor(None if is_embedded else shared_cluster)) as editor:
        editor.launch(script, (script, "price"), cwd=str(tmp_path))
        editor.stopped("breakpoint", script, "price")
        editor.ask("disconnect", terminateDebuggee=False)
        editor.process.terminate()
        (tmp_path / "open").touch()
        eventually((tmp_path / "done").exists)


def test_a_key_ends_with_its_embedded_cluster(write_script):
    script = write_script("""
        import hopstep
        def price(km):
            return hopstep.submit(abs, km, key="today").result()
        for km in 1, 2, 3:
            with hopstep.init(num_cpus=1):
                print("=", price(km), hopstep.get(hopstep.remote(price).remote(9)))
    """)
    assert both_ways(script) == ["1 1", "2 2", "3 3"]
