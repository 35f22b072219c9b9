# A child's long timeout failed its paused parent

Subject: Holds, timeouts and races

**Found by** a model as a tester. A child with `timeout=600` polled for its paused parent, whose deadline of 2.5 s then passed.

**Cause.** [The rule for such polls](1601-a-child-polled-for-its-paused-parent.md) left out every child with a limit of its own, so that a pause would not keep that from firing.

**Fix.** The word of the pause now carries the ancestor's limit. A child's longer one could not have fired first, so it no longer counts.

**What it broke.** "Could not have fired first" is wrong if the parent returns without waiting. Another model showed such a child outlast its timeout (`test_a_childs_longer_timeout_passes_while_its_parent_is_paused`).
The fix stays, as a false timeout is the worse of the two. The fix left to try keeps the child's own timeout running while its polls are not charged to the parent.

**Test.** `test_a_child_that_polls_for_its_paused_parent_uses_up_no_limit`, with a longer limit.
