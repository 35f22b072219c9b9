# Bursts take turns

Subject: Workers and their processes

## The bug

CI failed `test_a_backtrace_crosses_machines`: a task that was pinned to n1 ran on n0. A model's review traced it to the test before, which leaves 1,000 debug workers. They all exited at the session's end, the node's heartbeat thread got no core for 3 s, and the node was evicted.
The same review showed a second form with no neighbours at all: 1,000 resumed tasks of 0.1 s each evicted a one-core node, and killed production's actor there.

The cause is that slots limit only starts. A resume and an exit take no slot, so their number was bounded only by the limit on pauses.

## The rule

Whatever wakes many workers at once asks `take_turn` (`runtime/src/workers/bursts.rs`) for each. As many may compute as the node has slots.

- A `continue` waits behind the fence, so it is still checked against the lease and its permit when its turn comes. A step never waits.
- After a detach, or at a job's `hold=` limit, the order that wakes each paused task waits in `agent/src/steps/releases.rs`. `detach` returns meanwhile. The task still counts as paused, so its timers and its callers' stay stopped.
- The exits of a session's end, a client's departure and the reaping of idle workers wait too. A worker's minute for exit handlers counts from its turn.

## Options

| option | why not |
|---|---|
| Make debug workers nicer | Only root can undo it, a caught production task would stay slow, and niceness is what starved stops on a full voter ([3060](3060-stops-on-a-full-voter.md)). At nice 10, a thousand workers still outweigh production's by a hundred to one. Reasoned, not tried |
| Delay the messages below the runtime, in the node's driver | A delayed `Move` would pass the fence and take effect after a freeze, when its task may have been retried |
| Have a resumed task take a real slot | A thousand tasks that wait for a lock, which the last in line holds, would never end |
| Queue every exit | Tasks with `max_calls=1` could start faster than their processes exit, and relief from memory counts on prompt exits. Single exits are already paced by the tasks that end |

A turn lasts while any thread of the worker is runnable, by `/proc`, and ends as the task pauses or blocks again. That frees the turns of tasks that sleep on a lock. Tasks that spin on each other would still deadlock, so the nth beyond the slots goes after n² × 10 ms. On one slot with endless tasks that admits 7 in a second and 14 in ten.

At first a node had one line for all. A model tester showed what that did: production stayed paused for 25 s under `--max-hold 2`, behind 20 computing tasks from which another session had detached. Each session now has two lines, one for its own work and one for production's, and exits have theirs. So many sessions together can wake several times the slots.

## Cost and limits

A mass resume takes about as long as the tasks would have taken undebugged. A single `continue` can wait 10 ms behind another of its session on a node of one slot.
Tasks that all sleep after their resume, and then all compute at the same moment, are not held back. An undebugged sleeper keeps its slot, and these do not.

## Tests

`sim/src/scenes/bursts.rs` counts the workers that are woken. `tests/debugger/test_resumes_in_turn.py` failed before the fix, with 24 of 24 tasks computing at once. Any test of the shared cluster now fails, with the nodes' logs, if a node is evicted during it.
