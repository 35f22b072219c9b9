# A task that waited for a resume held the queue

Subject: Memory

**Found by** a model, from outside, as a regression. A large marked task waited for a paused one's memory. Small production tasks that fitted waited behind it for the whole pause.

**Cause.** Later tasks leave room for the oldest that waits, though here it could not start before the resume.

**Fix.** They leave room for the oldest that fits beside paused work. Taking the waiter off the list would have lost its place if the session ended meanwhile.

**Test.** `test_a_task_that_waits_for_a_resume_holds_back_none_that_fits`.
