# A task's actors outlived their client

Subject: Actors and resources

**Found** by a model tester. A task made two actors with a GPU each, which held each other's handles. The script exited, and they kept the GPUs until their node stopped.

**Cause.** Such an actor ended only with its last handle, and no news of a departure reached its owner.

**Fix.** A client's shutdown ends the actors that the tasks of its plain jobs have made. Their trails count as broken, so every node hears of it.

**Cost.** An actor that a task has made and given to a detached one must now be detached too. A killed client's are left, as it may only be asleep.

**Test.** `test_actors_that_hold_each_other_end_with_their_tasks_client`.
