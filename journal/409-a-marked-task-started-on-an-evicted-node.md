# An evicted node started a task whose retry was paused

Subject: Adoption and second copies

**Found by** a model, testing 0.4.0 from outside. A marked task was queued on a node that was then cut off and evicted. Its retry stopped at a breakpoint. Six seconds later a slot came free on the old node, which started the first attempt.

**Cause.** Moving a paused thread took a lease or the session's word. Starting a marked attempt took neither.

**Fix.** It takes the same (`fences_start` in `agent/src/fence.rs`). A session holds back a retry for as long as its word lasts, so the two cannot overlap.

| option | verdict |
|---|---|
| Start nothing at all without a lease | Plain tasks would stop whenever the voters have no majority, which they are promised not to. |
| Start no marked task without a lease | Nothing could be debugged while the voters are down. |
| **A lease, or the session's word** | Chosen. |

**Cost.** A node with no lease asks the session once a second while it starts marked tasks. With no majority and a dead debugger, its queued tasks wait as its paused ones do.

**Tests.** The scene `a_node_with_no_lease_starts_a_marked_task_only_on_its_sessions_word`, and `test_an_evicted_node_starts_no_attempt_beside_the_paused_retry` on real processes.

The second fails on 0.4.0. Unmarked attempts are [fenced by their owners](415-an-evicted-node-started-unmarked-work.md).
