"""A drain beside an actor that is paused."""

import subprocess
import threading

from debuggees import await_file
from debugging import event, kinds, result

import hopstep
from hopstep.debug import Session
from support import HOPSTEP, PATIENCE, environment


def sweep(gate):
    gate.unlink()


@hopstep.remote(node="n3", max_restarts=1)
class Sweeper:
    def begin(self, gate):
        threading.Thread(target=lambda: await_file(gate) or sweep(gate)).start()


def test_a_drain_waits_for_an_idle_actors_paused_thread(make_cluster, gate):
    cluster = make_cluster(4, node="n0")
    with Session() as s:
        s.break_at("sweep")
        with s.marking():
            sweeper = Sweeper.remote()
            result(sweeper.begin.remote(gate))
        gate.touch()
        stop = s.wait(PATIENCE)
        drain = subprocess.Popen([*HOPSTEP, "drain", "n3"], env=environment(cluster))
        event(s, "machine_draining")
        assert stop.eval("gate.exists()") == "True"
        assert "retrying" not in kinds(s)
        stop.resume()
        assert drain.wait(PATIENCE) == 0
