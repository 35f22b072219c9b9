# Queued module states filled the client

Subject: Memory

**Found by** a model, testing the new design of module state. A sweep set one global before each launch, beside a table of 5 MB. 300 launches took 1.9 GB in the client,
against 38 MB on 0.4.0, and nothing blocked.

**Cause.** Each state is a code blob of its own, which the owner keeps until its last task ends. The 512 MiB at which `.remote()` blocks counted only arguments.
A closure for each call had the same gap, in 0.4.0 too. And a large blob that a node had asked for was in memory twice: as stored, and as encoded for the tree of copies.

**Fix.** The sweep of unused blobs, which runs after each 16 MiB that is stored, now adds up those that only unfinished tasks keep. A client counts them as arguments,
and sweeps every 20 ms while they block it. A served blob shares the memory of its encoding.

| option | verdict |
|---|---|
| Charge a blob to each task that names it | 100 tasks of one 10 MB state would block. |
| Charge it to the first such task | That one may end first. |
| Count each blob's tasks | Exact, but every launch pays for it. The present state and live functions would count too, though waiting frees none of them. |
| **Count in the sweep** | Chosen. It can be 16 MiB late. |

The client's driver reads the overload before it settles, so the poll goes on for one turn after the sweep that makes room.

**Not changed.** A task that launches a new large closure in a loop is bounded only by its count of children and their arguments. On a node the sum would include what paused work keeps,
and a pause would then block other jobs' launches.

**Cost.** A client that has over 512 MiB of earlier states or closures in unfinished tasks now waits.

A state was also grown by its last few bytes, which doubled its allocation. The script showed that, with 729 MB after the first fix.

**Test.** `test_what_only_unfinished_tasks_keep_counts_as_their_arguments`, in `tests/runtime/test_task_floods.py`.
