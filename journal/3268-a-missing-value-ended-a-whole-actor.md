# A missing value ended a whole actor

Subject: Actors and resources

**Found** by model testers. A method's `get` of a value with no room, or its `submit` of a lost ref, ended the actor with its state.

**Cause.** Both give up the reader so that it is retried, and the reader was the instance. Only `get` of a lost ref made the exception.

**Fix.** The method gets the error.

**Test.** `test_to_submit_a_lost_ref_fails_only_the_call`. The value with no room was checked by its finder's script alone.
