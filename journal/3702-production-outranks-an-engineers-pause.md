# Production outranks an engineer's pause

Subject: Holds, timeouts and races

**The problem.** A paused task keeps its GPUs and its reserved memory. Production that fitted nowhere else waited for the resume, with no limit, although promise 6 says that it runs as if no debugger existed.
`hold=` and `--max-hold` bound only pauses in production's own jobs.

**The rule.** Once an unmarked task has waited for 2 s behind a pause in a job that a session launched, the node releases that pause, as it does for [an actor's callers](3701-what-a-hold-reaches-a-release-reaches.md), and the session gets a `shared_actor` event.
It releases one holder every 100 ms until the task starts. A pause in a production job that was caught or attached is not released, as the engineer chose to stop production there.

| option | verdict |
|---|---|
| Release at once | On a busy cluster a waiter arrives within milliseconds, and leaves for a free node 100 ms later. Nobody could debug a GPU task |
| Release only if no other node has the resource | Every other holder may be paused too |
| Count the wait on the attempt | A waiter goes from node to node, and each attempt is new |
| **Count it by the task's id on each node** | Chosen. A node remembers up to 1,024 such tasks, for 10 s |

**Cost.** Production can still be 2 s late for each pause. On a cluster whose GPUs are all busy for seconds, an engineer's stop in a GPU task does not last.
Memory that a paused task uses without reserving it is bounded only by its share of the node.

**Tests.** `test_production_releases_a_pause_in_an_engineers_own_job`, for a resource and for memory. Seven tests in which production waited for a marked job's pause now catch a production job for that pause.
