"""A process carries only values from one task to the next."""

import functools
import os
import signal

import pytest

import hopstep
from hopstep.exceptions import DeadlineExceededError, TaskCancelledError
from support import PATIENCE, eventually
from support.processes import is_running
from traces import lines, note, until

# Time for two calls to get their refs.
DEADLINE = 10


def result(ref):
    return hopstep.get(ref, timeout=PATIENCE)


@hopstep.remote(node="n0", num_cpus=0)
def load(folder, fails=False):
    until((folder / "go").exists)
    if fails:
        raise KeyError
    return 120


@functools.cache
def memo():
    return {}


def kept_rate(folder, **options):
    if "rate" not in memo():
        memo()["rate"] = load.options(**options).remote(folder)
    return memo()["rate"]


@hopstep.remote(node="n1")
def keep(make):
    """Gives its process, and whether that had kept anything."""
    had_kept = "thing" in memo()
    if make:
        memo()["thing"] = make()
    return os.getpid(), had_kept


@pytest.mark.parametrize("shares_process", [False, True])
@pytest.mark.parametrize("place", ["alone", "in a put", "in a result"])
def test_a_process_rests_until_its_kept_ref_has_a_value(
    make_cluster, tmp_path, place, shares_process
):
    def make():
        if place == "in a result":
            return hopstep.remote(node="n0")(lambda: [load.remote(tmp_path)]).remote()
        return load.remote(tmp_path) if place == "alone" else hopstep.put([load.remote(tmp_path)])

    make_cluster(2, 1, node="n0")
    # With all in reach from the start, they have one state, and so the same processes.
    hopstep.put((keep, load))
    task = keep.options(shares_process=shares_process)
    keeper, _ = result(task.remote(make))
    other, had_kept = result(task.remote(None))
    assert other != keeper and not had_kept
    note(tmp_path / "go")
    eventually(lambda: takes_a_task(task, keeper), PATIENCE, "the process to take a task")


def takes_a_task(task, keeper):
    """Any other process that takes it is killed, or the node could choose that each time."""
    pid, had_kept = result(task.remote(None))
    if pid != keeper:
        os.kill(pid, signal.SIGKILL)
    return pid == keeper and had_kept


def test_a_process_ends_if_its_kept_ref_fails(make_cluster, tmp_path):
    make_cluster(2, 1, node="n0")
    keeper, _ = result(keep.remote(lambda: load.remote(tmp_path, fails=True)))
    assert is_running(keeper)
    note(tmp_path / "go")
    eventually(lambda: not is_running(keeper), PATIENCE, "the process to end")


@hopstep.remote(node="n1", num_cpus=0)
class Ledger:
    def start(self, folder):
        self.rate = load.remote(folder)

    def pending_rate(self):
        return self.rate


def garbage(folder):
    cycle = [load.remote(folder)]
    cycle.append(cycle)


@pytest.mark.parametrize(
    "thing", ["a value", "the client's ref", "a handle", "a handle in a put", "a job", "garbage"]
)
def test_a_process_goes_on_with_what_is_the_same_for_every_job(make_cluster, tmp_path, thing):
    def polled_job():
        job = hopstep.submit(load, tmp_path)
        with pytest.raises(TimeoutError):
            job.result(timeout=0)
        return job

    make_cluster(2, 1, node="n0")
    hopstep.put((keep, load, Ledger))
    clients = load.remote(tmp_path)
    make = {
        "a value": lambda: hopstep.put(120),
        "the client's ref": lambda: clients,
        "a handle": lambda: Ledger.options(node="n0").remote(),
        "a handle in a put": lambda: hopstep.put(Ledger.options(node="n0").remote()),
        "a job": polled_job,
        "garbage": lambda: garbage(tmp_path),
    }[thing]
    keeper, _ = result(keep.remote(make))
    eventually(lambda: takes_a_task(keep, keeper), PATIENCE, "the process to take a task")


def test_an_actor_keeps_a_pending_ref_between_its_calls(make_cluster, tmp_path):
    make_cluster(2, 1, node="n0")
    ledger = Ledger.remote()
    ledger.start.remote(tmp_path)
    first, second = (result(ledger.pending_rate.remote()) for _ in range(2))
    assert first == second
    note(tmp_path / "go")
    assert result(second) == 120


def test_refs_that_never_end_leave_only_so_many_processes(make_cluster, tmp_path):
    make_cluster(2, 1, node="n0")
    gate = load.remote(tmp_path)
    waiting = hopstep.remote(abs)
    keepers = {result(keep.remote(lambda: waiting.remote(gate)))[0] for _ in range(36)}
    assert len(keepers) == 36
    eventually(lambda: sum(map(is_running, keepers)) == 32, PATIENCE, "the rest to end")


@hopstep.remote(node="n1")
def price(folder, waits, **options):
    rate = kept_rate(folder, **options)
    note(folder / "callers")
    return hopstep.get(rate) if waits else [rate]


def test_a_jobs_deadline_spares_a_kept_ref_that_has_a_later_one(make_cluster, tmp_path):
    make_cluster(2, node="n0")
    (rate,) = result(price.options(deadline=DEADLINE).remote(tmp_path, False, deadline=3600))
    second = price.remote(tmp_path, True, deadline=3600)
    with pytest.raises(DeadlineExceededError):
        result(rate)
    note(tmp_path / "go")
    assert result(second) == 120


@hopstep.remote(node="n0")
def branch(folder):
    _rates = hopstep.get(price.remote(folder, False))
    note(folder / "priced")
    until((folder / "go").exists)


@hopstep.remote(node="n0")
def route(folder, way):
    first = branch.options(**{"deadline": DEADLINE} if way == "deadline" else {}).remote(folder)
    until((folder / "priced").exists)
    second = price.remote(folder, True)
    until(lambda: len(lines(folder / "callers")) > 1)
    if way == "cancel":
        hopstep.cancel(first)
    hopstep.wait([first])
    note(folder / "go")
    return hopstep.get(second)


@pytest.mark.parametrize("way", ["cancel", "deadline"])
def test_a_branchs_end_spares_another_that_calls_the_same_module(make_cluster, tmp_path, way):
    make_cluster(2, node="n0")
    assert result(route.remote(tmp_path, way)) == 120
    assert len(lines(tmp_path / "callers")) == 2


def test_a_cancel_leaves_no_kept_argument_to_later_jobs(make_cluster, tmp_path):
    @hopstep.remote(node="n1")
    def look_up(box, reads):
        ref = memo().setdefault("rate", box[0])
        return reads and hopstep.get(ref)

    @hopstep.remote(node="n0")
    def order(reads):
        total = hopstep.get(look_up.remote([load.remote(tmp_path)], reads))
        note(tmp_path / "priced")
        return until((tmp_path / "go").exists) and total

    make_cluster(2, 1, node="n0")
    first = hopstep.submit(order, False)
    assert until((tmp_path / "priced").exists)
    assert first.cancel()
    note(tmp_path / "go")
    assert hopstep.submit(order, True).result(PATIENCE) == 120


def test_a_cancel_spares_the_ref_that_a_second_job_has_returned(make_cluster, tmp_path):
    make_cluster(2, 1, node="n0")
    find = hopstep.remote(node="n1")(lambda: (hopstep.current().job_id, kept_rate(tmp_path)))
    (job, first), (_, second) = [result(find.remote()) for _ in range(2)]
    assert hopstep.job(job).cancel()
    with pytest.raises(TaskCancelledError):
        result(first)
    note(tmp_path / "go")
    assert result(second) == 120


def test_a_clients_ref_outlives_the_silent_node_of_a_saved_job_that_called_first(
    make_cluster, tmp_path
):
    @hopstep.remote(node="n2", max_retries=0)
    def holder():
        (rate,) = hopstep.get(price.remote(tmp_path, False))
        note(tmp_path / "held")
        return hopstep.get(rate)

    cluster = make_cluster(3, 1, node="n0")
    hopstep.put((price, holder))
    hopstep.submit(holder)
    assert until((tmp_path / "held").exists)
    (rate,) = result(price.remote(tmp_path, False))
    cluster.freeze("n2")
    note(tmp_path / "go")
    assert result(rate) == 120
