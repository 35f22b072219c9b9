"""Once a copy opens a file for writing, its duplicated descriptors of that file no longer share a position, so it reads bytes twice.

--control does not open it for writing.
"""
from _kit import *

DESK = '''
    import os, hopstep

    @hopstep.remote
    def read(path, appends):
        first = os.open(path, os.O_RDONLY)
        second = os.dup(first)
        if appends:
            open(path, "a").close()
        return os.read(first, 2) + os.read(second, 2)
'''


def main():
    import hopstep
    from hopstep.debug import Session
    with cluster() as work, Session() as s:
        desk, _ = load(work, "desk", DESK)
        s.catch("read", copy=True)
        hopstep.get(desk.read.remote(write(work / "rows", "abcd"), not CONTROL))
        ended = run_ended(s, s.wait(20))
    return "copy of read returned b'abcd'" in ended, ended


run(main)
