# A will lacked the refs inside a late argument

Subject: Actors and resources

**Found** by a model tester. A detached actor was made from a pending ref whose value held two `put`s. It died at its first restart after two drains, or kept the oldest node from draining.

**Cause.** [A will](3256-a-will-lacked-its-values.md) was drawn up once more when the arguments were ready, and the refs inside those stayed loans.

**Fix.** The owner fetches every ref that the arguments lead to, and draws the will up again as their values come. The instance's node fetches them too.

**Test.** `test_the_refs_in_an_argument_that_was_pending_outlive_their_client`.
