# Idle voters each took a core

Subject: Membership and draining

**Found by** a model, from the load during a run of the tests. It was new, and never released. No test looked at an idle node's CPU.

**Cause.** The loop that decides whether a replica may stand for election had begun to wake on Raft's metrics, and told Raft its decision each time round. Telling wakes Raft, which publishes its metrics.

**Fix.** It tells Raft only of a change.

**Test.** `test_an_idle_voter_uses_next_to_no_cpu` in `tests/cluster/test_node_process.py`. Before the fix a voter used 2.4 s of CPU in 3 s.

The comparison of speed in `docs/benchmarks.md` was made with this bug, so it may overstate what the other fixes cost.
