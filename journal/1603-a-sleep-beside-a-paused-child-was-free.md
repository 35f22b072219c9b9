# A sleep beside a paused child was free

Subject: Holds, timeouts and races

**Found** by a model that tested 0.4.0. A parent with `timeout=2` launched a child and slept for 4 s. If the child was paused, the parent succeeded.

**Cause.** A parent's own code beside a paused child is not charged, as it may be a poll.

**Fix.** A sleep that is in no loop and no recursion is no poll. The worker reports its start and its end, and it is charged as a wait is. That takes two messages for each such sleep of over 25 ms, in debugged tasks only.

**Still open** for computing, and for sockets, whose other end may be the child (`test_a_parent_that_works_beside_a_paused_child_times_out`).

**Test.** `test_a_timeout_is_charged_for_a_sleep_beside_a_paused_child_but_not_for_a_poll`.
