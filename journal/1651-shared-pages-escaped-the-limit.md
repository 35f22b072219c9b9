# Shared pages escaped the limit

Subject: Memory

**Found by** a model that tested da515c39 from outside. A task kept 1,200 MiB in `mmap.mmap(-1, n)` on a node of 512 MiB.

**Cause.** Only anonymous private pages were counted, so that the node's values would not count again for each reader.

**Fix.** A process's part of its writable shared mappings counts too. Workers map values privately, which tells them apart. `smaps` is slow, so it is read only for a process with 4 MiB of shared pages, on a node that may be half full.
Subtracting the node's values from `Pss_Shmem` was rejected, as a worker has touched only some of their pages.

**My first version** counted read-only mappings too. A model that tried it had a task ended for reading another's file in `/dev/shm`, which freed nothing.

**Left.** Another's file counts if it is mapped for writing. A file in `/dev/shm` that no process maps counts only against the machine.

**Tests.** `test_shared_pages_count_towards_a_nodes_memory` and `test_shared_pages_that_a_task_only_reads_are_not_its_own`. `test_a_value_that_a_task_maps_is_counted_once` guards the other side, and passed before too.
