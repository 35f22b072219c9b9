# Two waits for memory that stay open

Subject: Memory

**Found by** a model, testing the repairs of [735](735-a-step-took-productions-memory.md) from outside. Both fail on 0.4.0 too, and neither loses a result or changes a value.

**A polling parent never gets its child.** Each reserves 600 MiB of 1 GiB. A node starts one task too many only for a job that is stalled, and a task that calls
`wait(timeout=0)` never blocks. The tester met it as a deadlock between a step and production. But the control hung too, and so does a
program with no debugger. Counting a poll as a wait would start the child in memory that a running parent may fill, which is [739](739-a-short-wait-lost-a-reservation.md). It was not built.

**A waiting step stops loans.** Nothing is lent while a step is first in the queue for memory. With loans, later production passed the step for 30 s, and for as long as it kept coming. Without them, production
that fits only by a loan waits until the step starts. Lending only what the step will not need might serve both. It was not built, as each of the last three changes here had broken something else.

**Tests.** `test_a_parent_that_polls_gets_a_child_that_does_not_fit_beside_it` and `test_production_borrows_memory_while_a_step_waits_for_some`, both expected to fail.
