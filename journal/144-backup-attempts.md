# Backup attempts

Subject: Scheduling, retries and cancelling

An eviction takes over 3 s, since a wrong one costs a node all of its work. Every job with a task on that node waited for it. A wrong
backup costs only one attempt, so it can start far sooner.

| question | answer | why not otherwise |
|---|---|---|
| What starts one? | Its **node** is silent. | A task's lateness needs a model of each function, and a busy node would get more load. |
| How long a silence? | 370 ms, and up to 1 s where answers are usually slow. | A fixed time would be wrong on slow links. |
| Who notices? | The owner pings the nodes that run its tasks, for 5 s after it last placed one. | A node that has acknowledged a task owes no answer. |
| How has the ref one value? | The backup becomes the current attempt, and changes places with the original if that node speaks first. | Two current attempts would double every state of the owner. |
| What of the debugger? | Touched work gets none, and marking a task withdraws its backup. | A stop is already shown only once each ancestor is marked at its owner, so no new message is needed. |
| And a silent gateway? | A client leaves it after the same silence, and until then blames no other node. | It would back up all of its tasks. |

## Measured

A release build, with four local nodes on a shared host whose load average was 58 to 95 on 32 cores. Each figure is the worst of 238
jobs in one run of `hopstep bench --nodes 4 --workers 2 --rate 500 --sessions 0 --duration 6 --fault KIND:NODE@2`. All answers were right.

| | n0, the gateway | n1 | n2 | n3 |
|---|---|---|---|---|
| freeze | 793 ms | 521 ms | 450 ms | 479 ms |
| kill | 485 ms | 154 ms | 209 ms | 378 ms |

On machines that were only busy, with 16 slots and their client confined to two of those cores, no backup began among 40,878 tasks
of 1 ms and 1,170 of 50 ms. That counts attempts that ran, and would miss one that was withdrawn from a queue.
Nothing was measured across real machines, and neither was the cost of the pings.

The simulation calls a node quiet after 375 ms, so its faults bring backups. `crates/sim/src/scenes/backups.rs` has the race with an attach.

## Limits

- An owner that has placed nothing for 5 s stops pinging, so its long tasks wait for the eviction.
- A task of several slots gets none, as it may fit nowhere else.
- A saved job whose owner is lost waits for the eviction, as only the control group can give it another.
