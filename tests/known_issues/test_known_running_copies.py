"""An open bug: a copy that cannot safely stand still runs on beside the paused task."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from open_bugs import expect, known, new_session, result

import hopstep
from support import PATIENCE, eventually
from traces import lines, note, until

pytestmark = pytest.mark.debugger


@known("it may hold what others need, or be another job", always=False)
@pytest.mark.parametrize("kind", ["connected", "shared", "in a pool", "job with a time"])
def test_any_running_copy_stands_still(cluster, tmp_path, kind):
    def work():
        note(tmp_path / "calls", hopstep.current().task_id)
        until((tmp_path / "go").exists)
        note(tmp_path / "booked", hopstep.current().task_id)

    @hopstep.remote(num_cpus=0, shares_process=kind == "shared")
    def fare(address, _time=None):
        with socket.socket() as connection, ThreadPoolExecutor() as pool:
            if kind == "connected":
                connection.connect(address)
            pool.submit(work).result() if kind == "in a pool" else work()

    @hopstep.remote(num_cpus=0, retry_exceptions=True)
    def route(address):
        if kind == "job with a time":
            call = hopstep.submit(fare, address, time.time())
        else:
            call = fare.remote(address).future()
        until((tmp_path / "calls").exists)
        assert hopstep.current().attempt > 1
        call.result()

    with socket.create_server(("127.0.0.1", 0)) as server, new_session() as s:
        ref = route.remote(server.getsockname())
        eventually(lambda: len(lines(tmp_path / "calls")) == 2, PATIENCE, "both calls")
        copy, own = lines(tmp_path / "calls")
        s.pause(own, timeout=PATIENCE)
        note(tmp_path / "go")
        has_run_on = until(lambda: copy in lines(tmp_path / "booked"), 2)
    result(ref)
    expect(has_run_on, False)
