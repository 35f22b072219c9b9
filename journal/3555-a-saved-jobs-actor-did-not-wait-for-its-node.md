# A saved job's actor did not wait for its node

Subject: Saved jobs and their store

**Found by** a model tester. After a power cut, one machine booted 8 s late. A saved job made an actor there with `soft=False`, and stored `ActorDiedError`. A task with that pin waits five minutes.

**Cause.** Placement asked whether the task's job is saved. An actor is a job of its own.

**Fix.** It also asks the tenant, which an actor inherits from its maker.

**Test.** `test_so_does_an_actor_that_a_saved_job_makes`.
