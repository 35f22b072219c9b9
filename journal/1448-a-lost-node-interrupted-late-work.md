# A lost node interrupted late work

Subject: Scheduling, retries and cancelling

**Found by** a model that tested the release from outside. A request missed its deadline, and its node then died. A grandchild on a healthy node got `KeyboardInterrupt` with half of its rows written.

**Cause.** One flag stood for both "late" and "cancelled", and the loss of a cancelled task's node repeats its cancel everywhere.

**Fix.** An owner keeps a user's cancel, with its keywords, apart from that flag ([1439](1439-cancels-by-trail-and-lineage.md)).

**Test.** `test_the_loss_of_a_late_tasks_node_interrupts_nothing_below_it`.
