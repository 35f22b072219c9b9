"""An actor ends with the actor that made it, or with the process of the task that did."""

import os
import time

import pytest
from actor_classes import Ledger

import hopstep
from hopstep import get
from hopstep.exceptions import ActorDiedError, RayError
from support import PATIENCE, eventually, is_running, run_script


def make(**options):
    return Ledger.options(max_restarts=-1, **options).remote("made")


@pytest.mark.parametrize("end", ["kill", "drop", "restart"])
def test_it_ends_with_the_actor_that_made_it_unless_it_is_detached(cluster, end):
    maker = Ledger.options(max_restarts=1).remote()
    child, detached = get(maker.apply.remote(lambda: (make(), make(lifetime="detached"))))
    pid = get(child.apply.remote(os.getpid))
    if end != "drop":
        hopstep.kill(maker, no_restart=end == "kill")
    else:
        del maker
    eventually(lambda: not is_running(pid), PATIENCE)
    with pytest.raises(ActorDiedError, match="the actor that made it"):
        get(child.read.remote())
    assert get(detached.read.remote()) == ["made"]
    hopstep.kill(detached)


@hopstep.remote(max_retries=0)
def make_and_end(keeper, end):
    get(keeper.add.remote(make()))
    while end in ("cancel", "force"):
        time.sleep(0.01)
    os._exit(1) if end == "crash" else 1 / 0


@pytest.mark.parametrize("end", ["crash", "force", "cancel", "raise"])
def test_it_ends_with_a_task_only_if_that_loses_its_process(cluster, end):
    keeper = Ledger.remote()
    ref = make_and_end.remote(keeper, end)
    [child] = eventually(lambda: get(keeper.read.remote()), PATIENCE)
    if end in ("cancel", "force"):
        hopstep.cancel(ref, force=end == "force")
    with pytest.raises(RayError):
        get(ref)
    if end in ("cancel", "raise"):
        assert get(child.read.remote()) == ["made"]
    else:
        with pytest.raises(ActorDiedError, match="the task that made it"):
            eventually(lambda: get(child.read.remote()) is None, PATIENCE)


def test_actors_that_hold_each_other_end_with_their_tasks_client(shared_cluster, write_script):
    script = write_script("""
        import os, hopstep

        @hopstep.remote
        class Trainer:
            def meet(self, peer):
                self.peer = peer
                return os.getpid()

        @hopstep.remote
        def train():
            one, other = Trainer.remote(), Trainer.remote()
            return hopstep.get([one.meet.remote(other), other.meet.remote(one)])

        print(*hopstep.get(hopstep.remote(lambda: hopstep.get(train.remote())).remote()))
    """)
    pids = [int(pid) for pid in run_script(script, cluster=shared_cluster).stdout.split()]
    assert len(pids) == 2
    eventually(lambda: not any(map(is_running, pids)), PATIENCE)
