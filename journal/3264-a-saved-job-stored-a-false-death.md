# A saved job stored a false death of an actor

Subject: Actors and resources

**Found** by a model tester. `submit` took a function with a handle in a global, or in a `put`, and the key kept `ActorDiedError` for a live actor.

**Cause.** Only direct arguments were checked. A stored handle has no lender to ask.

**Fix.** The gathering of the job's values, which meets every handle, refuses it. It lets through that of a named or detached actor, which can be found again, as such programs worked. The owner says which kind it is in what it sends for the handle's value. My first try asked whether the submitter had it from the registrar, and a model tester showed that this refused a task's `submit`.

**Test.** `test_a_saved_job_refuses_a_handle_however_it_comes_unless_it_can_find_the_actor`.
