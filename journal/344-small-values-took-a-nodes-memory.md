# Small values took a node's memory

Subject: Memory

**Found by** a model, testing 0.4.0 from outside. A task put values of 250 KiB, and its node held 2 GiB under `--memory 256MiB`.

**Cause.** Only values from 256 KiB, which get a file each, were counted or moved to disk.

**Fix.** Values from 512 bytes count against the same budget. Past it they are written into files of 2 MiB that many share, and read through a mapping, whose pages the kernel can drop. A file for each would use up descriptors and mappings,
and refusing the `put` would refuse a program that only needs some disk. With no disk either, a value stays in memory, as a large one does.

**Cost.** One allocation for each such value. Past the budget, a write on the node's own thread, and one value that lives on keeps its 2 MiB of disk.

**Test.** `test_small_values_keep_a_node_within_its_memory` in `tests/runtime/test_task_leftovers.py`, which fails on 0.4.0.
