"""A cluster whose nodes are refused a system call, as some containers' filters refuse it."""

import ctypes
import errno
import struct
from concurrent.futures import ThreadPoolExecutor

from .cluster import Cluster

PTRACE, FANOTIFY_INIT, SECCOMP = 101, 300, 317
PR_SET_SECCOMP, PR_SET_NO_NEW_PRIVS, SECCOMP_MODE_FILTER = 22, 38, 2
LOAD_NUMBER, IF_EQUAL, RETURN = 0x20, 0x15, 0x06
FAIL, ALLOW = 0x0005_0000, 0x7FFF_0000


def _refuse(call: int) -> None:
    """To this thread, and all that it starts."""
    steps = [
        (LOAD_NUMBER, 0, 0, 0),
        (IF_EQUAL, 0, 1, call),
        (RETURN, 0, 0, FAIL | errno.EPERM),
        (RETURN, 0, 0, ALLOW),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in steps))
    prctl, zero = ctypes.CDLL(None).prctl, ctypes.c_long(0)
    assert prctl(PR_SET_NO_NEW_PRIVS, ctypes.c_long(1), zero, zero, zero) == 0
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    assert prctl(PR_SET_SECCOMP, ctypes.c_long(SECCOMP_MODE_FILTER), program) == 0


class UntraceableCluster(Cluster):
    refused = PTRACE

    def up(self) -> None:
        with ThreadPoolExecutor(1, initializer=_refuse, initargs=(self.refused,)) as thread:
            thread.submit(super().up).result()


class UnconfinableCluster(UntraceableCluster):
    refused = SECCOMP


class UnwatchedCluster(UntraceableCluster):
    refused = FANOTIFY_INIT
