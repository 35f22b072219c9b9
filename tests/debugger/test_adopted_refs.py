"""An adopted task's result rests on the values that its new caller sees, as with no debugger."""

import contextlib
import os
import signal
import time
import uuid

import pytest
from debuggees import await_file, note, notes
from debugging import at, event, result, running_task

import hopstep
from hopstep.debug import MachineLost, Session, TaskFinished
from support import PATIENCE, eventually, launch, stop_in


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=5, node="n0")


@hopstep.remote(node="n3")
def draws(gate, is_random):
    await_file(gate)
    return uuid.uuid4().hex if is_random else "fixed"


@hopstep.remote(node="n4")
def unboxes(boxed):
    return hopstep.get(boxed[0])


@hopstep.remote(node="n2", max_retries=0)
def uses(log, boxed, how):
    note(log, "began")
    early = hopstep.get(boxed[0]) if how == "before" else None
    early = hopstep.get(unboxes.remote(boxed)) if how == "in a child" else early
    is_returned = how == "returned"  # @uses
    return boxed[0] if is_returned else early or hopstep.get(boxed[0])


@hopstep.remote(node="n1")
def compares(gate, log, pids, is_random, how):
    drawn = draws.remote(gate, is_random)
    note(pids, os.getpid())
    theirs = hopstep.get(uses.remote(log, [drawn], how))
    return hopstep.get(drawn), hopstep.get(theirs) if how == "returned" else theirs


@pytest.mark.parametrize("lost", ["machine", "worker"])
@pytest.mark.parametrize("how", ["before", "in a child", "after", "returned"])
@pytest.mark.parametrize("is_random", [False, True], ids=["fixed", "random"])
def test_a_parent_and_its_adopted_child_agree_on_a_ref(
    s, cluster, gate, log, tmp_path, is_random, how, lost
):
    pids, has_read = tmp_path / "pids", how in ("before", "in a child")
    if has_read:
        gate.touch()
    point = s.break_at(at("uses", __file__))
    ref = launch(s, compares, gate, log, pids, is_random, how)
    stop = s.wait(PATIENCE)
    point.remove()
    if lost == "machine":
        cluster.kill("n1")
    else:
        os.kill(int(eventually(lambda: notes(pids))[0]), signal.SIGKILL)
    event(s, "relaunched" if is_random and has_read else "adopted")
    assert notes(log) == ["began"]
    gate.touch()
    stop.resume()

    mine, theirs = result(ref)
    assert mine == theirs
    if not is_random or not has_read:
        assert notes(log) == ["began"]


@hopstep.remote(node="n4")
def unboxes_and_lingers(boxed, has_read, may_end):
    value = hopstep.get(boxed[0])
    has_read.touch()
    await_file(may_end)
    return value


@hopstep.remote(node="n2", max_retries=0)
def hands_on(boxed, has_read, may_end):
    running = unboxes_and_lingers.remote(boxed, has_read, may_end)
    await_file(has_read)
    return running  # @hands_on


@hopstep.remote(node="n1")
def compares_later(gate, has_read, may_end):
    drawn = draws.remote(gate, True)
    running = hopstep.get(hands_on.remote([drawn], has_read, may_end))
    may_end.touch()
    return hopstep.get([drawn, running])


def test_a_parent_agrees_with_a_grandchild_that_outlives_the_paused_child(
    s, cluster, gate, tmp_path
):
    gate.touch()
    point = s.break_at(at("hands_on", __file__))
    ref = launch(s, compares_later, gate, tmp_path / "has_read", tmp_path / "may_end")
    stop = s.wait(PATIENCE)
    point.remove()
    cluster.kill("n1")
    event(s, "relaunched")
    stop.resume()

    mine, theirs = result(ref)
    assert mine == theirs


@hopstep.remote(node="n3")
def raises(log, errors):
    note(log, "raised")
    raise errors[len(notes(log)) > 1]


def caught(ref):
    try:
        hopstep.get(ref)
    except hopstep.exceptions.TaskError as error:
        return repr(error.cause)


@hopstep.remote(node="n2", max_retries=0)
def catches(log, boxed):
    note(log, "began")
    seen = caught(boxed[0])
    return seen  # @catches


@hopstep.remote(node="n1")
def compares_errors(log, raised, errors):
    failing = raises.remote(raised, errors)
    return hopstep.get(catches.remote(log, [failing])), caught(failing)


@pytest.mark.parametrize(
    ("second", "runs"), [(KeyError("a"), 1), (ValueError("a"), 2), (KeyError("b"), 2)], ids=repr
)
def test_a_parent_and_its_adopted_child_agree_on_an_exception(
    s, cluster, log, tmp_path, second, runs
):
    point = s.break_at(at("catches", __file__))
    ref = launch(s, compares_errors, log, tmp_path / "raised", [KeyError("a"), second])
    stop = s.wait(PATIENCE)
    point.remove()
    cluster.kill("n1")
    event(s, "adopted" if runs == 1 else "relaunched")
    stop.resume()

    assert result(ref) == (repr(second), repr(second))
    assert notes(log) == ["began"] * runs


@hopstep.remote(node="n4")
def notes_its_read(reads, boxed):
    note(reads, f"{hopstep.get(boxed[0])}:{boxed[0].hex()}")


@hopstep.remote(node="n4")
def echoes(boxed):
    return boxed


@hopstep.remote(node="n2", max_retries=0)
def names(reads, boxed, is_early):
    labels, early = {boxed[0]: "known"}, boxed[0].hex() if is_early else None
    name = early or boxed[0].hex()  # @names
    note(reads, f"{hopstep.get(boxed[0])}:{name}")
    return name, labels.get(hopstep.get(echoes.remote(boxed))[0])


@hopstep.remote(node="n1", retry_exceptions=True)
def raises_once(gate, may_raise, reads, is_early):
    drawn = draws.remote(gate, True)
    leftover = notes_its_read.remote(reads, [drawn])
    named = names.remote(reads, [drawn], is_early)
    if hopstep.current().attempt == 1:
        await_file(may_raise)
        raise ValueError("once")
    hopstep.get(leftover)
    return hopstep.get(named), drawn.hex()


@pytest.mark.parametrize("is_early", [False, True], ids=["id seen after", "id seen before"])
def test_an_id_names_one_value_in_every_task(s, gate, tmp_path, is_early):
    may_raise, reads = tmp_path / "may_raise", tmp_path / "reads"
    point = s.break_at(at("names", __file__))
    ref = launch(s, raises_once, gate, may_raise, reads, is_early)
    stop = s.wait(PATIENCE)
    point.remove()
    assert "ObjectRef(" in stop.eval("boxed")
    may_raise.touch()
    event(s, "relaunched" if is_early else "adopted")
    gate.touch()
    stop.resume()

    theirs, mine = result(ref)
    assert theirs == (mine, "known")
    eventually(lambda: len(notes(reads)) >= 3)
    pairs = {tuple(line.split(":")) for line in notes(reads)}
    assert len(pairs) == len({name for _, name in pairs}) == 2


@hopstep.remote
def passes_through(value):
    return value


@hopstep.remote(node="n2")
def submits(log, key, boxed):
    note(log, hopstep.current().task_id)
    return hopstep.submit(passes_through, boxed[0], key=key).result()


@hopstep.remote(node="n1")
def draws_and_has_it_submitted(gate, log, key):
    drawn = draws.remote(gate, True)
    return hopstep.get([drawn, submits.remote(log, key, [drawn])])


def test_a_task_that_is_paused_in_submit_saves_no_job_with_a_lost_ref(s, cluster, gate, log):
    ref = launch(s, draws_and_has_it_submitted, gate, log, uuid.uuid4().hex)
    stop = s.pause(eventually(lambda: notes(log))[0])
    cluster.kill("n1")
    event(s, "relaunched")
    gate.touch()
    stop.resume()

    mine, saved = result(ref)
    assert mine == saved


@hopstep.remote(node="n2", max_retries=0)
def reads_again(boxed, has_read):
    inner = boxed[0]
    first = hopstep.get(inner) if has_read else "fixed"
    second = hopstep.get(inner)  # @reads_again
    return first + second


@hopstep.remote(node="n1")
def has_it_read(gate, has_read):
    return hopstep.get(reads_again.remote([draws.remote(gate, False)], has_read))


@pytest.mark.parametrize("has_read", [False, True], ids=["unread", "read"])
def test_follow_knows_what_a_task_read_before_its_adoption(s, cluster, gate, has_read):
    gate.touch()
    point = s.break_at(at("reads_again", __file__))
    ref = launch(s, has_it_read, gate, has_read)
    stop = s.wait(PATIENCE)
    point.remove()
    cluster.kill("n1")
    event(s, "adopted")
    if has_read:
        with pytest.raises(TaskFinished, match="already"):
            stop.follow("inner", timeout=PATIENCE)
    else:
        stop = stop.follow("inner", timeout=PATIENCE)
        assert (stop.function, stop.reason) == ("reads_again", "follow")
    stop.resume()
    assert result(ref) == "fixedfixed"


@hopstep.remote(node="n4")
def names_it(boxed, may_look, has_looked):
    await_file(may_look)
    name = boxed[0].hex()
    has_looked.touch()
    return name


@hopstep.remote(node="n2")
def has_it_named(boxed, may_look, has_looked):
    named = names_it.remote(boxed, may_look, has_looked)
    return hopstep.get(named)  # @has_it_named


@hopstep.remote(node="n1")
def compares_names(gate, may_look, has_looked):
    drawn = draws.remote(gate, False)
    hopstep.get(drawn)
    return drawn.hex(), hopstep.get(has_it_named.remote([drawn], may_look, has_looked))


@pytest.mark.parametrize("is_early", [True, False], ids=["before", "after"])
def test_an_id_that_a_child_of_the_paused_task_sees_is_its_callers(
    s, cluster, gate, tmp_path, is_early
):
    may_look, has_looked = tmp_path / "may_look", tmp_path / "has_looked"
    gate.touch()
    point = s.break_at(at("has_it_named", __file__))
    ref = launch(s, compares_names, gate, may_look, has_looked)
    stop = s.wait(PATIENCE)
    point.remove()
    if is_early:
        may_look.touch()
        eventually(has_looked.exists)
    cluster.kill("n1")
    event(s, "relaunched" if is_early else "adopted")
    may_look.touch()
    eventually(has_looked.exists)
    assert "ObjectRef(" in stop.eval("named")
    stop.resume()

    mine, theirs = result(ref)
    assert mine == theirs


@hopstep.remote(node="n3")
def leaves_it_to_be_named(boxed, may_look, has_looked):
    return [names_it.remote(boxed, may_look, has_looked)]


@hopstep.remote(node="n2")
def has_it_named_below(boxed, may_look, has_looked, go, is_direct):
    if is_direct:
        named = names_it.remote(boxed, may_look, has_looked)
    else:
        [named] = hopstep.get(leaves_it_to_be_named.remote(boxed, may_look, has_looked))
    may_look.touch()
    name = hopstep.get(named)
    go.with_suffix(".named").touch()
    await_file(go)
    return name  # @has_it_named_below


@hopstep.remote(node="n1")
def compares_names_below(*args):
    mine = hopstep.put("fixed")
    return mine.hex(), hopstep.get(has_it_named_below.remote([mine], *args))


@pytest.mark.parametrize("is_direct", [True, False], ids=["child", "parentless"])
def test_an_id_that_was_seen_below_before_an_attach_is_not_replaced(
    s, cluster, gate, tmp_path, is_direct
):
    ref = compares_names_below.remote(
        tmp_path / "may_look", tmp_path / "has_looked", gate, is_direct
    )
    eventually(gate.with_suffix(".named").exists)
    s.attach(running_task(s, "has_it_named_below").job_id)
    point = s.break_at(at("has_it_named_below", __file__))
    gate.touch()
    stop = s.wait(PATIENCE)
    point.remove()
    cluster.kill("n1")
    event(s, "relaunched")
    stop.resume()

    mine, theirs = result(ref)
    assert mine == theirs


@hopstep.remote(node="n2", max_retries=0)
def looks_up(log, table):
    note(log, "began")
    return table[-1]  # @looks_up


@hopstep.remote(node="n1")
def makes_a_large_table(log, pids, is_put, differs):
    note(pids, os.getpid())
    table = bytes(260 << 20) + bytes([differs and hopstep.current().attempt])
    return hopstep.get(looks_up.remote(log, hopstep.put(table) if is_put else table)) == table[-1]


@pytest.mark.parametrize(("is_put", "differs"), [(True, False), (False, False), (True, True)])
def test_a_very_large_value_is_compared_to_its_last_byte(s, log, tmp_path, is_put, differs):
    point = s.break_at(at("looks_up", __file__))
    ref = launch(s, makes_a_large_table, log, tmp_path / "pids", is_put, differs)
    stop = s.wait(PATIENCE)
    point.remove()
    os.kill(int(notes(tmp_path / "pids")[0]), signal.SIGKILL)
    event(s, "relaunched" if differs else "adopted")
    stop.resume()
    assert (result(ref), len(notes(log))) == (True, 1 + differs)


@hopstep.remote(node="n0")
def notes_its_pid(pids):
    note(pids, os.getpid())
    return hopstep.get(echoes.remote(1))


def test_a_follow_as_the_parents_worker_dies_does_not_say_dropped(cluster, tmp_path):
    for turn in range(10):
        pids = tmp_path / str(turn)
        with Session() as s:
            ref, stop = stop_in(s, "echoes", notes_its_pid, pids)
            os.kill(int(notes(pids)[0]), signal.SIGKILL)
            time.sleep(turn / 2000)
            with contextlib.suppress(MachineLost):
                assert stop.follow(timeout=PATIENCE).attempt == 2
        assert result(ref) == 1
