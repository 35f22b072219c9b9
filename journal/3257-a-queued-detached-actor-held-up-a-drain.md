# A queued detached actor held up a drain

Subject: Actors and resources

**Found** by model testers. The oldest node never drained while a detached actor waited for a GPU, or while new ones kept being made.

**Cause.** Only an actor whose constructor had returned counted as one that an heir could take.

**Fix.** A will is enough. An heir's claim may then meet no instance, and that used to count as a crash. A node now remembers which instances have run there, and gives any other back at no cost.

**Test.** `test_one_that_waits_for_a_gpu_holds_up_no_drain`.
