# A returned ref's deadline never passed

Subject: Scheduling, retries and cancelling

**Found by** a model that tested the release from outside. Two of three nodes were killed, so neither was evicted. A returned ref below `deadline=2` had no error after 30 s.

**Cause.** Only the node that made a ref kept its time, so that the ref could not have both a value and an error.

**Fix.** A later owner asks that node each second for a sign of life, and fails the ref if it is silent. Nobody can have read a value, as that takes its receipt. It answers the request for one with "lost", so any value is dropped.
That request may come long after the ref was freed, so the later owner keeps the ref's id for as long as the other node lives.

**The first fix was wrong.** It failed the ref a second after the deadline, silent node or not. A second model suspended a client for 6 s, and 90 MB that had been made in time became an error while their pieces were arriving.

**Left.** A ref that the debugger has touched waits as before, since only its maker knows all the time that pauses took. So does that of a client that reaches no node, which cannot tell who is silent.

**Tests.** `test_a_returned_refs_deadline_passes_while_its_node_is_silent`, and the scene `a_later_owner_that_has_failed_a_ref_for_its_deadline_has_the_makers_value_dropped`.
