# A leftover retried a task that had been adopted

Subject: Adoption and second copies

**Found by** a model, in the simulation (storm 1100075224 at 3ff62c0). A parent raised, and its retry adopted its child. The old owner had just lost its channel to the child's node, and retried the child. That waited for the pause, ran 5 s after the resume, and a `follow` then stopped the adopted task beside it.

**Cause.** An adoption tells the old owner that its task was replaced, which ends it for good. With the channel lost, the owner never heard.

**Fix.** The session remembers whose attempts it has given away, and abandons a leftover's retry of such a task. Work that still counts is not touched, as it may have to take the task back.

**Cost.** A task id for each adoption, for the life of the session.

**Test.** `a_leftovers_retry_of_a_task_that_has_been_adopted_never_runs` in `crates/session/tests/engine/launches.rs`.
