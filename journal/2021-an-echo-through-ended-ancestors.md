# A cancel from above ended ancestors bound a key

Subject: Scheduling, retries and cancelling

**Found by** a model, by reading ([1945](1945-a-cancel-from-above-bound-a-key.md)). The test freezes the node of an ended grandparent during the cancel. Every later `submit` of the key then got `TaskCancelledError`.

**Cause.** The echo turned round at the first ancestor that had ended, and so came back ahead of the cancel.

**Fix.** It climbs the trails down which the cancel comes. The message changes, so the protocol's number is 10.

**Cost.** A task's `submit` with a cancelled or late ref also waits for a silent node on which an ancestor has ended.

**Left,** by reading. If that node is lost, the cancel goes round it and can still come second.

**Tests.** `test_a_cancel_from_above_ended_ancestors_binds_no_key`, and `test_a_task_below_ended_ancestors_can_submit_a_cancelled_ref` for the other side.
