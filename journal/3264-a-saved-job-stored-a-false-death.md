# A saved job stored a false death of an actor

Subject: Actors and resources

**Found** by a model tester. `submit` took a function with a handle in a global, or in a `put`, and the key kept `ActorDiedError` for a live actor.

**Cause.** Only direct arguments were checked. A stored handle has no lender to ask.

**Fix.** The gathering of the job's values, which meets every handle, refuses it. It lets through one that the submitter had from the registrar, since a named or detached actor can be found again, and such programs worked.

**Test.** `test_a_saved_job_refuses_a_handle_however_it_comes_unless_it_can_find_the_actor`.
