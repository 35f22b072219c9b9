# A waiter for a paused task's GPU spent its time elsewhere

Subject: Holds, timeouts and races

**Found by** a model tester.

**How it showed.** One node's GPU was a paused task's, and an actor had the other node's for good. A sibling of the paused task missed its deadline during the pause.

**Cause.** A task that waits for a resource tries another node every 100 ms. Its timers stood still only beside the paused holder.

**Fix.** A debugged waiter that a pause holds stays where it is. Its node asks the others what they have free, and passes it on only to one that has enough.

**Not changed.** Production's waiters still try other nodes blindly, and that time counts. A node whose GPUs pass from task to task is seldom free when asked, and they would starve beside it.

**Test.** `test_a_waiter_stays_by_a_paused_holder_until_another_node_is_free`.
