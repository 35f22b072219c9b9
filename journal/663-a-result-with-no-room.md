# A result with no room failed other tasks

Subject: Refs and large values

**Found by** a model, reading the fix of [338](338-a-batch-of-unknown-size.md). A task returned 300 MiB to a caller whose node had 256 MiB of memory and 16 MiB of disk. A neighbour with no retries failed as "lost with machine".

**Cause.** A verdict went as one message, and a batch that cannot be stored ends its channel.

**Fix.** A verdict of over 4 MiB for another node is encoded and sent in pieces, after a header with the refs that it lends. An owner with no room repays those, and takes `OutOfMemoryError` as that attempt's verdict.

338 left results alone because their place in the channel matters. So these pieces are all queued at once, and nothing overtakes them. A large result still holds up what is behind it.

| other option | verdict |
|---|---|
| Leave the value at the executor, and fetch it | Its loss would need the task to run again after it has been reported done. |
| Send only the results' bytes in pieces | `return put(table)` has its bytes among the returned refs. |
| The same for a returned ref's later value | A later owner that refused it would run the call again and give its receipt, and the ref would have two values. That message, and a borrowed value with refs inside, still end the channel. It could answer that the value was lost, but a task's other results may have been read by then. `test_a_returned_refs_value_with_no_room_harms_no_other_task` is an expected failure. |

**Cost.** One more copy in memory, piece by piece, of each result of over 4 MiB that goes between nodes.

**Test.** `test_a_result_too_large_for_its_callers_node_harms_no_other_task` in `tests/runtime/test_task_leftovers.py`.
