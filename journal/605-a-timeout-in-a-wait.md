# An adoption forgave a child's timeout in a wait, and charged one in a `submit`

Subject: Holds, timeouts and races

**Found by** a model. The first was [left open](413-a-timeout-that-was-no-fault.md), and is now shown on real processes: a child timed out waiting for a grandchild that hung, and its adopted parent then met a deadline that it would miss.
The second is storm 1100140369 at 3ff62c0: a child timed out in a `submit` while the voters had no leader, and a later retry was charged those 24 s.

**Cause.** Every timeout in a wait was put down to a fault, and none in a `submit`.

**Fix.** A timeout is the program's own unless its node has seen a sign of a fault: no lease, or for a wait, any peer that fell silent or was lost since the attempt came.

**Left.** A stall that the waiter's node never notices is now charged, as [one of the task's own machine](610-an-adopted-tasks-stall.md) is. That gives an answer that the same stall can give with no debugger. Forgiving gave one that no run can.

**Tests.** `test_it_brings_along_a_timeout_that_its_child_had_in_a_wait` in `tests/debugger/test_time_after_faults.py`, which fails on 0.4.0, and `an_attempt_that_ends_with_no_lease_may_have_lost_time_to_that` in `crates/sim/src/scenes/adoptions.rs`.
