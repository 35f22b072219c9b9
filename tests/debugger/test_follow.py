"""Each rule of `follow`."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from debuggees import await_file, descend, double, fail, gated, parent, relay, triple
from debugging import assert_no_stop, at, event, line, result

import hopstep
from hopstep.debug import StillWaiting, TaskFinished
from support import PATIENCE, eventually, stop_in


@hopstep.remote
def read(boxed, gate=None):
    if gate:
        await_file(gate)
    value = hopstep.get(boxed[0])  # @read
    return value  # @read_return


@hopstep.remote
def only_waits(boxed):
    hopstep.wait(boxed)
    return boxed


@hopstep.remote
def as_argument():
    return hopstep.get(triple.options(node="n3").remote(double.options(node="n2").remote(1)))


@hopstep.remote
def passes_around():
    boxed = hopstep.get(only_waits.remote([double.remote(1)]))
    return hopstep.get(read.options(node="n3").remote(boxed))


@hopstep.remote
def many_readers():
    ref = double.remote(1)
    readers = [read.options(node=f"n{i}").remote([ref]) for i in range(4)]
    return hopstep.get(readers + [triple.remote(ref) for _ in range(4)])


@hopstep.remote
def holds_ref(read_first):
    ref = double.remote(1)
    hopstep.wait([ref])
    if read_first:
        hopstep.get(read.options(node="n3").remote([ref]))
    number = 5  # @holds_ref
    return hopstep.get(triple.remote(ref))


@hopstep.remote
def drops(gate):
    ref = double.remote(1)
    await_file(gate)
    del ref
    time.sleep(0.1)
    return "dropped"


@hopstep.remote
def rescues():
    try:
        return hopstep.get(fail.remote(1))  # @rescues
    except KeyError:
        return "rescued"


@hopstep.remote
def forwards():
    return double.options(node="n2").remote(1)


@hopstep.remote
def unwraps():
    inner = hopstep.get(forwards.options(node="n1").remote())
    return hopstep.get(inner)  # @unwraps


@hopstep.remote
def late_reader(gate):
    return hopstep.get(read.options(node="n3").remote([double.remote(1)], gate))


@hopstep.remote(num_returns=2)
def two_results():
    return 1, 2


@hopstep.remote
def reads_the_second():
    second = two_results.remote()[1]
    return hopstep.get(second)


@hopstep.remote
def reads_with_another(gate, copies=1):
    ref = double.remote(1)
    eager = read.options(node="n3").remote([ref], f"{gate}.eager")
    return hopstep.get([ref] * copies + [gated.remote(gate, 7), eager])


@hopstep.remote
def puts():
    ref = hopstep.put(2)
    return hopstep.get(triple.remote(ref))  # @puts


@hopstep.remote(retry_exceptions=True)
def fails_once():
    return 1 / (hopstep.current().attempt - 1)


def mark(name):
    return line(name, __file__)


def test_lands_on_the_readers_get_as_it_returns(s):
    ref, stop = stop_in(s, "double", parent.options(node="n1"), 21, "n2")
    reader = stop.follow()
    assert (reader.function, reader.line, reader.node) == ("parent", line("parent_get"), "n1")
    assert (reader.reason, reader.task_id) == ("follow", stop.parent_id)
    reader = reader.next()
    assert (reader.line, reader.eval("value")) == (line("parent_return"), "42")
    reader.resume()
    assert result(ref) == 43


def test_lands_before_the_first_statement_of_a_task_that_takes_it_as_an_argument(s):
    ref, stop = stop_in(s, "double", as_argument)
    reader = stop.follow()
    assert (reader.function, reader.line, reader.node) == ("triple", line("triple"), "n3")
    assert reader.locals() == {"x": "2"}
    reader.resume()
    assert result(ref) == 6


def test_waiting_and_passing_a_ref_on_are_not_reads(s):
    ref, stop = stop_in(s, "double", passes_around)
    reader = stop.follow()
    assert (reader.function, reader.line, reader.node) == ("read", mark("read"), "n3")
    reader.resume()
    assert result(ref) == 2


def test_exactly_one_of_many_readers_stops(s):
    ref, stop = stop_in(s, "double", many_readers)
    reader = stop.follow()
    eventually(lambda: len(s.tasks(stop.job_id)) == 2, what="the other readers to end")
    assert [each.task_id for each in s.stops()] == [reader.task_id]
    reader.resume()
    assert result(ref) == [2] * 4 + [6] * 4


def test_follows_a_named_ref_that_the_debugger_has_looked_at(s):
    ref, stop = stop_in(s, at("holds_ref", __file__), holds_ref, False)
    described = stop.describe("ref")
    assert (described.state, described.value) == ("ready", "2")
    reader = stop.follow("ref")
    assert reader.function == "triple"
    reader.resume()
    assert result(ref) == 6


def test_a_result_that_was_read_elsewhere_leaves_the_stop_usable(s):
    ref, stop = stop_in(s, at("holds_ref", __file__), holds_ref, True)
    with pytest.raises(TaskFinished, match="read"):
        stop.follow("ref")
    assert stop.next().eval("number") == "5"
    s.resume_all()
    assert result(ref) == 6


@pytest.mark.parametrize("expression", ["read_first", "no_such_name"])
def test_following_what_is_not_a_ref_leaves_the_stop_usable(s, expression):
    _, stop = stop_in(s, at("holds_ref", __file__), holds_ref, False)
    with pytest.raises(ValueError):
        stop.follow(expression)
    assert stop.eval("read_first") == "False"


def test_the_last_ref_is_dropped_unread(s, gate):
    ref, stop = stop_in(s, "double", drops, gate)
    with pytest.raises(StillWaiting):
        stop.follow(timeout=0.2)
    gate.touch()
    with pytest.raises(TaskFinished, match="dropped"):
        s.wait()
    assert result(ref) == "dropped"


def test_the_first_reader_is_a_plain_client(s):
    ref, stop = stop_in(s, "double", double, 1)
    with pytest.raises(StillWaiting):
        stop.follow(timeout=0.2)
    assert result(ref) == 2
    with pytest.raises(TaskFinished, match="client"):
        s.wait()


def test_the_task_runs_past_its_own_breakpoints(s):
    _, stop = stop_in(s, "double", parent, 1)
    s.break_at(at("double_return"))
    assert stop.follow().function == "parent"
    assert_no_stop(s)


def test_an_exception_is_read_too(s):
    ref, stop = stop_in(s, "fail", rescues)
    reader = stop.follow()
    assert (reader.function, reader.line) == ("rescues", mark("rescues"))
    reader.resume()
    assert result(ref) == "rescued"


def test_follows_a_ref_that_its_launcher_returned(s):
    ref, stop = stop_in(s, "double", unwraps)
    reader = stop.follow()
    assert (reader.function, reader.line) == ("unwraps", mark("unwraps"))
    reader.resume()
    assert result(ref) == 2


@pytest.mark.parametrize("by", ["get", "argument"])
def test_a_reader_in_an_unmarked_job_stops_and_its_job_becomes_attached(s, by):
    ref, stop = stop_in(s, "double", double, 1)
    unmarked = read.remote([ref]) if by == "get" else parent.remote(ref)
    reader = stop.follow()
    assert reader.function == ("read" if by == "get" else "parent")
    assert reader.job_id != stop.job_id
    assert event(s, "attached").task_id == reader.job_id

    s.break_at(at("read_return", __file__) if by == "get" else "double")
    reader.resume()
    assert s.wait().job_id == reader.job_id
    s.detach()
    assert result(unmarked) == (2 if by == "get" else 5)


def test_says_what_it_waits_for_and_stays_armed(s, gate):
    _, stop = stop_in(s, "double", late_reader, gate)
    with pytest.raises(StillWaiting, match="read"):
        stop.follow(timeout=0.5)
    gate.touch()
    assert s.wait(PATIENCE).function == "read"


def test_cancelling_after_the_landing_resumes_it(s, gate):
    ref, stop = stop_in(s, "double", late_reader, gate)
    with pytest.raises(StillWaiting):
        stop.follow(timeout=0.1)
    gate.touch()
    eventually(s.stops)
    s.cancel_step()
    assert result(ref) == 2


def test_breakpoints_fire_again_once_the_step_is_cancelled(s, gate):
    _, stop = stop_in(s, "gated", gated, gate, 1)
    s.break_at(at("gated_return"))
    with pytest.raises(StillWaiting):
        stop.follow(timeout=0.1)
    s.cancel_step()
    gate.touch()
    assert s.wait().line == line("gated_return")


def test_ten_hops_down_a_recursion_and_back_up(s, cluster):
    ref, stop = stop_in(s, "descend", descend, 10, cluster.names)
    path = [stop]
    for depth in range(10, 0, -1):
        stop = stop.next().next().into()
        assert (stop.eval("depth"), stop.node) == (str(depth - 1), cluster.names[depth % 4])
        path.append(stop)

    launchers = [frame for frame in stop.backtrace() if frame.function == "descend"]
    assert [(f.task_id, f.node) for f in launchers] == [(p.task_id, p.node) for p in path[::-1]]
    assert {frame.line for frame in launchers[1:]} == {line("descend_launch")}

    for expected in reversed(path[:-1]):
        stop = stop.follow()
        assert (stop.task_id, stop.line) == (expected.task_id, line("descend_get"))
    stop.resume()
    assert result(ref) == 10


def test_one_of_several_results_is_dropped_and_another_read(s):
    _, stop = stop_in(s, "two_results", reads_the_second)
    assert stop.follow().function == "reads_the_second"


@pytest.mark.parametrize("copies", [1, 5000])
def test_a_get_that_still_waits_for_another_ref_has_not_read(s, gate, copies):
    _, stop = stop_in(s, "double", reads_with_another, gate, copies)
    with pytest.raises(StillWaiting):
        stop.follow(timeout=0.3)
    gate.with_suffix(".eager").touch()
    assert s.wait(PATIENCE).function == "read"


@hopstep.remote
def reads_many(place):
    refs = [hopstep.put(0) for _ in range(5000)]
    refs[place] = double.remote(21)
    values = hopstep.get(refs)  # @reads_many
    return values.index(42)


@pytest.mark.parametrize("place", [0, 4999])
def test_lands_as_a_get_of_many_refs_returns(s, place):
    ref, stop = stop_in(s, "double", reads_many, place)
    reader = stop.follow(timeout=PATIENCE)
    assert (reader.function, reader.line) == ("reads_many", line("reads_many", __file__))
    reader.resume()
    assert result(ref) == place


@hopstep.remote(shares_process=True, scheduling_strategy="SPREAD")
def chain(depth):
    return hopstep.get(chain.remote(depth - 1) if depth else double.remote(1))


def test_a_deep_chain_keeps_every_ancestor(s):
    ref, stop = stop_in(s, "double", chain, 150)
    tasks = [frame.task_id for frame in stop.backtrace() if frame.function == "chain"]
    assert len(set(tasks)) == 151
    reader = stop.follow(timeout=PATIENCE)
    assert reader.task_id == tasks[0]
    reader.resume()
    assert result(ref) == 2


def test_follows_a_value_that_was_put(s):
    _, stop = stop_in(s, at("puts", __file__), puts)
    assert stop.follow("ref").function == "triple"


def test_follows_through_a_retry_after_an_exception(s):
    ref, stop = stop_in(s, "fails_once", relay, ["n1"], fails_once)
    reader = stop.follow()
    assert reader.function == "relay"
    reader.resume()
    assert result(ref) == 1


def test_the_client_has_dropped_the_ref(s):
    _, stop = stop_in(s, "double", double, 1)
    del _
    with pytest.raises(TaskFinished, match="dropped"):
        stop.follow()


@pytest.mark.parametrize("step", ["next", "step", "finish"])
def test_stepping_off_the_end_of_a_task_follows_its_result(s, step):
    _, stop = stop_in(s, at("double_return"), parent, 1)
    assert getattr(stop, step)().line == line("parent_get")


@hopstep.remote
def reads_a_future():
    return double.remote(2).future().result()  # @future


@hopstep.remote
def reads_in_a_pool():
    with ThreadPoolExecutor(1) as pool:
        value = pool.submit(hopstep.get, double.remote(2)).result()  # @pool
    return value


@pytest.mark.parametrize(("task", "mark"), [(reads_a_future, "future"), (reads_in_a_pool, "pool")])
def test_a_read_through_a_future_lands_on_the_line_that_waits_for_it(s, task, mark):
    ref, child = stop_in(s, "double", task)
    reader = child.follow()
    assert (reader.reason, reader.line) == ("follow", line(mark, __file__))
    assert hopstep.wait([ref], timeout=0)[0] == []
    reader.resume()
    assert result(ref) == 4
