"""While a task awaits a ref, the rest of its event loop goes on."""

import asyncio
import os
import signal
import socket
import threading
import time

import pytest

import hopstep
from hopstep.exceptions import TaskCancelledError
from support import eventually

PATIENCE = 60


@hopstep.remote(num_cpus=0)
def echo(value, gate=None):
    while gate and not gate.exists():
        time.sleep(0.005)
    if isinstance(value, Exception):
        raise value
    return value


async def by_timer():
    await asyncio.sleep(0.01)


async def by_thread():
    await asyncio.to_thread(time.sleep, 0.01)


async def by_socket():
    ours, theirs = socket.socketpair()
    with ours, theirs:
        ours.setblocking(False)
        (sender := threading.Timer(0.01, theirs.send, [b"x"])).start()
        await asyncio.get_running_loop().sock_recv(ours, 1)
        sender.join()


async def by_signal():
    loop, heard = asyncio.get_running_loop(), asyncio.Event()
    loop.add_signal_handler(signal.SIGUSR1, heard.set)
    loop.call_later(0.01, os.kill, os.getpid(), signal.SIGUSR1)
    await heard.wait()
    loop.remove_signal_handler(signal.SIGUSR1)


async def by_subprocess():
    await (await asyncio.create_subprocess_exec("true")).wait()


async def by_get():
    hopstep.get(echo.remote(0))


@pytest.mark.parametrize(
    "other", [by_timer, by_thread, by_socket, by_signal, by_subprocess, by_get]
)
def test_the_loop_serves_others_during_an_await(cluster, tmp_path, other):
    @hopstep.remote
    async def parent(gate):
        waiting = asyncio.ensure_future(echo.remote(7, gate))
        await asyncio.sleep(0.01)
        await other()
        assert not waiting.done()
        gate.touch()
        return await waiting + await echo.remote(1)

    assert hopstep.get(parent.remote(tmp_path / "gate"), timeout=PATIENCE) == 8


def test_a_loop_that_never_sleeps_gets_its_values(cluster):
    @hopstep.remote
    async def parent():
        waiting = asyncio.gather(*map(echo.remote, range(500)))
        while not waiting.done():
            await asyncio.sleep(0)
        return waiting.result()

    assert hopstep.get(parent.remote(), timeout=PATIENCE) == list(range(500))


def test_gather_raises_the_first_error_in_time(cluster, tmp_path):
    @hopstep.remote
    async def parent(gate):
        try:
            await asyncio.gather(slow := echo.remote(1, gate), echo.remote(KeyError("lane")))
        except KeyError:
            gate.touch()
            return await slow

    assert hopstep.get(parent.remote(tmp_path / "gate"), timeout=PATIENCE) == 1


def test_a_ref_and_those_inside_it_outlive_awaits_that_were_given_up(cluster):
    @hopstep.remote
    async def parent():
        total = 0
        for number in range(200):
            outer = echo.remote([hopstep.put(number)])
            waiting = asyncio.ensure_future(outer)
            for _ in range(number % 5):
                await asyncio.sleep(0)
                hopstep.wait([outer], timeout=number % 2)
            waiting.cancel()
            total += await (await outer)[0]
        return total

    assert hopstep.get(parent.remote(), timeout=PATIENCE) == sum(range(200))


def test_a_cancel_ends_an_await_and_runs_its_clean_up(cluster, tmp_path):
    @hopstep.remote
    async def parent(folder):
        try:
            asyncio.get_running_loop().call_later(0.01, (folder / "waits").touch)
            await echo.remote(1, folder / "never")
        finally:
            (folder / "ended").touch()

    ref = parent.remote(tmp_path)
    eventually((tmp_path / "waits").exists, PATIENCE)
    hopstep.cancel(ref)
    with pytest.raises(TaskCancelledError):
        hopstep.get(ref, timeout=PATIENCE)
    eventually((tmp_path / "ended").exists, PATIENCE)


def test_an_await_outlasts_its_childs_crash(cluster):
    @hopstep.remote(max_retries=1)
    def fragile(number):
        if number % 10 == 0 and hopstep.current().attempt == 1:
            os._exit(1)
        return number

    @hopstep.remote
    async def parent(first):
        return await asyncio.gather(*map(fragile.remote, range(first, first + 10)))

    rows = hopstep.get([parent.remote(it) for it in range(0, 40, 10)], timeout=PATIENCE)
    assert [it for row in rows for it in row] == list(range(40))
