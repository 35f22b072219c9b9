# A reservation waited behind another client's batch

Subject: Memory

**Found by** a model that tested da515c39 from outside. A batch's tasks each reserved 60% of a node. Another client's one such call had not ended after 80 s.

**Cause.** Slots were shared by user and client, but reservations went by arrival.

**Fix.** Users take turns, and so do each user's clients. The rule for passing stays. What other clients have reserved since a client's last turn counts as having passed it, as their tasks may have arrived earlier. The call now waits 1.0 s, in one run.

Turns are counted in tasks, and not in bytes or seconds.

**Test.** `test_a_reservation_passes_another_clients_batch`.
