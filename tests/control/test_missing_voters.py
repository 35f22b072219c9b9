"""After every voter has stopped, saving waits for each of them, and nothing else does."""

import re
import signal
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import hopstep
from hopstep.exceptions import GetTimeoutError
from support import PATIENCE, eventually, run_hopstep
from support.machines import TOKEN, connected


def waiting(machines, *missing):
    """What `status` says, once all that were started serve and saving waits for these."""
    for name in machines.processes:
        machines.hear(name, "is serving")

    def said():
        waits = machines.status(min(machines.processes)).get("saving_waits")
        return waits and waits["missing"] == list(missing) and waits

    return eventually(said, PATIENCE, f"saving to wait for {missing}")


def go_on(machines, *missing):
    run_hopstep(*waiting(machines, *missing)["command"].split()[1:], cluster=machines.file)


def snapshot(machines, *names):
    """Restarts all, and gives what rolls these back in place, as a volume snapshot does."""
    machines.kill()
    files = [machines.dir / name / "control/voters" for name in names]
    files += [file for name in names for file in machines.store(name).glob("*.redb")]
    old = {file: file.read_bytes() for file in files if file.exists()}
    machines.start(*machines.names)
    machines.settle()
    return lambda: [file.write_bytes(data) for file, data in old.items()]


def has_interim_store(pid):
    return "memfd:hopstep-store" in subprocess.getoutput(f"ls -l /proc/{pid}/fd")


def job_of(machines, key, through):
    with connected(machines.through(through)):
        job = hopstep.submit(uuid.uuid4, key=key)
        return job, job.result(PATIENCE)


def nodes_that_run_tasks(names):
    where = hopstep.remote(lambda: hopstep.current().node)
    eventually(lambda: set(hopstep.nodes()) == set(names), PATIENCE)
    return hopstep.get([where.options(node=name).remote() for name in names], timeout=PATIENCE)


class Sitters:
    """A task with no retries on each of these nodes, which runs until it is told."""

    def __init__(self, folder, names):
        self.gate = gate = folder / "gate"

        @hopstep.remote(max_retries=0, num_cpus=0)
        def sit(name):
            (folder / f"sitting on {name}").touch()
            while not gate.exists():
                time.sleep(0.02)
            return name

        self.refs = {name: sit.options(node=name).remote(name) for name in names}
        eventually(lambda: len(list(folder.glob("sitting on *"))) == len(names), PATIENCE)

    def finish(self):
        self.gate.touch()
        assert hopstep.get(list(self.refs.values()), timeout=PATIENCE) == list(self.refs)


@pytest.fixture
def later():
    pool = ThreadPoolExecutor()
    yield pool.submit
    pool.shutdown(wait=False)


@pytest.mark.parametrize("is_frozen", [False, True], ids=["off", "frozen"])
def test_disks_that_were_rolled_back_in_place_wait_for_a_very_late_voter(
    make_machines, later, is_frozen
):
    machines = make_machines(3)
    machines.found()
    roll_back = snapshot(machines, "n0", "n1")
    machines.kill("n0")
    job, result = job_of(machines, "paid", "n1")
    machines.signal(signal.SIGSTOP, "n2")
    machines.kill("n1", *([] if is_frozen else ["n2"]))
    roll_back()
    machines.start("n0", "n1")
    waiting(machines, "n2")
    with connected(machines.through("n0")):
        again = later(lambda: hopstep.submit(uuid.uuid4, key="paid").result(PATIENCE))
        with pytest.raises(GetTimeoutError):
            job.result(20)
        assert not again.done()
        if is_frozen:
            machines.signal(signal.SIGCONT, "n2")
        else:
            machines.start("n2")
        assert again.result(PATIENCE) == job.result(PATIENCE) == result
    machines.settle()
    machines.kill("n2")
    assert machines.order("paid") == result.hex


def test_a_voter_that_slept_through_the_stop_does_not_vouch_for_an_old_disk(make_machines):
    machines = make_machines(3)
    machines.found()
    roll_back = snapshot(machines, "n1")
    machines.signal(signal.SIGSTOP, "n0")
    eventually(lambda: "evicted n0" in machines.said("n1") + machines.said("n2"), PATIENCE)
    result = machines.order("paid", "n1")
    machines.kill("n1", "n2")
    roll_back()
    machines.signal(signal.SIGCONT, "n0")
    machines.start("n1")
    waiting(machines, "n2")
    machines.start("n2")
    machines.settle()
    assert machines.order("paid", "n1") == result


@pytest.mark.parametrize("ending", ["they return", "with empty disks", "the token"])
def test_tasks_run_through_the_wait_and_its_end(make_machines, tmp_path, capfd, later, ending):
    machines = make_machines(6, listed=5)
    machines.found(5)
    job, result = job_of(machines, "paid", "n0")
    machines.kill()
    machines.start("n0", "n1", "n2")
    waits = waiting(machines, "n3", "n4")
    machines.start("n5")
    machines.hear("n5", re.escape(waits["notice"]))
    assert "n3 and n4" in waits["notice"]
    assert (
        waits["command"] in waits["notice"] in run_hopstep("status", cluster=machines.file).stdout
    )
    assert machines.voters() == machines.names[:5]
    serving = list(machines.processes)
    with connected(machines.file):
        assert nodes_that_run_tasks(serving) == serving
        sitters = Sitters(tmp_path, serving)
        submitting = later(hopstep.submit, abs, -7)
        eventually(lambda: waits["notice"] in capfd.readouterr().err, PATIENCE)
        assert not wait([submitting], timeout=1).done
        if ending == "the token":
            go_on(machines, "n3", "n4")
        elif ending == "with empty disks":
            machines.wipe("n3", "n4")
            machines.start("n3", "n4")
            waiting(machines, "n3", "n4")
            machines.hear("n0", "answers without its store")
            assert not submitting.done()
            go_on(machines, "n3", "n4")
        else:
            machines.start("n3")
            waiting(machines, "n4")
            assert not submitting.done()
            machines.start("n4")
        new = submitting.result(PATIENCE)
        for name in serving:
            machines.hear(name, "saving goes on")
        sitters.finish()
        assert (job.result(PATIENCE), new.result(PATIENCE)) == (result, 7)
    assert machines.status()["saving_waits"] is None
    assert [machines.said(name).count("is serving") for name in serving] == [1] * 4


def test_a_pause_lasts_through_the_end_of_the_wait(make_machines):
    debug = pytest.importorskip("hopstep.debug", exc_type=ImportError)

    @hopstep.remote(max_retries=0)
    def price(km):
        return km * 2

    machines = make_machines(3)
    machines.found()
    machines.kill()
    machines.start("n0", "n1")
    waiting(machines, "n2")
    with connected(machines.file), debug.Session() as session:
        session.break_at("price")
        with session.marking():
            ref = price.remote(21)
        stop = session.wait(PATIENCE)
        machines.start("n2")
        assert hopstep.submit(abs, -7).result(PATIENCE) == 7
        assert stop.value("km") == 21
        stop.resume()
        assert hopstep.get(ref, timeout=PATIENCE) == 42


def test_a_node_that_ran_through_the_voters_stop_keeps_its_tasks(make_machines, tmp_path):
    machines = make_machines(6, listed=5)
    machines.found(5)
    machines.start("n5")
    machines.settle()
    with connected(machines.through("n5")):
        sitters = Sitters(tmp_path, ["n5"])
        machines.kill(*machines.names[:5])
        machines.start(*machines.names[:4])
        waiting(machines, "n4")
        machines.start("n4")
        job = hopstep.submit(abs, -7)
        sitters.finish()
        assert job.result(PATIENCE) == 7


def test_the_wait_its_token_and_its_clients_outlast_more_stops(make_machines):
    machines = make_machines(5)
    machines.found()
    job, result = job_of(machines, "paid", "n0")
    machines.kill()
    names = machines.names[:3]
    machines.start(*names)
    waits = waiting(machines, "n3", "n4")
    with connected(machines.file):
        # One, then a majority of those that are left, and then all.
        for stopped in names[:1], names[:2], names:
            machines.kill(*stopped)
            machines.start(*stopped)
            assert waiting(machines, "n3", "n4") == waits
            eventually(lambda: all(machines.status(name)["leader"] for name in names), PATIENCE)
            assert nodes_that_run_tasks(names) == names
        machines.kill("n1")
        machines.start("n1", options=(re.search(TOKEN, waits["command"])[0],))
        assert job.result(PATIENCE) == result


def test_the_survivor_of_an_interim_group_keeps_nobody_out(make_machines):
    machines = make_machines(5)
    machines.found()
    result = machines.order("paid")
    machines.kill()
    machines.start("n0", "n1", "n2", before=("env", "HOPSTEP_LOG=hopstep_control=debug"))
    waiting(machines, "n3", "n4")
    # Its founder votes alone at first, and `status` shows only the real group's voters.
    eventually(lambda: "voters is 3" in "".join(map(machines.said, machines.processes)), PATIENCE)
    survivor = machines.leader()
    machines.kill(*set(machines.processes) - {survivor})
    eventually(lambda: not machines.status()["leader"], PATIENCE)
    others = set(machines.names) - {survivor}
    machines.start(*others)
    machines.settle()
    assert machines.order("paid") == result
    assert [machines.said(name).count("is listening") for name in others] == [1] * 4


@pytest.mark.parametrize("is_behind", [False, True], ids=["stopped with the rest", "stopped first"])
def test_a_late_voter_that_missed_nothing_keeps_its_store(make_machines, is_behind):
    machines = make_machines(3)
    machines.found()
    result = machines.order("paid")
    if is_behind:
        machines.kill("n2")
        machines.order("without n2")
    else:
        machines.kill()
        machines.start(*machines.names)
        machines.settle()
    machines.kill()
    machines.start("n0", "n1")
    go_on(machines, "n2")
    later = machines.order("later")
    machines.start("n2")
    machines.settle()
    machines.kill("n0")
    assert [machines.order(key, "n2") for key in ("paid", "later")] == [result, later]
    assert not list(machines.dir.glob("*/control/store.*"))


def test_a_majority_that_was_given_up_saves_nothing_while_its_successor_is_away(
    make_machines, later
):
    machines = make_machines(3)
    machines.found()
    machines.kill()
    machines.start("n0")
    accept = machines.hear("n0", TOKEN)[0]
    machines.kill()
    machines.start("n0", options=(accept,))
    machines.hear("n0", "is serving")
    job, result = job_of(machines, "paid", "n0")
    machines.kill()
    machines.start("n1", "n2")
    waiting(machines, "n0")
    with connected(machines.file):
        again = later(lambda: hopstep.submit(uuid.uuid4, key="paid").result(PATIENCE))
        with pytest.raises(GetTimeoutError):
            job.result(20)
        assert not again.done()
        machines.start("n0")
        assert again.result(PATIENCE) == result


def test_only_an_operator_with_the_right_token_ends_the_wait(make_machines, tmp_path):
    machines = make_machines(3)
    machines.found()

    def refusal(*words, cluster=machines.file):
        done = run_hopstep(*words, cluster=cluster, check=False)
        assert done.returncode == 1
        return done.stderr

    words = ["credentials", "issue", "bob", "--role=oncall", "--out", tmp_path / "bob"]
    run_hopstep(*words, cluster=machines.file)
    bobs = tmp_path / "bob/cluster.json"
    assert "waits for no voter" in refusal("recover", "--accept-data-loss=0123abcd")
    machines.kill()
    machines.start("n0", "n1")
    command = waiting(machines, "n2")["command"]
    assert command in refusal("recover", "--accept-data-loss=0123abcd")
    assert "only an operator" in refusal(*command.split()[1:], cluster=bobs)
    assert any(map(has_interim_store, machines.pids().values()))
    assert "cannot drain a voter" in refusal("drain", "n0")
    assert "it is revoked, but" in refusal("credentials", "revoke", "bob")
    machines.start("n2")
    machines.hear("n0", "saving goes on")
    machines.settle()
    eventually(lambda: not any(map(has_interim_store, machines.pids().values())), PATIENCE)
    machines.kill()
    machines.start(*machines.names)
    machines.settle()
    assert "revoked" in refusal("status", cluster=bobs)


@pytest.mark.debugger
def test_jobs_says_that_its_list_may_be_short_while_saving_waits(make_machines):
    machines = make_machines(3)
    machines.found()
    assert run_hopstep("jobs", cluster=machines.file).stderr == ""
    machines.kill()
    machines.start("n0", "n1")
    waiting(machines, "n2")
    said = run_hopstep("jobs", cluster=machines.file).stderr
    assert "may not be listed, while saving waits for n2" in said
