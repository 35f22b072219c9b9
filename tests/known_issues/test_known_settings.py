"""Open bugs: a setting of the client's misses its tasks, or a value is not what it was."""

import pytest
from open_bugs import expect, known

from support import run_script

HEAD = """
import hopstep, logging, sys, warnings
def call(function):
    return function() if "plain" in sys.argv else hopstep.get(hopstep.remote(function).remote())
"""


@pytest.fixture
def compare(shared_cluster, write_script):
    def compare(text):
        script = write_script(HEAD + text)
        plain, tasks = (
            run_script(script, mode, cluster=shared_cluster, cwd=script.parent).stdout
            for mode in ("plain", "tasks")
        )
        assert plain
        expect(tasks, plain)

    return compare


@known("what a pointer leads to is not looked at")
def test_a_change_behind_a_ctypes_handle_reaches_a_task(compare, write_script):
    module = """
        import ctypes
        LIBC = ctypes.CDLL(None)
        LIBC.calloc.restype = ctypes.POINTER(ctypes.c_int)
        RATE = LIBC.calloc(1, 4)
        def rate(): return RATE[0]
    """
    write_script(module, "m.py")
    compare("""
import m
m.RATE[0] = 7
try: print(call(m.rate))
except hopstep.exceptions.StateError: print(m.rate())
""")


@known("a ref can be awaited, but is no future")
def test_asyncio_waits_for_a_ref(shared_cluster, write_script):
    script = write_script("""
        import asyncio, hopstep
        async def main():
            done, _ = await asyncio.wait([hopstep.put(7)])
            print(await done.pop())
        try: asyncio.run(main())
        except AttributeError as error: print(error)
    """)
    expect(run_script(script, cluster=shared_cluster).stdout, "7\n")
