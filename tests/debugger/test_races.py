"""In a race, a task is credited with what the debugger or a stall cost it, and with no more."""

import threading
import time

import pytest
from debuggees import await_file, nap
from debugging import at, result

import hopstep
from support import PATIENCE, eventually, launch

FREEZE = 2.0


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=5, node="n0")


def on(node):
    return nap.options(node=node, num_cpus=0)


def winner(*refs):
    (first,), _ = hopstep.wait(list(refs), num_returns=1)
    return hopstep.get(first)


def load_slowly(loading, gate):
    loading.touch()
    await_file(gate)
    return "slow"


class SlowToLoad:
    def __init__(self, *files):
        self.files = files

    def __reduce__(self):
        return load_slowly, self.files


@hopstep.remote
def races_through_a_freeze(loading, loaded, gate):
    name = SlowToLoad(loading, loaded)

    @hopstep.remote(node="n2", num_cpus=0)
    def slow():
        time.sleep(1.0)
        return name

    first = slow.remote()
    await_file(gate)
    return winner(first, on("n2").remote(0.05, "quick"))


def test_a_freeze_during_set_up_is_no_head_start(s, cluster, gate, tmp_path):
    s.break_at(at("nap"))
    loading, loaded = tmp_path / "loading", tmp_path / "loaded"
    ref = launch(s, races_through_a_freeze.options(node="n1"), loading, loaded, gate)
    eventually(loading.exists)
    cluster.freeze("n2")
    gate.touch()
    time.sleep(FREEZE)
    # Not sooner: a signal takes a moment to stop every thread, and set-up must not end first.
    loaded.touch()
    cluster.thaw("n2")
    stop = s.wait(PATIENCE)
    time.sleep(2.0)
    stop.resume()
    assert result(ref) == "quick"


@hopstep.remote
def races_at_a_distance():
    return winner(on("n2").remote(2.5, "slow"), on("n3").remote(1.5, "quick"))


def test_late_word_of_a_resume_is_no_head_start(s, cluster):
    s.break_at(at("nap"))
    ref = launch(s, races_at_a_distance.options(node="n1"))
    stops = {stop.eval("x"): stop for stop in (s.wait(PATIENCE), s.wait(PATIENCE))}
    cluster.freeze("n1")
    stops["'slow'"].resume()
    time.sleep(FREEZE)
    cluster.thaw("n1")
    time.sleep(1.0)
    stops["'quick'"].resume()
    assert result(ref) == "quick"


@hopstep.remote
def races_briefly():
    return winner(on("n2").remote(1.0, "slow"), on("n3").remote(0.2, "quick"))


@pytest.mark.parametrize("freezes", ["before", "after"])
def test_a_result_that_a_pause_sent_into_a_freeze_keeps_its_place(s, cluster, freezes):
    s.break_at(at("nap"), "x == 'quick'")
    ref = launch(s, races_briefly.options(node="n1"))
    stop = s.wait(PATIENCE)
    time.sleep(1.5)
    if freezes == "before":
        cluster.freeze("n1")
    stop.resume()
    if freezes == "after":
        time.sleep(0.05)
        cluster.freeze("n1")
    time.sleep(FREEZE)
    cluster.thaw("n1")
    assert result(ref) == "quick"


@hopstep.remote(num_cpus=0)
def gets_both(refs=None):
    return hopstep.get(refs or [on("n3").remote(0.05, "paused"), on("n3").remote(2.5, "long")])


@hopstep.remote(num_cpus=0)
def takes_both(*values):
    return values


@hopstep.remote
def races_a_pair(how):
    if how == "children":
        slow = gets_both.options(node="n2").remote()
    else:
        pair = [on("n3").remote(0.05, "paused"), on("n3").remote(2.5, "long")]
        slow = (
            takes_both.remote(*pair)
            if how == "arguments"
            else gets_both.options(node="n2").remote(pair)
        )
    return winner(slow, on("n4").remote(1.0, "quick"))


@pytest.mark.parametrize("how", ["children", "borrowed", "arguments"])
def test_a_pause_earns_nothing_for_time_that_was_needed_anyway(s, how):
    s.break_at(at("nap"), "x == 'paused'")
    ref = launch(s, races_a_pair.options(node="n1"), how)
    stop = s.wait(PATIENCE)
    time.sleep(3.0)
    stop.resume()
    assert result(ref) == "quick"


@hopstep.remote(num_cpus=0)
def needs_it_late(how):
    ref = on("n3").remote(2.0, "paused")
    time.sleep(2.0)
    hopstep.get(takes_both.remote(ref) if how == "argument" else ref)
    return "quick"


@hopstep.remote
def races_a_late_reader(how):
    return winner(on("n4").remote(3.2, "slow"), needs_it_late.options(node="n2").remote(how))


@pytest.mark.parametrize("how", ["get", "argument"])
def test_waiting_for_a_task_that_an_earlier_pause_made_late_is_not_charged(s, how):
    s.break_at(at("nap"), "x == 'paused'")
    ref = launch(s, races_a_late_reader.options(node="n1"), how)
    stop = s.wait(PATIENCE)
    time.sleep(2.5)
    stop.resume()
    assert result(ref) == "quick"


def compute(seconds):
    began = time.thread_time()
    while time.thread_time() < began + seconds:
        sum(range(10_000))


@hopstep.remote(num_cpus=0)
def racer(name, how, seconds):
    if how == "computes":  # @racer
        compute(seconds)
    elif how == "computes beside a sleeper":
        threading.Thread(target=time.sleep, args=(60,), daemon=True).start()
        compute(seconds)
    elif how == "sleeps":
        time.sleep(seconds)
    elif how == "blocks":
        threading.Event().wait(seconds)
    else:
        hopstep.get(racer.options(node=how).remote("child", "sleeps", seconds))
    return name


@hopstep.remote
def races(paused, rival):
    slow, quick = sorted(
        [("n3", "paused", *paused), ("n2", "rival", *rival)], key=lambda it: -it[-1]
    )
    return winner(*[racer.options(node=node).remote(*args) for node, *args in (slow, quick)])


def stall(cluster, *nodes):
    cluster.freeze(*nodes)
    time.sleep(FREEZE)
    cluster.thaw(*nodes)


def race_into_a_stall(s, cluster, paused, rival, *, detaches=False, stalls="n3", after=0.05):
    s.break_at(at("racer", __file__), "name == 'paused'")
    ref = launch(s, races.options(node="n1"), paused, rival)
    stop = s.wait(PATIENCE)
    time.sleep(rival[1] + 1.0)
    s.close() if detaches else stop.resume()
    time.sleep(after)
    stall(cluster, stalls)
    return result(ref)


@pytest.mark.parametrize("detaches", [False, True], ids=["resumed", "detached"])
@pytest.mark.parametrize(
    "how, stalls",
    [("sleeps", "n3"), ("computes", "n3"), ("n4", "n3"), ("n4", "n4")],
    ids=["sleeper", "computer", "parent", "child"],
)
def test_a_stall_that_a_pause_led_into_is_not_charged(s, cluster, how, stalls, detaches):
    won = race_into_a_stall(
        s, cluster, (how, 0.3), ("sleeps", 1.5), detaches=detaches, stalls=stalls, after=0.15
    )
    assert won == "paused"


def test_a_sleeping_background_thread_hides_no_stall(s, cluster):
    paused = ("computes beside a sleeper", 0.3)
    assert race_into_a_stall(s, cluster, paused, ("sleeps", 1.5), after=0.15) == "paused"


@hopstep.remote
def races_by_an_argument():
    slow = racer.options(node="n2").remote("rival", "sleeps", 1.5)
    return winner(
        slow, on("n4").remote(0, racer.options(node="n3").remote("paused", "sleeps", 0.3))
    )


def test_a_stall_of_a_late_argument_is_not_charged(s, cluster):
    s.break_at(at("racer", __file__), "name == 'paused'")
    ref = launch(s, races_by_an_argument.options(node="n1"))
    stop = s.wait(PATIENCE)
    time.sleep(2.5)
    stop.resume()
    time.sleep(0.1)
    stall(cluster, "n3")
    assert result(ref) == "paused"


def test_a_child_that_is_launched_into_a_stall_is_not_charged(s, cluster):
    s.break_at(at("racer", __file__), "name == 'paused'")
    ref = launch(s, races.options(node="n1"), ("n4", 0.1), ("sleeps", 1.5))
    stop = s.wait(PATIENCE)
    time.sleep(2.5)
    cluster.freeze("n4")
    stop.resume()
    time.sleep(FREEZE)
    cluster.thaw("n4")
    assert result(ref) == "paused"


@pytest.mark.parametrize(
    "how, seconds, stalls",
    [("sleeps", 1.5, "n3"), ("blocks", 2.5, "n3"), ("n4", 1.5, "n3"), ("n4", 1.5, "n4")],
    ids=["sleeper", "blocked", "parent", "child"],
)
def test_a_stall_earns_nothing_for_time_that_was_needed_anyway(s, cluster, how, seconds, stalls):
    after = 0.02 if stalls == "n3" else 0.15
    won = race_into_a_stall(s, cluster, (how, seconds), ("sleeps", 0.9), stalls=stalls, after=after)
    assert won == "rival"


def test_a_pause_is_no_shelter_from_a_stall_that_the_rival_meets(s, cluster):
    s.break_at(at("racer", __file__), "name == 'paused'")
    ref = launch(s, races.options(node="n1"), ("computes", 1.5), ("sleeps", 0.7))
    stop = s.wait(PATIENCE)
    stall(cluster, "n2", "n3")
    stop.resume()
    assert result(ref) == "rival"


def test_a_crash_that_a_pause_led_into_is_not_charged(s, cluster):
    point = s.break_at(at("racer", __file__), "name == 'paused'")
    ref = launch(s, races.options(node="n1"), ("sleeps", 0.3), ("sleeps", 2.0))
    stop = s.wait(PATIENCE)
    time.sleep(3.0)
    point.remove()
    stop.resume()
    time.sleep(0.1)
    cluster.kill("n3")
    cluster.up()
    assert result(ref) == "paused"


@hopstep.remote(num_cpus=0)
def judge(refs, after):
    time.sleep(after)
    return winner(*refs)


@hopstep.remote
def lends_a_race(node, after):
    refs = [on("n2").remote(1.5, "slow"), on("n3").remote(0.7, "quick")]
    verdict = judge.options(node=node).remote(refs, after)  # @lends
    return hopstep.get(verdict)


@pytest.mark.parametrize("node", ["n1", "n4"], ids=["same node", "other node"])
@pytest.mark.parametrize("pause", [1.0, 2.5], ids=["one is ready", "both are ready"])
def test_a_pause_before_the_refs_are_lent_decides_no_race(s, node, pause):
    s.break_at(at("lends", __file__))
    ref = launch(s, lends_a_race.options(node="n1"), node, 0)
    stop = s.wait(PATIENCE)
    time.sleep(pause)
    stop.resume()
    assert result(ref) == "quick"


@hopstep.remote
def lends_a_race_early(after):
    refs = [on("n2").remote(after + 1.5, "slow"), on("n3").remote(after + 0.5, "quick")]
    return hopstep.get(judge.options(node="n4").remote(refs, after))


def test_a_borrower_knows_of_a_pause_that_ended_before_it_asked(s):
    s.break_at(at("nap"), "x == 'quick'")
    ref = launch(s, lends_a_race_early.options(node="n1"), 2.5)
    stop = s.wait(PATIENCE)
    time.sleep(1.8)
    stop.resume()
    assert result(ref) == "quick"


@hopstep.remote
def races_production(refs):
    own = on("n3").remote(0.5, "slow")
    return winner(own, *refs)  # @production


def test_unmarked_work_that_was_ready_beats_a_child_of_a_paused_waiter(s):
    ready = on("n2").remote(0, "quick")
    hopstep.wait([ready])
    s.break_at(at("production", __file__))
    ref = launch(s, races_production.options(node="n1"), [ready])
    stop = s.wait(PATIENCE)
    time.sleep(1.5)
    stop.resume()
    assert result(ref) == "quick"


@hopstep.remote
def returns_a_race():
    refs = [on("n2").remote(1.5, "slow"), on("n3").remote(0.7, "quick")]
    return refs  # @returns


@hopstep.remote
def judges_returned_refs():
    return winner(*hopstep.get(returns_a_race.options(node="n4").remote()))


def test_a_pause_before_the_refs_are_returned_decides_no_race(s):
    s.break_at(at("returns", __file__))
    ref = launch(s, judges_returned_refs.options(node="n1"))
    stop = s.wait(PATIENCE)
    time.sleep(2.5)
    stop.resume()
    assert result(ref) == "quick"
