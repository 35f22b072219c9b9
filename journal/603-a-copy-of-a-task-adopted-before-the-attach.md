# A parentless retry copied a task that had been adopted before the attach

Subject: Adoption and second copies

**Found by** a model, in the simulation (storm 1100037687 at 3ff62c0). One session saw a task adopted by a retry, and left. A second attached and stopped below that task. What the failed attempt had left running was then retried, and launched the same call.

**Cause.** A launch whose ancestors are unknown waits for a like stop that is below a retry. That was read from the stop's origin, which is fixed at its launch, when no retry was above it.

**Fix.** A later attempt among the stop's present ancestors counts too.

**Test.** `a_parentless_retry_launches_no_copy_of_a_task_that_was_adopted_before_the_attach` in `crates/session/tests/engine/launches.rs`.
