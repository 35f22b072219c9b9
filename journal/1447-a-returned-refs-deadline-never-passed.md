# A returned ref's deadline never passed

**Found by** a model that tested the release from outside. Two of three nodes were killed, so neither was evicted. A returned ref below `deadline=2` had no error after 30 s.

**Cause.** Only the node that made a ref kept its time, so that the ref could not have both a value and an error.

**Fix.** A later owner waits a second more for that node's word, and then fails the ref. Nobody can have read a value, as that takes its receipt. It answers the request for one with "lost", so any value is dropped.
That request may come long after the ref was freed, so the later owner keeps the ref's id for as long as the other node lives.

**Left.** A ref that the debugger has touched waits as before, since only its maker knows all the time that pauses took.

**Tests.** `test_a_returned_refs_deadline_passes_while_its_node_is_silent`, and the scene `a_later_owner_that_has_failed_a_ref_for_its_deadline_has_the_makers_value_dropped`.
