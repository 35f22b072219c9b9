# A pause ran production out of memory

Subject: Memory

**Found by** a model, testing from outside. Two calls with `memory=` of 700 MiB take turns on a node of 1 GiB. With the first paused and using 650 MiB, the second started, and was ended until it had no retries.

**Cause.** Production could borrow all of a paused task's reservation, used or not. By reading, the rules for a stalled node or job would start it too.

**Fix.** Each measurement notes what the processes of paused tasks, and of those above them, use. Only the rest of a reservation is lent, and nothing before the first measurement in the pause, as an earlier one may be too low.
The rules for stalls count the used part against production too.

**Cost.** Production that does not fit beside a paused task's memory waits for the resume. In a shared process, each paused task counts as using all of the process's memory.

**Test.** `test_production_waits_for_memory_that_a_paused_task_uses`.

**The first fix had two races,** and its test failed once in a full run. A measurement could begin before the task filled its memory and arrive after the stop. And the rules for stalls took a task that had not yet been measured in its pause to use nothing,
so production that was already queued started within 40 ms of the stop. The guess that counting only a pause's second measurement would do was wrong on both counts: two can be under way, and the stall rule needs none.

Now a measurement carries its age, and counts for a task only if it began after the task's wait. Until then the whole reservation is in use. The test's new form, with production queued before the stop, failed 6 of 6 runs on the first fix and 0 of 16 on this one.

**Still open.** A task that is paused before it fills its reservation lends nearly all of it. If it resumes while the borrower runs, and both fill theirs, one is ended for memory (`test_a_resumed_task_has_the_memory_that_it_reserved`). None of these was built:

| option | why not |
|---|---|
| Never lend | Production that has `memory=` then waits for every pause, which is the older bug and the commoner case |
| The resume waits for the borrowers | A borrower may run for hours, or wait for the paused task. A detach must free a task at once, and the parents that lent theirs wake on other nodes |
| End the borrower, and charge no retry | It would run twice, also with `max_retries=0` |

The second fix has a cost that a tester found: a parent that polls its paused child, and sleeps in between, is never in a wait, so it lends nothing (`test_a_parent_that_polls_a_paused_child_lends_its_memory`). 0.4.0 did not lend it either. It was kept, as that parent runs, and may fill its reservation at any moment.

Two more of a tester's finds are in [620](620-waiting-for-a-paused-tasks-memory.md).
