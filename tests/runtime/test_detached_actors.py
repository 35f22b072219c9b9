"""A detached actor outlives the node that owns it, and a handle the node that lent it."""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from actor_classes import Ledger, await_file

import hopstep
from hopstep import get
from hopstep.exceptions import ActorDiedError, RayActorError
from support import PATIENCE, eventually, is_running, run_hopstep, run_script


@pytest.fixture
def grown(make_cluster):
    """Its oldest nodes are n0, n1 and n2, in that order."""
    cluster = make_cluster(1, 1, connect=False)
    for names in ["n1"], ["n2"], ["n3", "n4"]:
        cluster.names += names
        cluster.up()
    hopstep.init(cluster.file, node="n4")
    return cluster


def lose(cluster, name, how="kill"):
    cluster.kill(name) if how == "kill" else run_hopstep("drain", name, cluster=cluster)
    eventually(lambda: name not in hopstep.nodes(), PATIENCE)


def detached(node):
    options = Ledger.options(name="ledger", lifetime="detached", max_restarts=1, node=node)
    return options.remote(hopstep.put("first"))


@pytest.mark.parametrize(("how", "node"), [("kill", "n1"), ("drain", "n2")])
def test_it_keeps_its_state_its_name_and_its_restarts(grown, how, node):
    ledger = detached(node)
    assert get(ledger.add.remote("before")) == 2
    lose(grown, "n0", how)
    assert get(ledger.add.remote("after")) == 3
    find = hopstep.remote(lambda: get(hopstep.get_actor("ledger").read.remote()))
    assert get(find.remote()) == ["first", "before", "after"]
    with pytest.raises(RayActorError):
        get(ledger.apply.remote(os._exit, 1))
    assert get(ledger.read.remote()) == ["first"]
    with pytest.raises(ActorDiedError):
        get(ledger.apply.remote(os._exit, 1))


def test_a_kill_reaches_it_while_it_changes_owner(grown):
    ledger = detached("n2")
    assert get(ledger.add.remote("before")) == 2
    lose(grown, "n0")
    hopstep.kill(ledger, no_restart=False)
    assert get(ledger.read.remote()) == ["first"]


GUEST = """
import hopstep, os, signal, sys, time
hopstep.init(node="n1", namespace="shop")
clerk = hopstep.get_actor("clerk")
pid = hopstep.get(clerk.apply.remote(os.getpid))
os.kill(int(sys.argv[1]), signal.SIGKILL)
while "n0" in hopstep.nodes():
    time.sleep(0.05)
os.kill(pid, signal.SIGKILL)
while os.path.exists(f"/proc/{pid}"):
    time.sleep(0.05)
try:
    print(hopstep.get(clerk.apply.remote(os.getpid)) > 0)
except hopstep.exceptions.ActorDiedError:
    print("died")
"""


def test_another_clients_handle_outlives_the_oldest_node(grown, write_script):
    options = {"name": "clerk", "namespace": "shop", "max_restarts": -1, "max_task_retries": -1}
    clerk = Ledger.options(node="n2", **options).remote()
    get(clerk.read.remote())
    assert run_script(write_script(GUEST), grown.pid("n0"), cluster=grown).stdout == "True\n"
    assert get(clerk.read.remote()) == []


SLEEPER = """
import hopstep, os, pathlib, signal, sys, time
hopstep.init(node="n3", namespace="shop")

@hopstep.remote(name="clerk", node="n2")
class Clerk:
    def greet(self):
        return "hello"

clerk, folder = Clerk.remote(), pathlib.Path(sys.argv[1])
hopstep.get(clerk.greet.remote())
(folder / "pid").write_text(str(os.getpid()))
while not (folder / "done").exists():
    time.sleep(0.01)
"""


def test_a_suspended_client_keeps_its_names_when_the_oldest_node_is_lost(
    grown, write_script, tmp_path
):
    greet = hopstep.remote(lambda: get(hopstep.get_actor("clerk", "shop").greet.remote()))
    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as cleanup:
        pool.submit(run_script, write_script(SLEEPER), tmp_path, cluster=grown)
        cleanup.callback((tmp_path / "done").touch)
        file = tmp_path / "pid"
        pid = int(eventually(lambda: file.exists() and file.read_text(), PATIENCE))
        os.kill(pid, signal.SIGSTOP)
        cleanup.callback(os.kill, pid, signal.SIGCONT)
        lose(grown, "n0")
        greeting = greet.remote()
        # This takes as long as owners have to restore their names.
        with pytest.raises(ValueError, match="Failed to look up"):
            hopstep.get_actor("nobody")
        os.kill(pid, signal.SIGCONT)
        assert get(greeting) == "hello"


def test_a_kill_that_is_lost_with_the_owner_is_sent_again(grown):
    ledger = detached("n2")
    pid = get(ledger.apply.remote(os.getpid))
    grown.freeze("n0")
    hopstep.kill(ledger)
    del ledger
    grown.kill("n0")
    eventually(lambda: not is_running(pid), PATIENCE)


def test_it_keeps_its_name_through_the_loss_of_its_heir(grown):
    assert get(detached("n1").read.remote()) == ["first"]
    for owner in "n0", "n2":
        grown.kill(owner)
        assert get(hopstep.get_actor("ledger").read.remote()) == ["first"]


@pytest.mark.parametrize(("node", "others"), [("n0", []), ("n3", ["n3"]), ("n1", ["n1"])])
def test_it_restarts_when_its_instance_and_its_owner_are_lost_together(grown, node, others):
    ledger = detached(node)
    assert get(ledger.add.remote("before")) == 2
    for name in "n0", *others:
        grown.kill(name)
    eventually(lambda: not {"n0", *others} & {*hopstep.nodes()}, PATIENCE)
    assert get(hopstep.get_actor("ledger").read.remote()) == ["first"]
    assert get(ledger.add.remote("after")) == 2
    with pytest.raises(ActorDiedError):
        get(ledger.apply.remote(os._exit, 1))


def test_it_restarts_though_its_owner_is_lost_between_two_instances(grown):
    ledger = detached("n3")
    pid = get(ledger.apply.remote(os.getpid))
    grown.kill("n0")
    os.kill(pid, signal.SIGKILL)
    eventually(lambda: not is_running(pid) and "n0" not in hopstep.nodes(), PATIENCE)
    assert get(ledger.read.remote()) == ["first"]


def test_a_constructor_goes_on_through_the_loss_of_the_owner(grown, tmp_path):
    @hopstep.remote(name="slow", lifetime="detached", node="n3")
    class Slow:
        def __init__(self):
            (tmp_path / "began").mkdir()
            await_file(tmp_path / "go")

    slow = Slow.remote()
    eventually((tmp_path / "began").exists, PATIENCE)
    lose(grown, "n0")
    (tmp_path / "go").touch()
    assert get(slow.__ray_ready__.remote()) is True


def test_one_that_exits_while_it_has_no_owner_is_not_restarted(grown):
    ledger = detached("n3")
    get(ledger.read.remote())
    grown.kill("n0")
    with pytest.raises(ActorDiedError, match="exit_actor"):
        get(ledger.apply.remote(hopstep.actor.exit_actor))
    eventually(lambda: "n0" not in hopstep.nodes(), PATIENCE)
    with pytest.raises(ActorDiedError):
        get(ledger.read.remote())


@pytest.mark.parametrize("name", ["ledger", None])
def test_one_that_is_made_as_the_oldest_node_is_lost_starts(grown, name):
    grown.freeze("n0")
    ledger = Ledger.options(name=name, lifetime="detached").remote("first")
    assert get(ledger.read.remote()) == ["first"]


def test_a_killed_one_does_not_come_back_with_an_heir(grown):
    ledger = detached("n3")
    get(ledger.read.remote())
    hopstep.kill(ledger)
    for owner in "n0", "n1":
        grown.kill(owner)
    with pytest.raises(ValueError, match="Failed to look up"):
        hopstep.get_actor("ledger")


KILLER = """
import hopstep, os, signal, sys
hopstep.init(node="n4", namespace="shop")
ledger = hopstep.get_actor("ledger")
hopstep.get(ledger.read.remote())
os.kill(int(sys.argv[1]), signal.SIGKILL)
hopstep.kill(ledger, no_restart=sys.argv[2] == "True")
os._exit(0)
"""


@pytest.mark.parametrize("no_restart", [True, False])
def test_a_kill_outlasts_both_the_owner_and_the_killer(grown, write_script, no_restart):
    options = {"name": "ledger", "namespace": "shop", "lifetime": "detached", "max_restarts": 1}
    ledger = Ledger.options(node="n3", **options).remote()
    get(ledger.add.remote("before"))
    pid = get(ledger.apply.remote(os.getpid))
    run_script(write_script(KILLER), grown.pid("n0"), no_restart, cluster=grown)
    eventually(lambda: not is_running(pid), PATIENCE)
    if no_restart:
        with pytest.raises(ValueError, match="Failed to look up"):
            hopstep.get_actor("ledger", "shop")
    else:
        assert get(ledger.read.remote()) == []


@pytest.mark.parametrize("maker", ["the client", "a task"])
def test_it_outlives_its_owner_while_it_awaits_an_argument(grown, tmp_path, maker):
    def make():
        first = hopstep.remote(node="n3")(lambda: await_file(tmp_path / "go") or "first").remote()
        options = Ledger.options(name="ledger", lifetime="detached", max_restarts=1, node="n3")
        return options.remote(first)

    ledger = make() if maker == "the client" else get(hopstep.remote(node="n4")(make).remote())
    lose(grown, "n0")
    (tmp_path / "go").touch()
    assert get(ledger.add.remote("second"), timeout=PATIENCE) == 2
    # The next will has the value.
    lose(grown, "n1")
    with pytest.raises(RayActorError):
        get(ledger.apply.remote(os._exit, 1), timeout=PATIENCE)
    assert get(hopstep.get_actor("ledger").read.remote(), timeout=PATIENCE) == ["first"]
