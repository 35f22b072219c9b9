# A caught backup's original started the same call

Subject: Adoption and second copies

**Found by** a model, in the simulation (storm 1100015789 at 3ff62c0). A node was cut off, and its task got a backup. A catch took the backup's grandchild after half a second. The silent node still had its lease, and started its own copy at 2 s.

**Cause.** An attach withdraws a backup, so no stop should have one above it. But a match's hold gets to the owner first, and makes the backup the only attempt. The order to end the original never arrived.

**Fix.** A caught stop that has a second attempt in its chain is shown once every node has answered, been evicted or been silent for 3 s. A lease lasts 2.5 s, and [after that](415-an-evicted-node-started-unmarked-work.md) the node starts nothing.

| option | verdict |
|---|---|
| Have the owner remember the original's node, and hold back the attach | New state in the runtime and the agent, for what one question from the session settles. |
| Refuse the stop if a node stays silent | [Rejected before](410-silence-is-not-agreement.md): most catches beside a stalled node would be lost. |

**Cost.** A question to every node for each such stop, and up to 3 s while one is silent.

**Left.** What the original had started runs on, as it does with no debugger. So does an original whose node answers the session but not the task's owner.

**Test.** `a_caught_backup_is_shown_once_the_originals_node_has_answered_or_is_evicted` in `crates/session/tests/engine/catches.rs`.
