"""In a race, a task is credited with what the debugger cost it, and with no more."""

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


@hopstep.remote(node="n2", num_cpus=0)
def imports_this_module():
    pass


def test_a_freeze_during_set_up_is_no_head_start(s, cluster, gate, tmp_path):
    # Set-up before the freeze is rightly a head start, and on a full machine imports take seconds.
    result(launch(s, imports_this_module))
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
