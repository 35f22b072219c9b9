# A standby duplicated a paused task

Subject: Adoption and second copies

**Found by** the simulation, in 3 of 40,000 fresh seeds, just after unread tasks had been given standbys. A session attached to such a task. Its owner was lost, and the standby ran it again, unmarked and beside the pause.

**Cause.** A marked task gets no standby, but one that was marked later kept the one that it had.

**Fix.** Marking dismisses it. The peer above is told, so that it reports the loss of the owner again. Those 40,000 seeds then had no duplicate.

**Cost.** Such a task has no standby after a detach either.

**Left.** Four of those seeds break other rules. Two leave a task behind on a node, which is new, and they have not been read. They are among the known seeds.

**Test.** `an_unread_child_loses_its_standby_when_a_session_takes_it`.
