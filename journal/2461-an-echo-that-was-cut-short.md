# An echo that was cut short bound a key

Subject: Scheduling, retries and cancelling

**Found by** a model, which tested what [2021](2021-an-echo-through-ended-ancestors.md) had left by reading.

**Wrong guess.** To lose the ended ancestor's node was not enough: 4 of 4 runs left the key free, as the cancel goes round that node at once, and the echo is sent again only after 2 s.
With the cancelled ancestor's node lost too, the cancel never comes. Then 4 of 4 runs bound the key to `TaskCancelledError`.

**Cause.** The echo turned round below a lost node, and its return was taken for proof that no cancel was on its way.

**Fix.** It says that it was cut short. `submit` then raises the argument's error, and saves nothing.

**Cost.** A task that means to submit a cancelled or late ref gets that error instead, if an ancestor's node is lost just then. Its key stays free.

**Test.** `test_a_cancel_from_above_ended_ancestors_binds_no_key[lost]`.
