# Values used up descriptors, mappings and disk

Subject: Refs and large values

**Found by** a model, testing 0.4.0 from outside. Each took plain use. The budgets for values counted only bytes of memory.

| what ran out | cause | fix |
|---|---|---|
| A node's descriptors, so that it started no worker | One file for each value of 256 KiB | Values get half of the limit. Past that one stays on the heap, and readers get copies. The last eighth is for values of 32 MiB or more. |
| A client's descriptors, so that the script's own `open` failed | The same, past 1 GiB | A client closes the file once it is mapped. Only workers find a file by its descriptor. |
| A client's mappings | One for each array of 16 KiB that `get` returned | Under 4 MiB the copy is on the heap, with the same alignment. |
| A node's disk | Unused copies stayed for ten minutes | When a value would leave too little room, the copies that nothing holds go first. |

Packing values into one file would lift the first limit, but needs an allocator and a way to give space back. A cap on the client's files too was the first plan, and would have kept gigabytes in its memory.

**A wrong first try.** "Too little room" was a quarter of the disk, and a large disk with 10 GB free dropped copies for nothing. It is now 4 GiB at most.

**Tests.** `tests/runtime/test_task_resources.py`.
