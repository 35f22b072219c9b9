# A captured handle kept its actor

Subject: Actors and resources

**Found** by a model tester. A GPU actor whose handle was in a closure ran on after all was collected.

**Cause.** In a worker, the handle's cache of methods raised its ref's count, which reads as a task having kept it. In the client, a cache kept each actor's class with its closures.

**Fix.** The methods are forgotten before the count is judged, and a local class is not cached. Each task that uses a captured handle so builds its methods anew.

**Test.** `test_a_handle_in_a_closure_does_not_keep_its_actor`.
