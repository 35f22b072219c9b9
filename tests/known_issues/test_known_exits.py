"""An open bug in a client's exit."""

import signal
import sys

import pytest
from open_bugs import expect, known

from support import run_script

SCRIPT = """
import sys, threading, time, hopstep

class Argument:
    def __reduce__(self):
        has_begun.set()
        while True:
            time.sleep(0.001)

class Slow:
    # Python's end stays open, so the other thread wakes in it.
    def __del__(self, sleep=time.sleep):
        sleep(0.5)

has_begun, sys.modules["slow"] = threading.Event(), Slow()
hopstep.init()
threading.Thread(target=hopstep.put, args=[Argument()], daemon=True).start()
has_begun.wait()
"""


@pytest.mark.skipif(sys.version_info >= (3, 13), reason="later versions may park such a thread")
@known("an ending Python unwinds a daemon thread through the extension's frames")
def test_a_script_exits_cleanly_while_its_daemon_thread_pickles(shared_cluster, write_script):
    code = run_script(write_script(SCRIPT), cluster=shared_cluster, check=False).returncode
    assert code in (0, -signal.SIGABRT, -signal.SIGSEGV)
    expect(code, 0)
