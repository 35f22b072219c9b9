"""The job that a retry submits in place of a paused one waits, whoever debugs the submitter."""

import functools
import math
import os
import signal
import time
import uuid

import pytest
from debuggees import await_file, note, notes
from debugging import assert_no_stop, at, event, result

import hopstep
from hopstep.exceptions import GetTimeoutError
from support import PATIENCE, eventually, launch

CITIES = ["oslo", "rome", "bern"]
NOISE = {"none": lambda: 0, "time": time.time, "attempt": lambda: hopstep.current().attempt}


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=4, node="n0")


@pytest.fixture
def fails(tmp_path):
    """The first attempt of a submitter raises once this file appears."""
    return tmp_path / "fails"


def is_retry():
    return hopstep.current().attempt > 1


def raise_once(fails):
    if not is_retry():
        await_file(fails)
        raise OSError("the database hiccuped")


@hopstep.remote(node="n2", num_cpus=0.25)
def ship(log, city, noise=0):
    note(log, city)
    return city


@hopstep.remote(node="n1", retry_exceptions=True)
def ships_all(log, fails, noise="none", key=lambda city: None):
    cities = CITIES[::-1] if is_retry() else CITIES
    jobs = {it: hopstep.submit(ship, log, it, NOISE[noise](), key=key(it)) for it in cities}
    raise_once(fails)
    return [jobs[city].result(timeout=2) for city in CITIES]


def catch_oslo(s, function, *args, **kwargs):
    s.catch("ship", "city == 'oslo'")
    ref = function.remote(*args, **kwargs)
    return ref, s.wait(PATIENCE)


@pytest.mark.parametrize("noise", NOISE)
@pytest.mark.parametrize("failure", ["raise", "machine"])
def test_a_caught_jobs_twin_waits_and_its_siblings_run(s, cluster, log, fails, noise, failure):
    ref, stop = catch_oslo(s, ships_all, log, fails, noise)
    eventually(lambda: len(notes(log)) == 2)
    if failure == "raise":
        fails.touch()
    else:
        cluster.kill("n1")
    assert event(s, "relaunched").task_id == stop.task_id
    eventually(lambda: notes(log).count("rome") >= 2 and notes(log).count("bern") >= 2)
    # This outlasts the submitter's timeout.
    assert_no_stop(s, 3)
    assert "oslo" not in notes(log)
    s.detach()
    assert result(ref) == CITIES


def test_a_key_that_changes_is_as_good_as_none(s, log, fails):
    ref, stop = catch_oslo(s, ships_all, log, fails, key=lambda city: str(uuid.uuid4()))
    fails.touch()
    event(s, "relaunched")
    assert_no_stop(s, 1)
    assert "oslo" not in notes(log)
    stop.resume()
    assert result(ref) == CITIES
    eventually(lambda: notes(log).count("oslo") == 2)


@hopstep.remote(node="n1", retry_exceptions=True)
def ships_with_keys(log, fails):
    first = hopstep.submit(ship, log, "oslo", key="oslo")
    raise_once(fails)
    return hopstep.submit(ship, log, "rome", key="rome").result(), first


def test_a_retry_that_gives_the_same_key_has_no_twin(s, log, fails):
    ref, _ = catch_oslo(s, ships_with_keys, log, fails)
    fails.touch()
    assert (result(ref)[0], notes(log)) == ("rome", ["rome"])


@hopstep.remote(node="n3")
def agent(log):
    return hopstep.submit(ship, log, "oslo", time.time()).result()


@hopstep.remote(node="n3")
def branch(log):
    return hopstep.get(agent.remote(log))


@hopstep.remote(node="n1", retry_exceptions=True)
def delegates(log, fails, is_saved):
    get = hopstep.submit(branch, log).result if is_saved else branch.remote(log).future().result
    raise_once(fails)
    return get(timeout=5)


@pytest.mark.parametrize("is_saved", [False, True], ids=["tasks between", "a job between"])
def test_the_retry_of_an_ancestor_of_the_submitter_makes_no_copy(s, log, fails, is_saved):
    ref, stop = catch_oslo(s, delegates, log, fails, is_saved)
    fails.touch()
    assert event(s, "relaunched").task_id == stop.task_id
    assert_no_stop(s, 6)
    assert notes(log) == []
    s.detach()
    assert result(ref) == "oslo"


@hopstep.remote(node="n1", retry_exceptions=True)
def dispatches(log, fails):
    for order in range(1, 20) if is_retry() else [0]:
        hopstep.submit(ship, log, "oslo" if order == 0 else f"order-{order}")
    raise_once(fails)


def test_a_retry_that_goes_on_to_other_jobs_has_only_one_held(s, log, fails):
    catch_oslo(s, dispatches, log, fails)
    fails.touch()
    eventually(lambda: len(notes(log)) == 18)
    s.detach()
    eventually(lambda: len(notes(log)) == 20)


@hopstep.remote(node="n1", retry_exceptions=True)
def dispatches_with_keys(log, fails):
    for city in CITIES[1:] if is_retry() else CITIES[:1]:
        hopstep.submit(ship, log, city, key=f"order-{city}")
    raise_once(fails)


def test_a_retry_that_goes_on_to_other_keys_has_only_one_held(s, log, fails):
    catch_oslo(s, dispatches_with_keys, log, fails)
    fails.touch()
    event(s, "relaunched")
    eventually(lambda: notes(log) == ["rome"] or notes(log) == ["bern"])
    s.detach()
    eventually(lambda: sorted(notes(log)) == sorted(CITIES))


@hopstep.remote(num_cpus=0)
def books(log, at):
    note(log, "booked")


@hopstep.remote(node="n1", retry_exceptions=True)
def books_with_a_new_key(log, fails):
    job = hopstep.submit(books, log, time.time(), key=uuid.uuid4().hex)
    raise_once(fails)
    job.result()


def test_a_retrys_job_with_a_new_key_and_time_waits_for_the_paused_one(s, log, fails):
    s.catch("books")
    ref = books_with_a_new_key.remote(log, fails)
    stop = s.wait(PATIENCE)
    fails.touch()
    event(s, "relaunched")
    assert notes(log) == []
    stop.resume()
    result(ref)
    eventually(lambda: notes(log) == ["booked"] * 2)


def test_the_jobs_of_other_submitters_are_not_held(s, log, fails, tmp_path):
    catch_oslo(s, ships_all, log, fails)
    (tmp_path / "now").touch()
    assert result(ships_all.remote(log, tmp_path / "now")) == CITIES


@hopstep.remote(node="n2", num_cpus=0.25)
def leg(log, attempt):
    note(log, f"leg-{attempt}")  # @leg


@hopstep.remote(node="n2", num_cpus=0.25)
def tour(log, gates):
    attempt = len(notes(log)) + 1
    note(log, f"tour-{attempt}")
    await_file(gates / str(attempt))
    hopstep.get(ship.remote(log, f"ship-{attempt}"))
    real, own = time.time(), time.monotonic()
    # The twin's goes to a node that has yet to fetch its code.
    ref, timed_out = leg.options(node=f"n{attempt + 1}").remote(log, attempt), math.inf
    try:
        hopstep.get(ref, timeout=2)
    except GetTimeoutError:
        timed_out = time.time()
        hopstep.get(ref, timeout=6)
    left_out = (time.time() - real) - (time.monotonic() - own)
    note(gates / f"times of {attempt}", f"{real},{timed_out},{left_out}")
    return attempt


def resume_and_check_both_tours(s, stop, gates, log, shipped):
    """A cold start may use up a tour's 2 s, but no part of the pause may count towards them."""
    assert event(s, "relaunched").task_id == stop.task_id
    held = time.time()
    assert_no_stop(s, 9)
    assert notes(log)[2:] == shipped
    resumed = time.time()
    stop.resume()
    for file in gates / "times of 1", gates / "times of 2":
        [times] = eventually(functools.partial(notes, file), PATIENCE)
        began, timed_out, left_out = map(float, times.split(","))
        assert timed_out > resumed and (held - began) + (timed_out - resumed) >= 2
        assert left_out > 8


@hopstep.remote(node="n1", retry_exceptions=True)
def books_a_tour(log, fails, gates):
    job = hopstep.submit(tour, log, gates)
    note(gates / "jobs", job.id)
    raise_once(fails)
    return job.result()


@pytest.mark.parametrize("is_marked", [False, True], ids=["attached", "marked"])
def test_a_twin_that_began_before_the_stop_does_not_repeat_the_paused_task(
    s, log, fails, tmp_path, is_marked
):
    args = log, fails, tmp_path
    ref = launch(s, books_a_tour, *args) if is_marked else books_a_tour.remote(*args)
    eventually(lambda: notes(log) == ["tour-1"])
    fails.touch()
    eventually(lambda: notes(log) == ["tour-1", "tour-2"])
    if not is_marked:
        s.attach(notes(tmp_path / "jobs")[0])
    s.break_at(at("leg", __file__), "attempt == 1")
    (tmp_path / "1").touch()
    stop = s.wait(PATIENCE)
    (tmp_path / "2").touch()
    resume_and_check_both_tours(s, stop, tmp_path, log, ["ship-1", "ship-2"])
    assert result(ref) == 2


def test_an_earlier_attempts_job_does_not_repeat_the_paused_task_either(s, log, fails, tmp_path):
    ref = books_a_tour.remote(log, fails, tmp_path)
    eventually(lambda: notes(log) == ["tour-1"])
    fails.touch()
    eventually(lambda: notes(log) == ["tour-1", "tour-2"] and len(notes(tmp_path / "jobs")) == 2)
    earlier, later = notes(tmp_path / "jobs")
    s.attach(later)
    s.break_at(at("leg", __file__))
    (tmp_path / "2").touch()
    stop = s.wait(PATIENCE)
    (tmp_path / "1").touch()
    resume_and_check_both_tours(s, stop, tmp_path, log, ["ship-2", "ship-1"])
    assert (result(ref), hopstep.job(earlier).result(timeout=PATIENCE)) == (2, 1)


@pytest.mark.parametrize("shares", [False, True], ids=["alone", "shared"])
@pytest.mark.parametrize("ending", ["detach", "resume"])
def test_a_job_that_is_still_loading_does_not_begin_in_a_pause(s, log, tmp_path, shares, ending):
    pids = tmp_path / "pids"

    def load(attempt):
        (tmp_path / f"loading{attempt}").touch()
        await_file(tmp_path / f"loaded{attempt}")
        return attempt

    class Table:
        """Slow to load, as one that needs a cold import is."""

        def __reduce__(self):
            return load, (hopstep.current().attempt,)

    def confirm(attempt):
        return attempt

    @hopstep.remote(num_cpus=0, shares_process=shares)
    def book(attempt):
        note(log, f"booked{attempt}")
        return confirm(attempt)

    @hopstep.remote
    def parent():
        job = hopstep.submit(book, Table())
        note(pids, str(os.getpid()))
        return job.result()

    s.break_at("confirm", "attempt == 1")
    ref = launch(s, parent)
    eventually(lambda: (tmp_path / "loading1").exists() and notes(pids), PATIENCE)
    os.kill(int(notes(pids)[0]), signal.SIGKILL)
    eventually((tmp_path / "loading2").exists, PATIENCE)
    (tmp_path / "loaded1").touch()
    stop = s.wait(PATIENCE)
    (tmp_path / "loaded2").touch()
    assert event(s, "relaunched").task_id == stop.task_id
    assert_no_stop(s, 1)
    assert notes(log) == ["booked1"]
    s.detach() if ending == "detach" else stop.resume()
    assert result(ref) == 2
    assert notes(log) == ["booked1", "booked2"]
