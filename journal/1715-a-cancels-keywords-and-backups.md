# A cancel's keywords did not reach a backup's original

Subject: Scheduling, retries and cancelling

**Found by** a model that read the code.

**Cause.** A cancel goes to the current attempt, which is the backup. Once that had answered, the original on the silent node was merely abandoned. If its node came back, it ran its `finally` blocks despite `force`, and ended its children despite `recursive=False`.

**Fix.** The original gets the same cancel.

**Not changed.** The children of an attempt whose node is lost have lost their owner, and end as usual, whatever the keywords were.

**Test.** The scene `an_original_is_cancelled_in_the_same_way_as_its_backup`. It was not staged on real nodes.
