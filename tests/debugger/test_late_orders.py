"""A step or a resume that raised `MachineLost` does not take effect when it arrives after all."""

import contextlib
import os
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from debuggees import noted, notes
from debugging import at, event, line, result

import hopstep
from hopstep.debug import MachineLost, Session
from support import HOPSTEP, PATIENCE, environment, eventually, run_hopstep, stop_in

MAJORITY = ("n2", "n3", "n4")
"""With these frozen, nobody is evicted."""
every_order = pytest.mark.parametrize("order", ["resume", "next", "follow"])


class Link:
    """A proxy that can hold back what passes through it, and deliver it late."""

    def __init__(self, server):
        self.passes = {"inwards": threading.Event(), "outwards": threading.Event()}
        self.delay = 0
        self.mend()
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self._serve, args=[server], daemon=True).start()

    def mend(self):
        for way in self.passes.values():
            way.set()

    def _serve(self, server):
        while self.listener.fileno() >= 0:
            with contextlib.suppress(OSError):
                caller, _ = self.listener.accept()
                node = socket.create_connection(server)
                for way in [(caller, node, "inwards"), (node, caller, "outwards")]:
                    threading.Thread(target=self._pump, args=way, daemon=True).start()

    def _pump(self, source, sink, way):
        with contextlib.suppress(OSError), source, ThreadPoolExecutor(1) as in_order:
            while chunk := source.recv(1 << 16):
                in_order.submit(self._deliver, chunk, sink, way, time.monotonic() + self.delay)
            in_order.submit(sink.shutdown, socket.SHUT_WR)

    def _deliver(self, chunk, sink, way, due):
        time.sleep(max(0, due - time.monotonic()))
        self.passes[way].wait()
        sink.sendall(chunk)


@pytest.fixture
def link(tmp_path):
    """The only way to a cluster of one node, to which the client is connected."""
    with contextlib.ExitStack() as cleanup:
        # Bound but not listening, the socket keeps the port for the node.
        port = cleanup.enter_context(socket.socket())
        port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        port.bind(("127.0.0.1", 0))
        link = Link(port.getsockname())
        cleanup.enter_context(link.listener)
        cleanup.callback(link.mend)
        outer, inner = (f"127.0.0.1:{it.getsockname()[1]}" for it in (link.listener, port))
        run_hopstep("credentials", "create", "--dir", tmp_path, "--node", f"n0={outer}")
        file = tmp_path / "cluster.json"
        options = ["--name", "n0", "--listen", inner, "--advertise", outer, "--found"]
        command = [*HOPSTEP, "node", *options, "--data-dir", tmp_path / "n0", "--workers", "2"]
        node = subprocess.Popen(command, env=environment(file), start_new_session=True)
        cleanup.enter_context(node)
        cleanup.callback(os.killpg, node.pid, signal.SIGKILL)
        eventually(lambda: run_hopstep("status", cluster=file, check=False).returncode == 0)
        cleanup.callback(hopstep.shutdown)
        hopstep.init(str(file))
        yield link


def assert_still_paused(s, ref, log):
    assert event(s, "machine_back").detail.endswith("is still paused")
    stop = s.wait(PATIENCE)
    time.sleep(0.5)
    assert (stop.line, stop.attempt, notes(log)) == (line("noted"), 1, ["began"])
    stop.next().resume()
    assert (result(ref), notes(log)) == (8, ["began", "ended"])


@every_order
@pytest.mark.parametrize("silent_for", [0, 2.6])
def test_a_machine_that_wakes_just_after_the_error_keeps_its_task(
    make_cluster, log, order, silent_for
):
    cluster = make_cluster(nodes=5, node="n0")
    with Session() as s:
        ref, stop = stop_in(s, at("noted"), noted.options(node="n2"), log, 4)
        cluster.freeze(*MAJORITY)
        time.sleep(silent_for)
        with pytest.raises(MachineLost):
            getattr(stop, order)()
        cluster.thaw(*MAJORITY)
        assert_still_paused(s, ref, log)


@every_order
def test_an_order_that_a_cut_link_delivers_late_does_nothing(link, log, order):
    with Session() as s:
        ref, stop = stop_in(s, at("noted"), noted, log, 4)
        link.passes["inwards"].clear()
        with pytest.raises(MachineLost):
            getattr(stop, order)()
        link.mend()
        assert_still_paused(s, ref, log)


def test_an_order_that_got_through_before_the_silence_is_reported(link, log):
    with Session() as s:
        ref, stop = stop_in(s, at("noted"), noted, log, 4)
        link.passes["outwards"].clear()
        with pytest.raises(MachineLost):
            stop.resume()
        assert notes(log) == ["began", "ended"]
        link.mend()
        assert event(s, "machine_back").detail.endswith("has run on")
        assert result(ref) == 8


@pytest.mark.parametrize("stall", [0.5, 1.5])
def test_a_step_that_is_delayed_but_not_given_up_lands(link, log, stall):
    with Session() as s:
        _, stop = stop_in(s, at("noted"), noted, log, 4)
        link.passes["inwards"].clear()
        threading.Timer(stall, link.mend).start()
        assert (stop.next().eval("doubled"), s.events()) == ("8", [])


def test_a_link_too_slow_for_any_first_order_still_steps(link, log):
    with Session() as s:
        _, stop = stop_in(s, at("noted"), noted, log, 4)
        link.delay = 0.6
        assert stop.next(timeout=PATIENCE).next(timeout=PATIENCE).line == line("noted") + 2
        link.delay = 0
