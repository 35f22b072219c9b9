# Tasks that needed a paused task's memory

Subject: Memory

**Found by** a model, testing [598](598-a-pause-ran-production-out-of-memory.md) from outside. A second marked task started in memory that a paused one used, and got `OutOfMemoryError`.
And production that waited for such memory stayed on that node until the resume, beside an idle one. 0.4.0 ran it.

**Cause.** The rules for stalls counted a paused task's memory only against production. Balancing moves only attempts that are queued, and not those that are deferred.

**Fix.** It counts against marked tasks too, unless a step is to land in them. A marked attempt that waits so holds its callers' timers, as a paused one does.
Production that has waited 2 s, and does not fit beside paused work, makes a *detour* to another node, at no cost to its retries. If it has not started there after 2 s it comes back, and so on while the pause lasts.

**The first fix stranded production,** as a model found by testing it. A task left within 40 ms of any pause, and stayed where it came to. After a pause of 1.5 s, eight tasks waited behind another node's long task while their first node was idle.
It also moved marked tasks. They now stay, as nothing would hold their callers' timers on a detour.

| option | verdict |
|---|---|
| Count a stepping task against marked ones, as against production | A `next` over the `get` of a child that needs its parent's memory would never end |
| Decline as a node that is too small does | Once all have declined, any of them is told to run it or refuse it, so a small one could refuse a task that only had to wait |
| Only wait longer before leaving | A longer pause would strand it all the same |
| Let a marked task wait with no hold | Its caller's `get` would time out because of a pause |

These were ruled out by reading, and none was built.

**Cost.** A marked task that reserves more than it uses may wait for a resume, where it used to start within two seconds. While no node has room, a production task is sent again every 2 s, and goes to the back of each queue.

**Tests.** `tests/debugger/test_paused_memory.py`. Two of its six failed before the first fix, and one before the second. The others guard against the first, second and fourth options.

**It also held up a step,** as another model found. A stepping parent still counted against its own child once any other child was paused. It no longer does (`test_so_does_a_step_beside_another_child_that_is_paused`). After a `continue`, that child still waits for the other's resume.
