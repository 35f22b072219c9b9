# A parent that polls, and values with no room

Subject: Memory

Five known issues about memory and slots were looked at again. Two are mended, one is narrowed, and two stay open.

**A task that waits for `memory=` beside idle nodes** now moves, by [1060](1060-tasks-that-wait-while-slots-are-free.md). A drain hands it on, unless another node has declined it.

**A parent that polls** now gets its child. [480](480-two-waits-for-memory.md) declined to count a poll as a wait, because the child then starts in memory that its parent may fill. But a parent that waits with a
timeout of 20 ms has that risk already, and the other outcome is a hang. To count every poll would be worse: searchers that each poll a stop signal would let in one more sibling each second.
So a poll counts only if it is for the task's own child, and only for a deeper task of its job. Tests: `test_a_parent_with_a_progress_loop_gets_its_child`, `test_a_task_that_polls_lends_its_memory_to_no_sibling`.

**A value with no room** no longer ends the channel. Every `Value` of over 4 MiB goes in pieces, as verdicts have since [663](663-a-result-with-no-room.md). A borrower's readers get `OutOfMemoryError`, and are tried elsewhere.
A later owner cannot refuse, for 663's reason: the ref would have two outcomes. It drops the pieces, stays pending, and asks again every 5 s. So bystanders are spared, and the value arrives once there is room.
A reader on a node that will never have room still waits with no error, and that stays a known issue. An error needs the earlier owners to drop their value first, which is a new kind of receipt.

## Still open

**Another job's child starts in a waiting task's memory** ([739](739-a-short-wait-lost-a-reservation.md)). With another node that has room, the child now moves there first, unless it is pinned. On one node, two jobs can each hold what the other's child needs,
so one must give way. An order among jobs would halve the cases, and refusing while the holder still gets results would narrow them. Neither closes it, and neither was built.

**Tasks beside a future take no slot** ([672](672-a-future-that-frees-a-slot.md)). Nothing new was found. A limit for each function hangs tasks that wait for each other to begin. Raising that limit at doubling intervals ends the hang,
but makes a barrier of twenty such tasks take hours, where it works at once today.

## A client's pieces were dropped

The first build sent a client's large value with refs inside in pieces too. A node takes pieces only from nodes, so it dropped them, and the reader waited for ever.
The tests of this change sent such values only between nodes. An older test, `test_a_read_only_array_and_one_beside_a_ref_come_back_as_they_went`, hung in all three builds of the whole suite. A client now sends one message, as before.
