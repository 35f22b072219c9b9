# Tasks that needed a paused task's memory

**Found by** a model, testing [598](598-a-pause-ran-production-out-of-memory.md) from outside. A second marked task started in memory that a paused one used, and got `OutOfMemoryError`.
And production that waited for such memory stayed on that node until the resume, beside an idle one. 0.4.0 ran it.

**Cause.** The rules for stalls counted a paused task's memory only against production. Balancing moves only attempts that are queued, and not those that are deferred.

**Fix.** It counts against marked tasks too, unless a step is to land in them. A deferred attempt that does not fit beside paused work is declined, at no cost to its retries.
Its owner tries each other node once, and then sends it to wait on one that could run it. A marked attempt that waits so holds its callers' timers, as a paused one does.

| option | verdict |
|---|---|
| Count a stepping task against marked ones, as against production | A `next` over the `get` of a child that needs its parent's memory would never end |
| Decline as a node that is too small does | Once all have declined, any of them is told to run it or refuse it, so a small one could refuse a task that only had to wait |
| Bounce it to a neighbour | Two nodes with a pause each would pass it to and fro for ever |
| Let it wait with no hold | Its caller's `get` would time out because of a pause |

These were ruled out by reading, and none was built.

**Cost.** A marked task that reserves more than it uses may wait for a resume, where it used to start within two seconds. A task that has settled on one node does not move if another's pause ends first.

**Tests.** `tests/debugger/test_paused_memory.py`. Three of its six cases failed before the fix. The others guard against the first, second and fourth options.
