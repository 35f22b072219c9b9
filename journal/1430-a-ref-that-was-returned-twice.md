# A ref that was returned twice was lost with its node

Subject: Scheduling, retries and cancelling

**Found by** a model that tested the release from outside. A module cached a pending ref, and two tasks returned it in turn. The client dropped the first result and held the second. After one kill, `get` raised `ObjectLostError`.

**Cause.** A kept ref passes to its caller with its call only if it has no later owner yet, as two of those could each run the call. The flag for that stayed set after the later owner had dropped the ref. So the second return was a mere loan.

**Fix.** `has_other_line` asks who still has the ref. A later owner keeps its loan for as long as it or any owner after it does, so one with no loan has let go. There are two exceptions: one whose channel was lost, and one to which the ref came back.
A client may also get the ref again while it seems to hold it, as its drop may be on its way. Former owners leave the list of awaited receipts, or their "nobody wants it" would count for the new owner's receipt.

**Left.** While a task on another node holds the ref, a second caller still only borrows it: `test_a_kept_ref_outlives_its_node_while_another_caller_holds_it`.
Making both callers owners was rejected on paper: it trades that clear error for two values. The fix left to try is to append the second caller to the first one's line, by passing its `Inherit` on to that line's end.

**Tried for the two values of an adopted task's ref** ([106](106-receipts-for-returned-refs.md)). Applying `has_other_line` to every pending ref gives the adopter a loan. That broke no rule in 60,000 seeds, which may never reach the case.
It was not kept. By reading, the doomed caller's eviction would then drop the value, so a client could lose a ref with no further fault.
The scene `a_ref_that_an_adopted_task_returns_to_two_callers_is_not_read_on_the_doomed_ones_receipt` now shows that bug. Appending to the line would mend it too.

**Test.** `test_a_kept_ref_outlives_its_node_after_an_earlier_caller_dropped_it`.
