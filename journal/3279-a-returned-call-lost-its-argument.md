# A returned call lost its argument

Subject: Actors and resources

**Found** by a model tester. A method returned `store.save.remote(price.remote())`, its actor ended, and the row was never saved.

**Cause.** What a returned ref needs is spared at the actor's end, but that search did not go through a call's arguments. It now does.

**Test.** `test_a_returned_call_keeps_its_argument_when_the_actor_ends`.
