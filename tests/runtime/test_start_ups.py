"""The time that a task waits for a descendant's start-up does not count against its `timeout`."""

import importlib
import sys

import pytest

import hopstep
from hopstep.exceptions import DeadlineExceededError, GetTimeoutError, TaskTimeoutError
from support import PATIENCE, launch, run_script
from traces import lines

TIMEOUT = 2
MODULE = """
import os, pathlib, time, hopstep

folder = pathlib.Path({folder!r})
if (folder / "slow").exists():
    pathlib.Path(folder, f"importing in {{os.getpid()}}").touch()
    time.sleep({seconds})
    pathlib.Path(folder, f"imported in {{os.getpid()}}").touch()

@hopstep.remote(node="n1")
def price(km, seconds=0):
    with open(folder / "calls", "a") as calls:
        print(km, os.getpid(), file=calls)
    time.sleep(seconds)
    return 2 * km
"""


@pytest.fixture
def price(cluster, tmp_path, monkeypatch):
    """A task whose module takes longer than `TIMEOUT` to import in a worker."""
    text = MODULE.format(folder=str(tmp_path), seconds=TIMEOUT + 1)
    (tmp_path / "code").mkdir()
    (tmp_path / "code" / "slow_rates.py").write_text(text)
    monkeypatch.syspath_prepend(tmp_path / "code")
    module = importlib.import_module("slow_rates")
    (tmp_path / "slow").touch()
    yield module.price
    del sys.modules["slow_rates"]


def caller(body, **options):
    return hopstep.remote(**{"node": "n0", "max_retries": 0, "timeout": TIMEOUT} | options)(body)


def result(ref):
    return hopstep.get(ref, timeout=PATIENCE)


def relay(body):
    return caller(body, node="n2", timeout=None).remote()


WAYS = {
    "child": lambda price: hopstep.get(price.remote(21)),
    "timed child": lambda price: hopstep.get(price.options(timeout=TIMEOUT).remote(21)),
    "grandchild": lambda price: hopstep.get(relay(lambda: hopstep.get(price.remote(21)))),
    "returned ref": lambda price: hopstep.get(hopstep.get(relay(lambda: price.remote(21)))),
    "argument": lambda price: hopstep.get(hopstep.remote(lambda x: x).remote(price.remote(21))),
}


@pytest.mark.parametrize("way", WAYS)
def test_a_timeout_leaves_out_a_descendants_import(price, way):
    assert result(caller(lambda: WAYS[way](price)).remote()) == 42


@pytest.mark.debugger
def test_a_marked_tasks_timeout_does_too(price):
    from hopstep.debug import Session

    with Session() as s:
        assert result(launch(s, caller(lambda: hopstep.get(price.remote(21))))) == 42


def test_the_descendants_own_work_still_counts(price, tmp_path):
    parent = caller(lambda: hopstep.get([price.remote(km, TIMEOUT + 1) for km in (1, 2)]))
    with pytest.raises(TaskTimeoutError):
        result(parent.remote())
    assert lines(tmp_path / "calls")


def test_a_deadline_and_a_gets_timeout_count_the_import(price):
    with pytest.raises(GetTimeoutError):
        result(caller(lambda: hopstep.get(price.remote(1), timeout=0.5)).remote())
    late = caller(lambda: hopstep.get(price.options(node="n2").remote(1)), deadline=TIMEOUT)
    with pytest.raises(DeadlineExceededError):
        result(late.remote())


def test_a_timeout_leaves_a_loading_process_to_finish(make_cluster, write_script, tmp_path):
    text = MODULE.format(folder=str(tmp_path), seconds=TIMEOUT + 1)
    write_script(text, "code/slow_rates.py")
    script = """
        import time, hopstep
        from slow_rates import folder, price
        (folder / "slow").touch()

        @hopstep.remote(node="n0", timeout=2, max_retries=0)
        def works():
            price.remote(1)
            time.sleep(60)

        try:
            hopstep.get(works.remote())
        except hopstep.exceptions.TaskTimeoutError:
            while len(list(folder.glob("imported in *"))) < 2:
                time.sleep(0.02)
            hopstep.get(price.remote(2))
    """
    cluster = make_cluster(2, 1, connect=False)
    run_script(write_script(script, "code/script.py"), cluster=cluster, timeout=PATIENCE)
    # The parent's process has imported the module too.
    importers = [it.name.split()[-1] for it in tmp_path.glob("importing in *")]
    [(km, pid)] = map(str.split, lines(tmp_path / "calls"))
    assert (len(importers), km) == (2, "2") and pid in importers


SERVICE = """
import time, hopstep

if hopstep.is_initialized():
    time.sleep(1)

@hopstep.remote
def rate():
    return 1

@hopstep.remote
def quote(levels):
    return hopstep.get(quote.remote(levels - 1) if levels > 1 else rate.remote())
"""
IMPATIENT = """
import hopstep, service

for _ in range(40):
    if ready := hopstep.wait([ref := service.rate.remote()], timeout=0.5)[0]:
        break
    hopstep.cancel(ref)
print(hopstep.get(ready))
"""
HURRIED = """
import time, hopstep, service

for _ in range(20):
    try:
        print(hopstep.get(service.quote.options(deadline=0.9).remote(1)))
        break
    except hopstep.exceptions.DeadlineExceededError:
        # So that jobs do not overlap, which would warm several processes at once.
        time.sleep(1)
"""


@pytest.mark.parametrize(
    ("caller", "printed"), [(IMPATIENT, "[1]\n"), (HURRIED, "1\n")], ids=["cancel", "deadline"]
)
def test_a_caller_that_gives_up_sooner_than_an_import_ends_is_served(
    make_cluster, write_script, caller, printed
):
    write_script(SERVICE, "service.py")
    done = run_script(write_script(caller), cluster=make_cluster(1, 1, connect=False))
    assert done.stdout == printed


HUNG_CACHE = """
import os, pathlib, hopstep

@hopstep.remote
def price(data):
    # Each file that this process could write there is a pipe, whose opening waits for ever.
    [cache] = pathlib.Path(data).rglob("bytecode")
    for number in range(1 << 14):
        os.mkfifo(cache / f"{number}.{os.getpid()}")
    return __import__("rates").RATE

if __name__ == "__main__":
    import sys, rates, other
    hopstep.get(hopstep.remote(other.get_rate).remote())
    print(hopstep.get(price.remote(sys.argv[1]), timeout=30))
"""


def test_a_write_to_the_cache_of_bytecode_that_hangs_holds_no_task(make_cluster, write_script):
    cluster = make_cluster(1, 1, connect=False)
    write_script("RATE = 7", "rates.py")
    write_script("def get_rate(): pass", "other.py")
    assert run_script(write_script(HUNG_CACHE), cluster.dir, cluster=cluster).stdout == "7\n"


HANGING = """
import os, time, hopstep

if hopstep.is_initialized():
    open(f"{os.path.dirname(__file__)}/importing in {os.getpid()}", "w").close()
    time.sleep(600)

def rate():
    return 1
"""
CANCELLING = """
import pathlib, sys, time, hopstep, psutil, hanging

def importing():
    return [int(it.name.split()[-1]) for it in pathlib.Path(sys.argv[1]).glob("importing in *")]

for batch in 1, 2:
    refs = [hopstep.remote(hanging.rate).remote() for _ in range(2)]
    while len(importing()) < 2 * batch:
        time.sleep(0.01)
    # The turn that answers this also hears of the imports.
    hopstep.available_resources()
    for ref in refs:
        hopstep.cancel(ref)
    hopstep.wait(refs, num_returns=2)
# It needs both slots.
hopstep.get(hopstep.remote(num_cpus=2)(abs).remote(1))
while (left := sum(map(psutil.pid_exists, importing()))) > 1:
    time.sleep(0.01)
print(left)
"""


def test_one_cancelled_import_goes_on_and_takes_no_slot(make_cluster, write_script, tmp_path):
    write_script(HANGING.replace("{os.path.dirname(__file__)}", str(tmp_path)), "hanging.py")
    cluster = make_cluster(1, 2, connect=False)
    assert run_script(write_script(CANCELLING), tmp_path, cluster=cluster).stdout == "1\n"
