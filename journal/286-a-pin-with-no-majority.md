# A pinned task went to a dead node four times

Subject: Scheduling, retries and cancelling

**Found by** a model, testing 0.4.0 from outside. In a cluster of two, a task with `node="n0"` failed 62 s after n0 was killed, while n1 ran other tasks.

**Cause.** A pin held until an eviction, and with no majority none comes. Each new channel to the dead node ended after 15 s, and cost a retry.

**Fix.** A pin also lapses once its node has been quiet until its channel ended, and holds again when the node answers. Not in a client's own
[outage](283-one-outage-used-up-all-retries.md): every node is silent then, and the task would run elsewhere though its node had lived all along.

Letting it lapse as soon as the node is quiet was rejected, as that takes under a second.

**Test.** `test_a_pin_lapses_with_no_majority_to_evict_its_node` in `tests/runtime/test_task_placement.py`.
