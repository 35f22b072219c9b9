"""`submit` and `job`."""

import time
import uuid

import pytest
from runtime_tasks import add, announce, block_until, echo, fail, gated, whoami

import hopstep
from hopstep.exceptions import GetTimeoutError, ObjectLostError
from support import eventually, run_script


def test_a_job_takes_arguments_refs_and_options(cluster):
    assert hopstep.submit(add, hopstep.put(1), b=echo.remote(2)).result() == 3
    assert hopstep.submit(lambda boxed: hopstep.get(boxed), [hopstep.put(4)]).result() == [4]
    job = hopstep.submit(whoami.options(node="n3"))
    assert (job.result().node, job.result().job_id) == ("n3", job.id)
    assert hopstep.get(hopstep.submit(lambda: add.remote(5)).result()) == 5
    with pytest.raises(KeyError, match="saved"):
        hopstep.submit(fail, KeyError("saved")).result()


def test_the_same_key_gives_the_same_job(cluster):
    key = str(uuid.uuid4())
    first, second = (hopstep.submit(echo, value, key=key) for value in ("first", "second"))
    assert first.id == second.id and second.result() == "first"
    assert hopstep.submit(echo, "third", key=key).result() == "first"
    assert hopstep.submit(echo, 1).id != hopstep.submit(echo, 1).id


def test_result_times_out_and_the_job_runs_on(cluster, tmp_path):
    job = hopstep.submit(gated, tmp_path / "go", "late")
    with pytest.raises(GetTimeoutError):
        job.result(timeout=0.05)
    (tmp_path / "go").touch()
    assert job.result() == "late"


def poll(job):
    # Longer than a dropped ref takes to be released.
    time.sleep(0.2)
    try:
        return job.result(timeout=0)
    except GetTimeoutError:
        return None


@pytest.mark.parametrize(
    "handle", [lambda job: job, lambda job: hopstep.job(job.id)], ids=["kept", "new"]
)
@pytest.mark.parametrize("is_running", [True, False], ids=["running", "finished"])
def test_polling_finds_a_result(cluster, tmp_path, handle, is_running):
    job = hopstep.submit(gated, tmp_path / "go", "done")
    if is_running:
        assert poll(handle(job)) is None
    (tmp_path / "go").touch()
    if not is_running:
        hopstep.get(hopstep.remote(lambda: job.result()).remote())
        # A result is kept for a poll that has missed it, and now and then the answer overtakes one.
        for _ in range(5):
            if (found := poll(handle(job))) is None:
                break
            assert found == "done"
    assert eventually(lambda: poll(handle(job))) == "done"
    assert poll(handle(job)) == "done"


def test_polling_finds_that_a_job_is_unknown(cluster):
    job = hopstep.job("4000000000000001-2")
    with pytest.raises(ObjectLostError):
        eventually(lambda: poll(job))


def test_unknown_jobs_and_bad_ids(cluster):
    with pytest.raises(ObjectLostError):
        hopstep.job("4000000000000001-1").result()
    with pytest.raises(ValueError, match="not an id"):
        hopstep.job("order-17")
    with pytest.raises(ValueError, match="not a saved job"):
        hopstep.job(hopstep.get(whoami.remote()).job_id).result()


def test_a_job_outlives_its_client_and_any_client_reads_it(cluster, write_script, tmp_path):
    write_script("RATE = 7", "tariff.py")
    script = write_script("""
        import os, sys, time, hopstep, tariff

        @hopstep.remote
        def rate():
            return tariff.RATE

        @hopstep.remote
        def price(gate):
            while not os.path.exists(gate):
                time.sleep(0.01)
            return 6 * hopstep.get(rate.remote())

        print(hopstep.submit(price, sys.argv[1]).id, flush=True)
        os._exit(0)
    """)
    job_id = run_script(script, tmp_path / "go", cluster=cluster).stdout.strip()
    (tmp_path / "go").touch()
    for name in cluster.names:
        hopstep.shutdown()
        hopstep.init(cluster.file, node=name)
        assert hopstep.job(job_id).result() == 42


def test_a_job_outlives_the_node_that_took_and_ran_it(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, node="n1")

    @hopstep.remote(node="n1")
    def slow():
        announce(tmp_path / "started", "")
        block_until(tmp_path / "go")
        return hopstep.current().node

    job = hopstep.submit(slow)
    eventually((tmp_path / "started").exists)
    cluster.wipe("n1")
    (tmp_path / "go").touch()
    assert job.result() in ("n0", "n2")


def test_a_result_survives_a_crash_of_every_node(make_cluster):
    cluster = make_cluster(nodes=3)
    job = hopstep.submit(uuid.uuid4)
    value = job.result()
    cluster.kill(*cluster.names)
    hopstep.shutdown()
    cluster.restart()
    hopstep.init(cluster.file)
    assert job.result() == value


@pytest.mark.parametrize("shares_process", [False, True])
def test_a_task_frees_its_slot_while_its_submit_waits_for_an_argument(make_cluster, shares_process):
    make_cluster(nodes=1, workers=1)

    @hopstep.remote(shares_process=shares_process)
    def submit_a_sum():
        pending = echo.options(shares_process=shares_process).remote(1)
        return hopstep.submit(add, pending, b=2).result()

    assert hopstep.get(submit_a_sum.remote(), timeout=60) == 3


BOOKING = """
import collections, dataclasses, enum, sys
import hopstep, pydantic

class Status(enum.Enum):
    PAID = 1

@dataclasses.dataclass
class Quote:
    price: int
    made = []
    FEE = 1

    def total(self):
        return self.price + self.FEE

class Lane(pydantic.BaseModel):
    name: str

Leg = collections.namedtuple("Leg", "km")

class NoRoute(Exception):
    pass

def pay():
    return Status.PAID, Quote(5), Lane(name="A7"), Leg(3)

def route():
    raise NoRoute("A7")

Quote.made.append(sys.argv[2])
status, quote, lane, leg = hopstep.submit(pay, key=sys.argv[1]).result()
print(status is Status.PAID, quote == Quote(5), lane == Lane(name="A7"), type(leg) is Leg)
try:
    hopstep.submit(route, key=sys.argv[1] + " route").result()
except NoRoute:
    print("caught", quote.total(), *Quote.made)
"""


def test_a_rerun_of_a_script_gets_its_own_classes_from_a_saved_result(cluster, write_script):
    key = uuid.uuid4()

    def run(source, made):
        return run_script(write_script(source), key, made, cluster=cluster).stdout.splitlines()

    assert run(BOOKING, 1) == ["True True True True", "caught 6 1"]
    assert run("EDITED = True\n" + BOOKING, 2) == ["True True True True", "caught 6 2"]
    # Another definition is another class, and the result keeps the one that it was made with.
    for edit in [("+ self.FEE", "- self.FEE"), ("FEE = 1", "FEE = 2")]:
        assert run(BOOKING.replace(*edit), 3) == ["True False True True", "caught 6 3"]


STATUS = """
import enum, sys
import hopstep

Status = enum.{}("Status", {!r})
status = hopstep.submit(lambda: Status.PAID, key=sys.argv[1]).result()
print(status is Status.PAID, status.value)
"""


@pytest.mark.parametrize("kind", ["Enum", "IntEnum"])
def test_a_saved_result_is_of_the_scripts_enum_that_has_gained_members(cluster, write_script, kind):
    key = uuid.uuid4()

    def run(**members):
        return run_script(write_script(STATUS.format(kind, members)), key, cluster=cluster).stdout

    assert run(OPEN=1, PAID=2) == run(LATE=3, PAID=2, OPEN=1) == "True 2\n"
    assert run(OPEN=1, LATE=2, PAID=3) == run(PAID=2, LATE=3) == "False 2\n"


FACTORY = """
import gc, sys
import hopstep

def tariff(rate):
    return type("Tariff", (), {"rates": [rate]})

Tariff = tariff(1)
in_task = hopstep.submit(lambda: tariff(2)(), key=sys.argv[1] + " task").result()
in_client = hopstep.submit(lambda it: it, tariff(3)(), key=sys.argv[1] + " client").result()
earlier = hopstep.put(Tariff())
Tariff = tariff(4)
gc.collect()
print(in_task.rates, in_client.rates, hopstep.get(earlier).rates)
"""


def test_a_class_that_only_shares_a_name_with_the_scripts_stays_itself(cluster, write_script):
    script, key = write_script(FACTORY), uuid.uuid4()
    for _ in range(2):
        assert run_script(script, key, cluster=cluster).stdout == "[2] [3] [1]\n"
