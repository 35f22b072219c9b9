"""A paused task whose ref was returned outlives the machines that the ref has passed through."""

import uuid

import pytest
from debuggees import await_file, double, gated, note, notes
from debugging import assert_no_stop, at, event, kinds, result

import hopstep
from hopstep.debug import MachineLost, Session
from hopstep.exceptions import WorkerCrashedError
from support import PATIENCE, eventually, launch, stop_in


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(6, node="n0")


@pytest.fixture
def s(cluster):
    with Session(node="n0") as session:
        yield session


@hopstep.remote(node="n3")
def leaf(gate, log, boxed):
    me = hopstep.current().task_id
    note(log, me)
    await_file(gate)
    return me, hopstep.get(boxed)  # @leaf


@hopstep.remote
def hands_on(through, retries, gate, log, boxed):
    """The ref is returned on each node of `through`, from the last to the first."""
    if through:
        return hopstep.get(
            hands_on.options(node=through[0]).remote(through[1:], retries, gate, log, boxed)
        )
    note(log.with_name("job"), hopstep.current().job_id)
    return leaf.options(max_retries=retries).remote(gate, log, boxed or [hopstep.put(2)])


@hopstep.remote(node="n0")
def reads(*args):
    return hopstep.get(hopstep.get(hands_on.options(node="n1").remote(*args)))


def assert_runs_once(s, stop, log, answer):
    assert event(s, "adopted").task_id == stop.task_id
    assert [each.task_id for each in s.stops()] == [stop.task_id]
    stop.resume()
    assert (answer(), notes(log)) == ((stop.task_id, [2]), [stop.task_id])
    assert "breakpoints_dropped" not in kinds(s)


@pytest.mark.parametrize(
    ("heir", "is_marked", "retries", "through", "harm"),
    [
        ("client", True, 0, [], "kill n1"),
        ("client", True, 0, [], "freeze n1"),
        ("client", False, 0, [], "kill n1"),
        ("client", False, 3, [], "kill n1"),
        ("client", False, 3, [], "freeze n1"),
        ("client", True, 0, ["n4"], "kill n4"),
        ("client", False, 0, ["n4"], "kill n4"),
        ("client", False, 0, ["n4"], "kill n1 n4"),
        ("task", True, 0, [], "kill n1"),
        ("task", False, 0, [], "kill n1"),
        ("saved job", True, 0, [], "kill n1"),
        ("saved job", False, 0, [], "kill n1"),
    ],
    ids=str,
)
def test_an_heir_adopts_a_paused_task_for_free(
    cluster, s, gate, log, heir, is_marked, retries, through, harm
):
    args = through, retries, gate, log, None
    top = reads if heir == "task" else hands_on.options(node="n1")

    def start():
        return hopstep.submit(top, *args) if heir == "saved job" else top.remote(*args)

    if is_marked:
        with s.marking():
            started = start()
    else:
        started = start()
    [job] = eventually(lambda: notes(log.with_name("job")))
    eventually(lambda: notes(log))
    eventually(lambda: "hands_on" not in [task.function for task in s.tasks(job)])
    if not is_marked:
        s.attach(job)
    s.break_at(at("leaf", __file__))
    gate.touch()
    stop = s.wait(PATIENCE)
    how, *victims = harm.split()
    getattr(cluster, how)(*victims)

    def answer():
        value = started.result(timeout=PATIENCE) if heir == "saved job" else result(started)
        return value if heir == "task" else result(value)

    assert_runs_once(s, stop, log, answer)


@hopstep.remote(node="n1")
def hands_on_for_later(retries, opens, gate, log):
    boxed = gated.options(node="n4").remote(opens, [])
    return [leaf.options(max_retries=retries).remote(gate, log, boxed) for _ in range(2)]


@pytest.mark.parametrize("retries", [0, 3])
def test_an_heir_adopts_a_caught_task(cluster, s, gate, log, tmp_path, retries):
    opens = tmp_path / "opens"
    refs = result(hands_on_for_later.remote(retries, opens, gate, log))[:1]
    s.catch("leaf", count=2)
    opens.touch()
    stops = [s.wait(PATIENCE), s.wait(PATIENCE)]
    cluster.kill("n1")
    event(s, "adopted")
    gate.touch()
    s.resume_all()
    assert result(refs[0])[0] in [stop.task_id for stop in stops]
    assert notes(log).count(result(refs[0])[0]) == 1


def test_equal_calls_that_were_returned_before_they_could_start_are_each_adopted(
    cluster, s, gate, log, tmp_path
):
    opens = tmp_path / "opens"
    gate.touch()
    s.break_at(at("leaf", __file__))
    refs = result(launch(s, hands_on_for_later, 3, opens, gate, log))
    opens.touch()
    paused = sorted(s.wait(PATIENCE).task_id for _ in refs)
    cluster.kill("n1")
    eventually(lambda: kinds(s).count("adopted") == 2)
    s.resume_all()
    assert sorted(task for task, _ in result(refs)) == sorted(notes(log)) == paused


@pytest.mark.parametrize("retries", [0, 3])
def test_an_heir_adopts_the_reader_that_a_follow_has_landed_on(cluster, s, gate, log, retries):
    gate.touch()
    doubled, first = stop_in(s, "double", double.options(node="n4"), 1)
    ref = result(hands_on.options(node="n1").remote([], retries, gate, log, [doubled]))
    stop = first.follow(timeout=PATIENCE)
    cluster.kill("n1")
    assert_runs_once(s, stop, log, lambda: result(ref))


def test_a_task_with_no_retries_that_is_not_paused_fails_as_usual(cluster, s, gate, log):
    ref = result(launch(s, hands_on.options(node="n1"), [], 0, gate, log, None))
    eventually(lambda: notes(log))
    cluster.kill("n1")
    with pytest.raises(WorkerCrashedError, match="lost with machine n1"):
        result(ref)
    assert len(notes(log)) == 1


@hopstep.remote(node="n1", max_retries=0)
def waits(gate, log):
    return hopstep.get(leaf.remote(gate, log, []))


def test_a_parent_with_no_retries_fails_and_its_paused_child_stays(cluster, s, gate, log):
    gate.touch()
    ref, stop = stop_in(s, at("leaf", __file__), waits, gate, log)
    cluster.kill("n1")
    with pytest.raises(WorkerCrashedError, match="lost with machine n1"):
        result(ref)
    cluster.wait_for_state("n1", "lost")
    assert_no_stop(s, 1)
    assert (len(s.stops()), stop.eval("boxed"), notes(log)) == (1, "[]", [stop.task_id])


@hopstep.remote(node="n3")
def quotes(nonce):
    return 1


@hopstep.remote(node="n2")
def brokers():
    return quotes.remote(uuid.uuid4())


@hopstep.remote
def reads_a_quote(log):
    ref = hopstep.get(brokers.remote())
    note(log, hopstep.current().node)
    return hopstep.get(ref)


def test_follow_fails_if_the_only_reader_was_lost_before_it(s, cluster, tmp_path):
    log = tmp_path / "log"
    s.break_at("quotes", temporary=True)
    ref = launch(s, reads_a_quote.options(node="n1"), log)
    stop = s.wait(PATIENCE)
    eventually(lambda: notes(log))
    cluster.kill("n1")
    cluster.restart()
    event(s, "relaunched")
    with pytest.raises(MachineLost):
        stop.follow(timeout=PATIENCE)
    s.close()
    assert result(ref) == 1
