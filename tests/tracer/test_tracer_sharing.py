"""The tracer beside a task's own trace function, threads and pipes."""

import _thread
import hashlib
import multiprocessing
import os
import queue
import sys
import threading
import time

import pytest

import hopstep
from hopstep.debug import EvaluationError, Session
from hopstep.exceptions import TaskTimeoutError
from support import PATIENCE, eventually, launch, run_script, stop_in


def priced():
    pass


def await_file(path):
    while not path.exists():
        time.sleep(0.01)


@pytest.mark.parametrize("first", ["breakpoint", "settrace"])
def test_breakpoints_and_a_tasks_own_trace_function_both_work(session, tmp_path, first):
    @hopstep.remote
    def measured():
        calls = []
        sys.settrace(own := lambda frame, *_: calls.append(frame.f_code.co_name))
        (tmp_path / "began").touch()
        await_file(tmp_path / "go")
        priced()
        is_own = sys.gettrace() is own
        # The session has gone by now.
        priced()
        sys.settrace(None)
        priced()
        return calls.count("priced"), is_own

    if first == "breakpoint":
        session.break_at("priced")
    ref = launch(session, measured)
    eventually((tmp_path / "began").exists, PATIENCE)
    if first == "settrace":
        session.break_at("priced")
    (tmp_path / "go").touch()
    assert session.wait(PATIENCE).function == "priced"
    session.detach()
    assert hopstep.get(ref, timeout=PATIENCE) == (2, True)


def test_native_code_in_an_expression_cannot_take_the_tasks_data(session, tmp_path):
    data, path = b"-----BEGIN CERTIFICATE-----\n", str(tmp_path / "pipe")

    def checked(path):
        pass

    @hopstep.remote
    def load():
        import ssl  # noqa: F401

        with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as pipe:
            checked(path)
            return pipe.read(100)

    os.mkfifo(path)
    with open(os.open(path, os.O_RDWR), "wb", buffering=0) as pipe:
        pipe.write(data)
        ref, stop = stop_in(session, "checked", load)
        with pytest.raises(EvaluationError, match="PermissionError"):
            stop.exec("import ssl; ssl.create_default_context(cafile=path)")
        stop.resume()
        assert hopstep.get(ref, timeout=PATIENCE) == data


@pytest.mark.parametrize("starter", ["_thread", "polars"])
def test_a_breakpoint_stops_a_thread_that_threading_does_not_know(session, starter):
    def rate(km):
        return 2 * km, threading.get_ident()

    @hopstep.remote
    def price():
        answers = queue.SimpleQueue()
        if starter == "_thread":
            _thread.start_new_thread(lambda: answers.put(rate(21)), ())
        else:
            import polars

            each = polars.col("km").map_elements(lambda km: answers.put(rate(km)), polars.Int64)
            polars.LazyFrame({"km": [21]}).select(each).collect(background=True).fetch_blocking()
        value, thread = answers.get()
        return value, thread != threading.get_ident()

    ref, stop = stop_in(session, "rate", price)
    assert (stop.function, stop.eval("km")) == ("rate", "21")
    stop.resume()
    assert hopstep.get(ref, timeout=PATIENCE) == (42, True)


def test_a_breakpoint_that_is_never_hit_changes_no_timeout(cluster):
    def digest(record):
        return hashlib.sha256(record).digest()

    @hopstep.remote(timeout=1.5, max_retries=0)
    def audit():
        end = time.monotonic() + 5
        while time.monotonic() < end:
            for _ in range(1000):
                digest(bytes(5000))

    with Session() as session, pytest.raises(TaskTimeoutError):
        session.break_at("priced")
        hopstep.get(launch(session, audit), timeout=PATIENCE)


def test_a_modules_busy_thread_changes_no_timeout_of_a_task_that_sleeps(cluster, write_script):
    module = """
        import threading, time, hopstep

        def refresh():
            while True:
                for _ in range(20_000):
                    time.time()
                time.sleep(0.02)

        threading.Thread(target=refresh, daemon=True).start()

        @hopstep.remote(timeout=1, max_retries=0)
        def job():
            time.sleep(3)
    """
    write_script(module, "rates.py")
    script = write_script("""
        import hopstep, pytest, rates
        from hopstep.debug import Session

        with Session() as session, pytest.raises(hopstep.exceptions.TaskTimeoutError):
            session.break_at("never")
            with session.marking():
                ref = rates.job.remote()
            hopstep.get(ref)
    """)
    run_script(script, cluster=cluster)


@pytest.mark.parametrize("method", ["fork", "spawn", "os.fork"])
def test_a_subprocess_that_breakpoints_cannot_stop_is_reported_once(session, method):
    @hopstep.remote
    def price():
        if method == "os.fork":
            return os.waitpid(os.fork() or os._exit(0), 0)[1]
        with multiprocessing.get_context(method).Pool(2) as pool:
            return pool.apply(abs, [0])

    def reports():
        return [it.detail for it in session.events() if it.kind == "breakpoints_dropped"]

    assert hopstep.get(launch(session, price), timeout=PATIENCE) == 0
    session.break_at("priced")
    assert reports() == []
    assert hopstep.get(launch(session, price), timeout=PATIENCE) == 0
    (report,) = eventually(reports)
    assert "subprocess" in report
