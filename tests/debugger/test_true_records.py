"""A record shows the attempt that answered, and says what it lacks or where its run differs."""

import concurrent.futures
import contextlib
import functools
import json
import time
import warnings
from datetime import datetime

import psutil
import pytest
from copied import Counter
from debugging import result

import hopstep
from hopstep.debug import MachineLost, Session
from support import PATIENCE, eventually, line_of, run_hopstep
from support.by_hand import NodesByHand
from traces import lines, note, until


def line(marker):
    return line_of(__file__, marker)


def recorded(function, *args, **options):
    """The id of its job, which has ended."""
    ref = function.options(record=True, **options).remote(*args)
    hopstep.wait([ref], timeout=PATIENCE)
    return hopstep.job(ref).id


@hopstep.remote
def same(value):
    if isinstance(value, Exception):
        raise value
    return value


def test_an_attempt_that_a_backup_has_beaten_is_not_shown(make_cluster, log, gate):
    @hopstep.remote(record=True, scheduling_strategy="SPREAD")
    def book():
        if hopstep.current().attempt > 1:
            raise FileExistsError("booked already")
        note(log, hopstep.current().node)
        until(gate.exists)
        note(log, "booked")

    cluster = make_cluster(3, node="n0")
    while True:
        log.write_text("")
        ref = book.remote()
        if (node := eventually(lambda: lines(log), PATIENCE)[0]) != "n0":
            break
        hopstep.cancel(ref)
    (process := psutil.Process(cluster.pid(node))).suspend()
    try:
        gate.touch()
        with pytest.raises(FileExistsError):
            result(ref)
        eventually(lambda: "booked" in lines(log), PATIENCE)
    finally:
        process.resume()
    result(same.options(node=node).remote(0))
    with Session() as s, warnings.catch_warnings(action="ignore"):
        [task] = s.tasks(hopstep.job(ref).id, all=True)
    assert task.error == "FileExistsError: booked already"


def test_a_failed_attempt_does_not_stand_for_a_retry_that_is_lost(make_cluster):
    @hopstep.remote(retry_exceptions=True, scheduling_strategy="SPREAD", record=True)
    def leg():
        if hopstep.current().attempt == 1:
            raise ConnectionError
        return hopstep.current().node

    def node_of_failure(job):
        listed = run_hopstep("failures", job, "--retried", "--json", cluster=cluster).stdout
        return json.loads(listed)["failures"][0]["node"]

    cluster = make_cluster(4, node="n0")
    while True:
        node, job = result(ref := leg.remote()), hopstep.job(ref).id
        if node not in ("n0", node_of_failure(job)):
            break
    cluster.kill(node)
    with Session(node="n0") as s:
        with pytest.raises(MachineLost):
            s.open(job)
        with pytest.warns(RuntimeWarning, match=f"machine {node}"):
            assert job not in [it.job_id for it in s.jobs(finished=True)]


def test_a_key_that_comes_again_has_the_new_jobs_record(tmp_path):
    def submit(value):
        job = hopstep.submit(same.options(record=True), value, key="nightly")
        with contextlib.suppress(ValueError):
            job.result(PATIENCE)
        return job

    def has_expired():
        return "nightly" not in run_hopstep("jobs", "--saved", cluster=nodes.file).stdout

    with NodesByHand(tmp_path, "n0") as nodes:
        nodes.start("n0", "--retention", "2s", "--workers", 2)
        hopstep.init(nodes.file)
        try:
            submit("Monday").keep(tmp_path / "kept")
            eventually(has_expired, PATIENCE)
            job = submit(ValueError("Tuesday"))
            with Session() as s:
                kept = s.open(tmp_path / "kept")
                assert (kept.eval("value"), s.tasks(job.id, all=True)[0].result) == (
                    "'Monday'",
                ) * 2
                kept.resume()
                assert s.tasks(job.id, all=True)[0].error == "ValueError: Tuesday"
                assert "Tuesday" in s.open(job.id).eval("value")
        finally:
            hopstep.shutdown()


def test_a_run_that_comes_to_differ_says_so_at_its_next_stop(s, log):
    @hopstep.remote
    def quote():
        price = hopstep.get(same.remote(log.read_text()))
        return price  # @differs

    log.write_text("2")
    stop = s.open(recorded(quote))
    assert stop.differs is None
    log.write_text("9")
    assert "same('9') where the record has same('2')" in stop.until(line("differs")).differs


def test_a_pause_does_not_use_up_a_timeout_in_a_record(s):
    def look_up():
        return 70  # @helper

    @hopstep.remote
    def quote():
        began = time.time()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            try:
                price = pool.submit(look_up).result(timeout=1)
            except TimeoutError:
                price = 999
        return price, time.time() - began  # @waited

    look_up(), result(quote.remote())
    job = recorded(quote)
    for marker in "helper", "waited":
        s.break_at(f"{__file__}:{line(marker)}")
    s.open(job).resume()
    helper = s.wait(PATIENCE)
    time.sleep(1.5)
    helper.resume()
    stop = s.wait(PATIENCE)
    assert stop.eval("price") == "70"
    stop.resume()
    eventually(lambda: "run_ended" in {it.kind for it in s.events()}, PATIENCE)
    assert "differs" not in {it.kind for it in s.events()}


def test_back_follows_a_parameters_new_value(s):
    @hopstep.remote
    def total(price):
        price = hopstep.get(same.remote([price, "net"]))
        return price  # @total

    s.break_at(f"{__file__}:{line('total')}")
    with s.marking():
        _ref = total.remote(same.remote(750.0))
    assert s.wait(PATIENCE).back("price", PATIENCE).retval == "[750.0, 'net']"


@pytest.mark.parametrize(("factor", "function"), [(1, "offer"), (100, "wrapper")])
def test_back_lands_where_a_decorated_tasks_result_is_returned(s, factor, function):
    def first_offer(function):
        @functools.wraps(function)
        def wrapper():
            return factor * (function(0) or function(7))

        return wrapper

    @hopstep.remote(record=True)
    @first_offer
    def offer(rate=None):
        return rate * 10

    made = s.open(recorded(same, offer.remote())).back("value", PATIENCE)
    assert (made.retval, made.function) == (str(70 * factor), function)


def test_a_record_finds_the_actor_that_its_task_found(s, tmp_path):
    @hopstep.remote
    def quote(name):
        counter = hopstep.get_actor(name)
        count = hopstep.get(counter.add.remote()), hopstep.get(same.remote([counter]))
        return count[0]  # @counted

    _counter = Counter.options(name=tmp_path.name).remote()
    job = recorded(quote, tmp_path.name)
    stop = s.open(job).until(line("counted"))
    assert (stop.eval("count[0]"), stop.differs) == ("1", None)
    with warnings.catch_warnings(action="error"):
        assert len(s.tasks(job, all=True)) == 2


def test_a_listing_of_anothers_records_is_audited(cluster, tmp_path):
    job = recorded(same, "card 4111")
    run_hopstep("credentials", "issue", "olga", "--role", "oncall", cluster=cluster, cwd=tmp_path)
    run_hopstep("tasks", job, "--all", cluster=tmp_path / "olga/cluster.json")
    logs = list(cluster.dir.rglob("audit.log"))
    eventually(lambda: any('"olga" lists' in it.read_text() for it in logs), PATIENCE)


def test_the_prompt_takes_a_quoted_label(cluster):
    job = recorded(same, 1, labels={"customer": "Acme Ltd"})
    commands = 'jobs --finished --label customer="Acme Ltd"\n'
    assert job in run_hopstep("debug", cluster=cluster, input=commands).stdout


def test_a_launched_closure_with_other_values_is_a_difference(s, tmp_path):
    @hopstep.remote
    def quote(path):
        rate = int(path.read_text())
        return hopstep.get(hopstep.remote(lambda: rate).remote())

    (tmp_path / "rate").write_text("2")
    job = recorded(quote, tmp_path / "rate")
    assert s.open(job, PATIENCE).differs is None
    (tmp_path / "rate").write_text("9")
    assert "holds rate=9 where the record's held rate=2" in s.open(job, PATIENCE).differs


def test_an_earlier_childs_backtrace_has_no_other_launch(s):
    @hopstep.remote
    def quote():
        first = same.remote(7)  # @first launch
        return hopstep.get([first, same.remote(9)])

    def lines_of_parent(stop):
        return [it.line for it in stop.backtrace() if it.function == "quote"]

    job = recorded(quote)
    assert lines_of_parent(s.open(job, PATIENCE).into(None, PATIENCE)) == [line("first launch")]
    assert lines_of_parent(s.open(job, PATIENCE).next().into("first", PATIENCE)) == [0]


def test_an_expression_reads_the_records_clock(s):
    @hopstep.remote
    def quote():
        now = time.time()
        return now, datetime

    job = recorded(quote)
    stop = s.open(job, PATIENCE).next()
    now = stop.value("now")
    eventually(lambda: time.time() > now + 6)
    assert stop.eval("datetime.now()") == repr(datetime.fromtimestamp(now))
    # This one needs a sandbox, whose clock runs on from there.
    assert stop.value("[time.time() for _ in 'a'][0]") - now < 5


def test_a_function_from_the_prompt_sees_a_name_that_is_assigned_again(s):
    stop = s.open(recorded(same, 1), PATIENCE)
    for text in "rate = 5", "def price(km): return km * rate", "rate = 7":
        stop.exec(text)
    assert stop.eval("price(10)") == "70"
