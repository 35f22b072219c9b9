# Pins in a zone that is cut off

Subject: Scheduling, retries and cancelling

**Found by** the history checker, as 10 of 32 real machines were cut off for 45 s. After 33 s, nodes of that zone ran tasks that were pinned to live nodes outside it. No answer was wrong.
It showed twice with da515c39. I took that for the fault that [1140](1140-pins-on-a-cut-off-node-and-a-loading-twin.md) had just mended, but with that fix it showed three times.

**Cause.** A node with no lease starts such a task if its owner answers, and the owner was in the same zone. The node also asked only if it had itself found the pinned node silent, and a neighbour that is handed the task has not.

| option | verdict |
|---|---|
| Pass the question up from owner to owner | It needs a new message, and a parent that has ended breaks the chain. Not built. |
| **Ask the job's client, for any task that is pinned to another member** | Chosen. A node that has never heard from the client finds it through its neighbours. |

**What is left.** Tasks with no pin still take any owner's word. So a zone that is cut off goes on with the jobs that it had, while they are also retried outside.

**Tests.** `crates/sim/src/scenes/pins.rs`, and `test_a_pin_lapses_on_a_node_that_the_client_has_never_spoken_to` for a majority that is really dead.
