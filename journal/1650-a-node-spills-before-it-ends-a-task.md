# A node spills before it ends a task

Subject: Memory

**Found by** a model that tested da515c39 from outside, in three forms. Each time a task within its `memory=` was ended in all four attempts, and 0.5.0 had run it.

| what the node held | of its limit |
|---|---|
| The arguments of 80 failures, whose client had left | 252 of 512 MiB |
| Copies of an idle client's four tables | 400 of 1,024 MiB |
| The arguments of 700 queued children | over 512 of 512 MiB |

**Cause.** Since [1002](1002-millions-of-refs-and-a-nodes-own-memory.md) a node counts its own memory. But all that it could free was workers.

| option | verdict |
|---|---|
| Stop counting the node | In a container the kernel would end it. Not built |
| Scale each store to the limit, and take the sum off what can be reserved | Values alone may have half, so large reservations would be refused. Not built |
| Keep small values in mappings that can be swapped for files | A copy on every task's path, and one live value pins its whole mapping. Not built |
| Write to disk in the node's turn | One argument can have gigabytes. Not built |
| **When memory is short, a thread writes out what the node holds** | Built, in `executor/relief.rs` and `ring/src/spill.rs` |

Memory is short when under a quarter is left, and under 2 GiB. Reservations that are not yet filled count as used. No task is ended while that helps, unless the workers alone are over the limit or the machine is nearly out.
With no disk, unused copies and the inputs of failures are dropped.

**Bytes on the heap** have many holders. The runtime goes through them twice: to list them, and to put each file's bytes in their place, by address.

**A value in a memory file** cannot be replaced so, as a worker may have its name and not yet have opened it. The file on disk takes over the same address and descriptor. The name has the first inode, so the new file ends with that name.
A worker locks a file that it maps, and such a file is not moved: its memory would stay in use, uncounted.

A task with no reservation now ends before any that is within its own. Before, the one nearer to its share went first.

**A task was still ended once,** in a run of the whole suite under load. By reading, a round that found nothing made the node forget that the one before had helped, so an old measurement could end a task. That is mended, and has no test. The disk was nearly full then too, so the cause is not sure.

**Cost.** A round goes through all tasks and values twice, in the node's turns. After one that finds nothing, the next waits 2 s. A node can pass `--memory` for as long as the disk takes. Each mapping costs an `flock`. None of that was timed.

**Left.** Values that running tasks map, those under 512 bytes and the records of tasks stay in memory. Fork servers' own pages are not counted.

**Tests.** `tests/runtime/test_node_spilling.py`. Four tasks also put and checked 5,100 arrays for 35 s, beside a reservation of 60% that came and went, and all were right.
`test_a_nodes_values_count_against_its_memory` asked for the bug. It now gives its node no disk, and values that cannot be fetched again.
