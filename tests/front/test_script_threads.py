"""A script under `hopstep debug` stops on any of its threads, and where an exception ends it."""

import pytest
from front_support import assert_in_order, debug

SERVICE = """
import fastapi, fastapi.testclient, hopstep

app = fastapi.FastAPI()

@hopstep.remote
def price(km):
    return km * 2

@app.get("/quote")
def quote(km: int):
    ref = price.remote(km)
    return hopstep.get(ref)

print("answer", fastapi.testclient.TestClient(app).get("/quote?km=21").json())
"""


def test_a_plain_fastapi_endpoint_stops_and_steps_into_its_task(shared_cluster, write_script):
    commands = "break script.quote\ncontinue\np km\ninto\nfollow\ncontinue\n"
    assert_in_order(
        debug(shared_cluster, commands, write_script(SERVICE)),
        r"Breakpoint 1 in quote at .* on client",
        r"^21$",
        r"Stepped into price",
        r"Followed the result to quote",
        r"answer 42",
    )


THREADS = """
import concurrent.futures, threading, hopstep

@hopstep.remote
def price(km):
    return km * 2

def visit(who):
    return who

def late():
    threading.main_thread().join()
    visit("late")

with concurrent.futures.ThreadPoolExecutor() as pool:
    pool.submit(visit, "pool").result()
called = threading.Event()
future = hopstep.remote(lambda: __import__("time").sleep(0.2)).remote().future()
future.add_done_callback(lambda _: visit("callback") and called.set())
called.wait()
threading.Thread(target=late).start()
"""


def test_pools_callbacks_and_threads_that_outlive_the_main_one_stop(shared_cluster, write_script):
    commands = "break visit\ncontinue\np who\nnext\np who\ncontinue\np who\ncontinue\n"
    assert_in_order(
        debug(shared_cluster, commands, write_script(THREADS)),
        r"^'pool'$",
        r"^'callback'$",
        r"^'late'$",
        r"exited with code 0",
    )


FAILING = """
def rate(km):
    half = km // 2
    return 100 // half

rate(1)
"""


def test_an_uncaught_exception_is_a_post_mortem(shared_cluster, write_script):
    assert_in_order(
        debug(shared_cluster, "continue\np half\nup\ncontinue\n", write_script(FAILING), code=1),
        r"Exception in rate at .*script.py:3 on client",
        r"ZeroDivisionError",
        r"^0$",
        r"<module>",
        r"exited with code 1",
    )


FAILS_IN_A_LIBRARY = """
import json, hopstep

@hopstep.remote
def parse(text):
    return json.loads(text)

hopstep.get(parse.remote("{"))
"""


def test_a_failure_shows_the_users_frame_and_then_the_remote_traceback(
    shared_cluster, write_script
):
    commands = "raise\ncontinue\np text\ncontinue\ncontinue\n"
    assert_in_order(
        debug(shared_cluster, commands, write_script(FAILS_IN_A_LIBRARY), code=1),
        r"Exception in raw_decode",
        r"^#\d +parse at ",
        r"^'\{'$",
        r"Exception in <module>",
        r"^Raised by parse on n\d",
        r"-> hopstep.get",
    )


HEARTBEAT = """
import threading, time

def beat():
    while True:
        time.sleep(0.001)

class Late:
    def __del__(self, sleep=time.sleep):
        sleep(0.1)  # The thread wakes while Python ends.

time.late = Late()
threading.Thread(target=beat, daemon=True).start()
"""


def test_a_script_ends_cleanly_beside_its_daemon_thread(shared_cluster, write_script):
    output = debug(shared_cluster, "continue\n", write_script(HEARTBEAT))
    assert_in_order(output, r"exited with code 0")


HANDED_OFF = """
import asyncio, threading, hopstep

@hopstep.remote
def book(km):
    return km * 120

def on_a_thread(km):
    refs = []
    thread = threading.Thread(target=lambda: refs.append(book.remote(km)))
    thread.start()
    thread.join()
    return refs[0]

async def post(km):
    job = %s
    return job

async def main():
    await asyncio.to_thread(int)
    return await post(10)

job = asyncio.run(main())
print("booked", job.result() if hasattr(job, "result") else hopstep.get(job))
"""


@pytest.mark.parametrize(
    "call", ["await asyncio.to_thread(hopstep.submit, book, km)", "on_a_thread(km)"]
)
def test_into_finds_what_its_line_has_another_thread_launch(shared_cluster, write_script, call):
    commands = "break post\ncontinue\ninto\ncontinue\n"
    assert_in_order(
        debug(shared_cluster, commands, write_script(HANDED_OFF % call)),
        r"Stepped into book",
        r"booked 1200",
    )
