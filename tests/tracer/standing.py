"""Threads that an import starts, and that work for whichever task comes."""

import _thread
import asyncio
import threading
from multiprocessing.pool import ThreadPool

import hopstep

POOL, LOOP = ThreadPool(1), asyncio.new_event_loop()
threading.Thread(target=LOOP.run_forever, daemon=True).start()

# As if the import had come before any task, this one's thread belongs to none.
FREE_LOOP, _running = asyncio.new_event_loop(), threading.Event()
FREE_LOOP.call_soon(_running.set)
_thread.start_new_thread(threading.Thread(target=FREE_LOOP.run_forever, daemon=True).start, ())
_running.wait()


def rate(km):
    return km * 2


async def fetch_rate(km):
    return rate(km)


async def fetch_rate_in_time(km):
    async def fetch():
        found = rate(km)
        await asyncio.sleep(0.2)
        return found

    return await asyncio.wait_for(fetch(), 3)


@hopstep.remote
def on_loop_in_time():
    return asyncio.run_coroutine_threadsafe(fetch_rate_in_time(21), FREE_LOOP).result()


@hopstep.remote
def on_pool():
    return POOL.map(rate, [21])[0]


@hopstep.remote
def on_loop():
    return asyncio.run_coroutine_threadsafe(fetch_rate(21), LOOP).result()
