"""With no fault, no result is thrown away, whoever's refs and handles are in it."""

import contextlib
import subprocess
import sys

import pytest
from actor_classes import Ledger, await_file

import hopstep
from hopstep import get
from hopstep.exceptions import ActorDiedError, ObjectLostError
from support import PATIENCE, eventually

OTHER = """
import sys, time, hopstep
hopstep.init(sys.argv[1], namespace=sys.argv[2])
ledger = hopstep.get_actor("ledger")
{}
print(flush=True)
sys.stdin.read()
"""


@pytest.fixture
def ledger(shared_cluster, tmp_path):
    hopstep.init(shared_cluster.file, namespace=str(tmp_path))
    yield Ledger.options(name="ledger", max_task_retries=3).remote()
    hopstep.shutdown()


@pytest.fixture
def other_client(shared_cluster, tmp_path):
    @contextlib.contextmanager
    def run(line):
        command = sys.executable, "-c", OTHER.format(line), shared_cluster.file, tmp_path
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            assert process.stdout.readline() == b"\n"
            yield

    return run


@hopstep.remote
def take(ledger):
    return get(ledger.__ray_call__.remote(lambda it: it.entries.pop(0))), hopstep.current().attempt


def add_orders(of):
    return f"it = {of}; hopstep.get([ledger.add.remote((n, it)) for n in range(5)])"


def test_a_task_may_return_another_clients_unfinished_ref(ledger, other_client):
    with other_client(add_orders("hopstep.remote(time.sleep).remote(600)")):
        (order, _), attempt = get(take.remote(ledger), timeout=PATIENCE)
    assert (order, attempt) == (0, 1)


def test_a_ref_whose_client_has_exited_raises_where_it_is_read(ledger, other_client):
    with other_client(add_orders("hopstep.put(1)")):
        pass
    (order, ref), attempt = get(take.remote(ledger), timeout=PATIENCE)
    assert (order, attempt) == (0, 1)
    with pytest.raises(ObjectLostError):
        get(ref)


def test_a_dead_handle_spoils_no_result(ledger, other_client):
    with other_client(add_orders("hopstep.remote(type('Worker', (), {})).remote()")):
        pass
    ping = ledger.__ray_call__.remote(lambda it: get(it.entries[0][1].__ray_ready__.remote()))
    with pytest.raises(ActorDiedError):
        get(ping)
    assert [order for order, _ in get(ledger.read.remote())] == [0, 1, 2, 3, 4]
    (order, worker), attempt = get(take.remote(ledger), timeout=PATIENCE)
    assert (order, attempt) == (0, 1)
    with pytest.raises(ActorDiedError):
        get(worker.__ray_ready__.remote())


def test_two_clients_get_one_unfinished_ref_by_one_call_each(ledger, other_client, tmp_path):
    def report(it):
        it.add("call")
        return it.report

    launch = hopstep.remote(await_file).remote
    get(ledger.__ray_call__.remote(lambda it: setattr(it, "report", launch(tmp_path / "go"))))
    with other_client("ref = hopstep.get(ledger.__ray_call__.remote(lambda it: it.report))"):
        ref = get(ledger.__ray_call__.remote(report), timeout=PATIENCE)
        (tmp_path / "go").touch()
        assert get(ref, timeout=PATIENCE) is None
    assert eventually(lambda: get(ledger.read.remote())) == ["call"]
