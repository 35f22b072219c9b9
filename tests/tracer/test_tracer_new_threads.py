"""The tracer looks through a worker's threads while a native library starts more."""

import ctypes
import struct
import time

import hopstep
from hopstep.debug import Session
from support import PATIENCE

SIGEV_THREAD = 2


def test_marked_tasks_start_while_native_threads_call_back(make_cluster):
    def never_called():
        pass

    @hopstep.remote(max_retries=0)
    def price(number):
        if not hasattr(ctypes, "callback"):
            # Each expiry calls back on a new thread, whose state is made without Python's lock.
            ctypes.callback = ctypes.CFUNCTYPE(None, ctypes.c_void_p)(bool)
            address = ctypes.cast(ctypes.callback, ctypes.c_void_p).value
            event = struct.pack("PiiP", 0, 0, SIGEV_THREAD, address).ljust(64, b"\0")
            libc, timer = ctypes.CDLL("librt.so.1"), ctypes.c_void_p()
            assert libc.timer_create(time.CLOCK_MONOTONIC, event, ctypes.byref(timer)) == 0
            every = struct.pack("llll", 0, 500_000, 0, 500_000)
            assert libc.timer_settime(timer, 0, every, None) == 0
        return number

    make_cluster(1, 1)
    with Session() as session:
        session.break_at("never_called")
        with session.marking():
            refs = [price.remote(number) for number in range(8000)]
        assert hopstep.get(refs, timeout=PATIENCE) == list(range(8000))
