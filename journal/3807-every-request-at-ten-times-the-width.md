# Every request at ten times the width

Subject: Scale

Seven bugs had one shape, which was a pass through everything for each event ([3151](3151-a-wide-wait-beside-a-pause.md), [3152](3152-many-waiters-for-a-resource.md)). To find the rest of the kind, a model ran 31 kinds of request and fault on jobs of 150,000 tasks or refs, marked and not. It logged each node's turns by their time on a core, with a profile beside them. The figures are one run each of a development build on busy cores.

## What grew faster than the job

| request | longest turn; all long turns | cause | fix |
|---|---|---|---|
| Cancels of queued tasks in a random order | 4.7 s; 10 s | Each searched its queue | One that is not near an end is noted and passed over. The queue is swept when an eighth is such |
| `as_completed` on 75,000 futures, marked | 9.2 s; 67 s, and it did not end | Each result dated every open future | A long list rests for 2 µs a future between looks, as a long `wait` does |
| `gather` of as many, marked | 0.3 s; 9 s | The same loop, with nothing to do in it | It is skipped |
| Cancels of 75,000 awaits of one ref | 0.2 s; 7 s | Each searched that ref's waiters | A long list is swept at random, 32 waiters for each that ends |
| Cancels of 75,000 borrowed refs | 0.2 s; 9 s | Each went through every loan of every attempt | Only a ref that has had two owners is looked for, as in `lend_to_child` |

Afterwards the longest turns of the first, fourth and fifth were 44 ms, under 10 ms and 116 ms. `as_completed` ended in about a minute, with no turn over 143 ms, but its looks still took 19 s in all. `gather` was not run again.

The sweep also takes out tasks that have ended, which used to stay on a pending ref, 24 bytes each. A count of the ended ones would be exact, but would grow every object.

## What was one long pass

| request | longest turn | now |
|---|---|---|
| An attach | 1.1 s, or 2.8 s with the children on the same node | [In slices](3808-an-attach-in-slices.md) |
| One result or loss that frees many tasks | 0.5 s, or 1.7 s marked | A turn places 4,096 |
| A timed `get`, or a `wait` | 0.1 s, or 0.5 s marked | The worker first polls a list of over 16,000 in parts, and sends only what is not ready. A debugged or recorded task does not, as its waits go by when each result would have come |
| A parent's cancel, or a lost peer | 0.2 to 0.8 s, or up to 2.4 s marked | As before |
| A call or a value with that many refs | 0.1 to 0.6 s, or 1.9 s marked | As before |

A budget for all of `settle` was considered. A hold or a result that waits in the inbox must come before the timer that it stops, so timers would have to wait with it, and every other client's work behind them. Slices of a cancel or a loss leave tasks that are doomed but can still start, or that name a channel which has since been opened again. Those passes are bounded by the 200,000 tasks that a node may own, at a few seconds, against the 10 s after which it counts as stuck. So they stay.

## The count

`assert_linear` counts allocations, and four of these five were searches, which allocate nothing. Counting visits to the tables would have missed the queue and the waiters. So `sim/src/scenes/wide_jobs.rs` runs each kind at 1,024 and at 32,768 tasks, and compares the thread's time for each task, with a margin of four times and three tries. Slices are counted exactly, by the messages of the longest turn.
