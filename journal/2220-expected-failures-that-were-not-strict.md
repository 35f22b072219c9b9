# Two expected failures that were not strict

Subject: Tests and their reviews

**Found by** a model, on reading: the two tests of [a debugged worker's subprocesses](2110-debugging-ended-a-workers-subprocesses.md) could pass unnoticed, and had never been looped.

**Cause.** On a shared cluster, the caught task might get another worker than the server's. Under load, the server might outlast the wait of 3 s. Neither happened in 20 runs on Python 3.11.

**Fix.** Each has a cluster of its own with one slot, waits up to 30 s for the server's end, and is strict. It no longer dials the port of a server that has ended, which another test may have taken.

**Test.** They, the file's third expected failure and `test_left_running.py` ran 20 times on each of 3.11 and 3.14, beside load. Each had the same outcome every time, and no process was left.
