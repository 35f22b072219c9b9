# A stalled log had its node evicted

Subject: Operating and security

**Found by** a model tester. The leader's disk stalled for 10 s. It was to hand on its lead, but was evicted, and its actor died.

**Cause.** Lines were written on the thread that logged them, so the control thread hung on the line which said that it was handing over. An audit line would have hung the node's loop.

**Fix.** Each log has a thread of its own. Whoever logs waits up to 200 ms for the line to be written, and once that has failed, nobody waits until the backlog has gone.
Never waiting was rejected: an audit line would not be in the file when its command returns, and a kill would lose the last lines.

**Cost.** Up to three more threads, and two switches of thread for each line. In a stall, 16 MiB of lines wait in memory and later ones are dropped.

**Test.** `test_a_node_serves_on_while_its_log_cannot_be_written`.
