"""Stepping through tasks that have ended: `open`, `into`, `back`, `up`, and kept files."""

import contextlib
import importlib
import logging
import os
import pickle
import socket
import sqlite3
import sys
import time

import pytest
import recorded
from debugging import result
from recorded import EFFECTS, WRITES, affect, call, forgiving, rate, route, wander
from test_records import ended, listed

import hopstep
from hopstep.debug import AmbiguousTarget, Session, TaskFinished
from hopstep.kestrel.freight.answers import answer
from hopstep.kestrel.freight.orders import OrderBook, docket
from hopstep.kestrel.freight.pricing import price_route
from support import PATIENCE, eventually, line_of, run_script


def line(marker):
    return line_of(recorded.__file__, marker)


def place(stop):
    return stop.function, stop.node, stop.line, stop.reason


def run_out(s, stop):
    before = sum(it.kind == "run_ended" for it in s.events())
    stop.resume()
    eventually(lambda: sum(it.kind == "run_ended" for it in s.events()) > before)


def test_back_leads_from_a_wrong_price_to_its_line_over_three_machines(s):
    job = ended(route, 700, node="n0")
    rows = s.tasks(job, all=True)
    top = s.open(job)
    assert place(top) == ("route", "n0", line("launch_rate"), "entry")
    assert (top.task_id, top.job_id, top.locals()) == (job, job, {"km": "700"})
    last = top.until(line("route_return"), PATIENCE)

    total = last.back("total", PATIENCE)
    assert place(total) == ("add", "n1", line("add_return"), "back")
    assert (total.retval, total.task_id, total.parent_id) == ("700040", rows[4].task_id, job)
    base = total.back("base", PATIENCE)
    assert (*place(base), base.retval) == ("rate", "n1", line("rate_wrong"), "back", "700000")
    assert base.eval("[cents for _ in range(1)], sorted([km])") == "([7000], [700])"
    assert [(it.function, it.node) for it in base.backtrace()] == [("rate", "n1"), ("route", "n0")]
    for name, row in ("tolls[1]", rows[3]), ("tolls[-2]", rows[2]), ("fee", rows[2]):
        toll = total.back(name, PATIENCE)
        assert (toll.task_id, toll.node, toll.retval) == (row.task_id, "n2", row.result)
    launch = base.up(PATIENCE)
    assert place(launch) == ("route", "n0", line("launch_rate"), "up")
    assert launch.next(PATIENCE).line == line("launch_tolls")

    assert [it.differs for it in (last, total, base)] == [None] * 3
    with pytest.raises(ValueError, match="km is not a ref"):
        last.back("km", PATIENCE)
    with pytest.raises(ValueError, match="no task"):
        last.up(PATIENCE)
    with pytest.raises(TaskFinished, match="`up`"):
        base.next(PATIENCE)
    assert [it.task_id for it in s.tasks(job, all=True)] == [it.task_id for it in rows]
    assert s.jobs(finished=True)[0].job_id == job


def test_into_lands_in_the_recorded_child(s):
    job = ended(route, 7, node="n0")
    rows = s.tasks(job, all=True)
    child = s.open(job).into(timeout=PATIENCE)
    assert place(child) == ("rate", "n1", line("rate_first"), "into")
    assert (child.task_id, child.backtrace()[1].line) == (rows[1].task_id, line("launch_rate"))

    stop = s.open(job).next(PATIENCE)
    with pytest.raises(AmbiguousTarget) as raised:
        stop.into(timeout=PATIENCE)
    assert [it.task_id for it in raised.value.candidates] == [it.task_id for it in rows[2:4]]
    assert stop.into(1, PATIENCE).eval("km") == "2"
    assert s.open(job).next(PATIENCE).into("base", PATIENCE).task_id == rows[1].task_id
    assert s.open(rows[4].task_id).eval("base, tolls, fee") == "(70, (10, 20), 10)"


def test_breakpoints_stop_the_run_that_is_shown_and_no_other(s):
    job = ended(route, 7)
    s.break_at(f"recorded.py:{line('route_return')}")
    s.break_at("add")
    s.open(job).resume()
    stop = s.wait(PATIENCE)
    assert (stop.task_id, stop.reason, stop.differs) == (job, "breakpoint", None)
    assert stop.back("total", PATIENCE).reason == "back"
    assert len(s.stops()) == 2


def test_back_from_a_live_stop_leaves_it_usable(s):
    s.break_at("add")
    with s.marking():
        ref = route.remote(7)
    live = s.wait(PATIENCE)
    assert (live.back("base", PATIENCE).retval, live.differs) == ("70", None)
    reader = live.follow(timeout=PATIENCE)
    with pytest.raises(TaskFinished, match="`back`"):
        reader.into("base", PATIENCE)
    assert reader.back("tolls[1]", PATIENCE).retval == "20"
    reader.resume()
    assert result(ref) == 110


def test_back_to_an_error_lands_where_it_was_raised_and_is_no_new_failure(s, cluster):
    job = ended(forgiving)
    stop = s.open(job).next(PATIENCE).back("ref", PATIENCE)
    assert (stop.line, stop.reason, stop.differs) == (line("divide"), "exception", None)
    assert listed(cluster, "failures")[0]["job_id"] == job


@pytest.mark.parametrize(
    ("function", "value"), [(recorded.countdown, 6), (recorded.later, 4), (recorded.shifted, 1003)]
)
def test_back_lands_on_the_return_of_the_tasks_own_call(s, function, value):
    job = ended(rate, function.options(record=True).remote(3))
    stop = s.open(job).back("km", PATIENCE)
    assert (stop.function, stop.retval) == (function.__name__, str(value))


def test_back_does_not_guess_past_a_decorator_that_changes_the_arguments(s):
    stop = s.open(ended(recorded.shifted, rate.options(record=True).remote(3)))
    with pytest.raises(ValueError, match="not a ref"):
        stop.back("extra", PATIENCE)


@pytest.mark.parametrize(
    "name", ["readings", "numpy_readings", "in_threads", "in_a_loop", "submits"]
)
def test_what_a_task_learnt_is_as_it_was(s, name):
    # The second has a process that has drawn numbers and made its imports.
    for _ in range(2):
        ref = call.options(record=True, node="n1").remote(getattr(recorded, name))
        stop = s.open(ended(rate, ref)).back("km", PATIENCE)
        assert stop.differs is None
        assert stop.value("__return__") == result(ref)


def test_a_run_does_not_sleep_again(s, tmp_path):
    (length := tmp_path / "length").write_text("0")
    job = ended(call, lambda: time.sleep(int(length.read_text())))
    length.write_text("3600")
    assert s.open(job).differs is None


def test_large_values_are_replayed(s):
    def parent(table):
        return table[:9] + hopstep.get(call.remote(os.urandom, 1 << 20))

    ref = call.options(record=True).remote(parent, hopstep.put(os.urandom(1 << 20)))
    stop = s.open(ended(call, len, ref)).back("args[0]", PATIENCE)
    assert (stop.differs, stop.value("__return__")) == (None, result(ref))


@pytest.mark.parametrize(
    ("work", "words"),
    [
        (
            lambda n: {"fee": 1, "cents": n},
            "'cents': 2} where the task returned {'fee': 1, 'cents': 1}",
        ),
        (lambda n: hopstep.get(rate.remote(n)), "call rate(2) where the record has rate(1)"),
        (lambda n: [rate.remote(0) for _ in range(n)], "call rate(0), which the task did not"),
        (lambda n: len([rate.remote(0) for _ in range(2 - n)]), "never makes the call rate(0)"),
        (lambda n: hopstep.get([hopstep.put(0)] * n), "which the task did not"),
        (lambda n: 1 // (2 - n), "it raised ZeroDivisionError"),
    ],
)
def test_a_run_that_differs_says_how(s, tmp_path, work, words):
    (number := tmp_path / "number").write_text("1")
    job = ended(call, lambda: work(int(number.read_text())))
    number.write_text("2")
    assert words in s.open(job).differs
    assert [words in it.detail for it in s.events() if it.kind == "differs"] == [True]


def undo(what, path, server):
    """Takes away what the original has done."""
    server.accept()[0].close() if "127" in what else path.rename(path.with_name("first"))


def assert_nothing_happened(path, server):
    server.setblocking(False)
    with pytest.raises(BlockingIOError):
        server.accept()
    assert not path.exists()


@pytest.mark.parametrize("what", EFFECTS)
def test_a_write_stays_private_and_any_other_effect_stops_the_run(s, tmp_path, what):
    path = tmp_path / "effect"
    with socket.create_server(("127.0.0.1", 0)) as server:
        job = ended(affect, what, path, server.getsockname()[1])
        undo(what, path, server)
        stop = s.open(job)
        if what in WRITES:
            assert stop.differs is None
            stop = stop.next(PATIENCE).next(PATIENCE)
            assert stop.eval("path.exists()") == "True"
        else:
            assert f"it would {what}" in stop.differs
            stop.resume()
            stop = s.wait(PATIENCE)
            assert (stop.reason, stop.file) == ("effect", recorded.__file__) and what in stop.detail
            with pytest.raises(ValueError, match="a record never sends"):
                stop.allow(PATIENCE)
        run_out(s, stop)
        assert_nothing_happened(path, server)


def test_native_code_cannot_write_either(s, tmp_path):
    job = ended(call, recorded.write_natively, tmp_path / "effect")
    (tmp_path / "effect").unlink()
    assert s.open(job).differs is None
    assert not (tmp_path / "effect").exists()


@pytest.mark.parametrize("what", EFFECTS)
@pytest.mark.parametrize("way", ["argument", "ref", "closure"])
def test_nor_can_unpickling_the_call(s, tmp_path, way, what):
    path, effect = tmp_path / "effect", EFFECTS[what]
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]

        class Affects:
            def __reduce__(self):
                return lambda: bool(effect(path, port)), ()

        value = Affects()
        if way == "closure":
            job = ended(hopstep.remote(lambda: str(value)))
        else:
            job = ended(call, str, hopstep.put(value) if way == "ref" else value)
        undo(what, path, server)
        stop = s.open(job)
        if what in WRITES:
            assert (stop.reason, stop.differs) == ("entry", None)
        else:
            assert what in stop.detail and f"it would {what}" in stop.differs
            with pytest.raises(TaskFinished):
                stop.next(PATIENCE)
        assert_nothing_happened(path, server)


def test_an_argument_that_opens_its_file_again_does_not_empty_it(s, log):
    class Writer:
        def __getstate__(self):
            return log

        def __setstate__(self, path):
            self.file = path.open("wb", buffering=0)

    job = ended(call, lambda it: it.file.write(b"rows"), Writer())
    log.write_bytes(b"later rows")
    assert s.open(job).differs is None
    assert log.read_bytes() == b"later rows"


def test_a_task_that_logs_to_a_file_and_reads_a_database_runs_to_its_end(s, log, tmp_path):
    def work():
        logger = logging.Logger("billing")
        logger.addHandler(logging.FileHandler(log))
        logger.warning("pricing")
        with contextlib.closing(sqlite3.connect(tmp_path / "rates")) as rates:
            return rates.execute("select 15").fetchone()

    stop = s.open(ended(call, len, call.options(record=True).remote(work))).back(
        "args[0]", PATIENCE
    )
    assert (stop.retval, stop.differs, log.read_text()) == ("(15,)", None, "pricing\n")


@pytest.mark.parametrize("rows", [3, 100_000])
def test_arrays_and_frames_open_as_arguments(s, rows):
    numpy, pandas = map(pytest.importorskip, ["numpy", "pandas"])
    array = numpy.arange(rows)
    frame = pandas.DataFrame({"km": array, "name": "x", "day": pandas.Timestamp(0, tz="UTC")})
    for values in (array, frame), (hopstep.put(array), hopstep.put(frame)):
        stop = s.open(ended(call, lambda a, f: int(a.sum() + f.km.sum()), *values))
        assert (stop.differs, stop.eval("args[1].shape")) == (None, f"({rows}, 3)")
        run_out(s, stop)


@pytest.fixture
def import_opened(write_script, monkeypatch):
    def load(text):
        monkeypatch.syspath_prepend(write_script(text, "opened.py").parent)
        return importlib.import_module("opened")

    yield load
    sys.modules.pop("opened", None)


@pytest.mark.parametrize("way", ["argument", "ref", "closure"])
def test_what_an_import_has_opened_cannot_be_written(s, log, tmp_path, import_opened, way):
    (mapped := tmp_path / "mapped").write_bytes(b"a")
    with socket.create_server(("127.0.0.1", 0)) as server:
        use = import_opened(f"""
            import mmap, os, socket, sys
            import hopstep

            hopstep.per_worker(__name__)  # The fence would refuse the mapping.

            if os.getpid() != {os.getpid()}:
                sys.opened = [
                    open({str(log)!r}, "ab", buffering=0),
                    mmap.mmap(os.open({str(mapped)!r}, os.O_RDWR), 0),
                    socket.socket(),
                ]
                sys.opened[2].connect_ex({server.getsockname()})

            def use():
                file, pages, connection = sys.opened
                pages[0] += 1
                for write in file.write, connection.send:
                    try:
                        write(b"x")
                    except OSError as error:
                        print(error, file=sys.stderr)
        """).use
        if way == "closure":
            job = ended(hopstep.remote(lambda: use()))
        elif way == "ref":
            after_a_buffer = hopstep.put([pickle.PickleBuffer(bytes(1 << 20)), use])
            job = ended(call, lambda it: it[1](), after_a_buffer)
        else:
            job = ended(call, use)
        importing = s.open(job)
        assert (importing.reason, importing.function) == ("effect", "<module>")
        assert importing.differs == f"it would {importing.detail}"
        stop = importing.next(PATIENCE)
        assert stop.reason == "entry"
        run_out(s, stop)
        with server.accept()[0] as connection:
            assert connection.recv(9) == b"x"
        assert_nothing_happened(tmp_path / "nothing", server)
    assert (log.read_bytes(), mapped.read_bytes()) == (b"x", b"b")
    assert sum("Broken pipe" in it.detail for it in s.events() if it.kind == "log") == 1


def assert_all_replay_alike(s, job):
    rows = s.tasks(job, all=True)
    for row in rows:
        stop = s.open(row.task_id)
        assert (stop.differs, stop.node, stop.parent_id) == (None, row.node, row.parent_id)
        stop.resume()
    return len(rows)


@pytest.mark.parametrize("seed", range(6))
def test_random_jobs_replay_alike(s, seed):
    refs = [wander.options(record=True).remote(f"{seed} {each}", 2) for each in range(2)]
    result(refs)
    assert sum(assert_all_replay_alike(s, hopstep.job(ref).id) for ref in refs) > 2


def test_jobs_that_lose_a_node_under_load_have_true_records(make_cluster):
    cluster, book = make_cluster(3, 2, node="n0"), OrderBook("load", median_steps=100)
    orders, refs = [book.order(legs=1, quotes=2) for _ in range(200)], []
    for number, order in enumerate(orders):
        refs.append(price_route.options(record=True).remote(order, docket(number)))
        if number == 150:
            hopstep.wait(refs, num_returns=20, timeout=PATIENCE)
            cluster.kill("n2")
    prices = result(refs)
    assert [it["cents"] for it in prices] == [answer(it).cents for it in orders]
    answers = {hopstep.job(ref).id: price for ref, price in zip(refs, prices, strict=True)}
    cluster.wait_for_state("n2", "lost")
    with Session() as s:
        jobs = s.jobs(finished=True)
        assert {it.job_id for it in jobs} >= set(list(answers)[151:])
        for job in sorted(jobs, key=lambda it: -answers[it.job_id]["retries"])[:3]:
            assert_all_replay_alike(s, job.job_id)
            reader = ended(call, len, refs[list(answers).index(job.job_id)])
            assert (
                s.open(reader).back("args[0]", PATIENCE).value("__return__") == answers[job.job_id]
            )


def test_a_kestrel_job_replays_alike(s):
    order = OrderBook("past", median_steps=100).order(legs=2, quotes=2)
    assert assert_all_replay_alike(s, ended(price_route, order, docket(1))) == 11


def test_a_kept_job_opens_with_no_cluster_and_none_of_its_code(cluster, tmp_path, write_script):
    job, path = ended(route, 700, node="n0"), tmp_path / "wrong.job"
    hopstep.job(job).keep(path)
    assert path.stat().st_mode & 0o077 == 0
    assert [it["result"] for it in listed(None, "tasks", path)][:2] == ["700040", "700000"]
    script = f"""
        from hopstep.debug import Session
        with Session() as s:
            top = s.open({str(path)!r}).until({line("route_return")}, 60)
            stop = top.back("total", 60).back("base", 60)
            print(stop.job_id, stop.node, stop.retval, stop.differs, stop.up(60).node)
    """
    assert run_script(write_script(script)).stdout == f"{job} n1 700000 None n0\n"

    whole = path.read_bytes()
    with Session() as s:
        for damaged in b"", whole[:-1], whole[:99] + bytes([whole[99] ^ 1]) + whole[100:]:
            path.write_bytes(damaged)
            with pytest.raises(ValueError, match="damaged"):
                s.open(path)
        with pytest.raises(ValueError, match="no such file"):
            s.open(tmp_path / "other")
    with pytest.raises(TaskFinished, match="not recorded"):
        hopstep.job(ended(rate, 1, record=False)).keep(path)


def test_runs_end_with_their_session(cluster):
    job = ended(rate, 1)
    with Session() as s:
        pid = s.open(job).eval("__import__('os').getpid()")
    eventually(lambda: not os.path.exists(f"/proc/{pid}"))
