# A rollback undid a revocation while a voter was missing

Subject: Operating and security

**Found by** a model tester. Whole machines were rolled back to before a revocation, and one voter stayed off. The revoked user ran tasks, though the witness had the name and was in reach.

**Cause.** An interim group never looked at the witness.

**Fix.** Its leader exchanges revocations with the witness before it admits a node, and whenever they change. It leaves the mark alone. While the witness is away it cannot know, and tasks go on.

**Test.** `test_a_rollback_undoes_no_revocation_while_a_voter_is_missing`.
