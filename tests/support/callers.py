"""Which process has dialled a test's relay."""

import contextlib
import ctypes
import os
import socket
import struct
import sys

NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST = 4, 20, 1
# It keeps Python's lock, which beside a busy thread would take 5 ms to get back for each file.
_readlink = ctypes.PyDLL(None).readlink


def inode_of_far_end(near):
    """Asks the kernel for the one socket, as a list of all takes seconds on a busy machine.

    It is 0 if the caller has given up.
    """
    (host, port), (to_host, to_port) = near.getpeername(), near.getsockname()
    ends = struct.pack("!HH16s16s", port, to_port, *map(socket.inet_aton, (host, to_host)))
    any_state, no_cookie = b"\xff" * 4, bytes(4) + b"\xff" * 8
    request = bytes([socket.AF_INET, socket.IPPROTO_TCP, 0, 0]) + any_state + ends + no_cookie
    head = struct.pack("IHHII", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(head + request)
        return int.from_bytes(kernel.recv(1024)[84:88], sys.byteorder)


def owner_of(inode, pids):
    """The name of the process that has this socket, if it is one of `pids`."""
    wanted, text = b"socket:[%d]" % inode, ctypes.create_string_buffer(64)
    for name, pid in pids.items():
        with contextlib.suppress(FileNotFoundError, PermissionError, ProcessLookupError):
            folder = b"/proc/%d/fd/" % pid
            for number in os.listdir(folder):
                size = _readlink(folder + number, text, len(text))
                if size > 0 and text[:size] == wanted:
                    return name
    return None
