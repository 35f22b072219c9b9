# A step and a launch waited for each other

Subject: Adoption and second copies

**Found by** the simulation (1002026244 at 7fa9dcc3), and traced by a model. A job never ended.

**Cause.** A step in an orphan was waiting for a ref. The retry of that ref's task launched the orphan's function at the orphan's depth, and so waited as a possible twin for as long as the step lasted.

**Fix.** A launch that does not stand in the orphan's place waits for 30 s of a step, as a relative does. One in its place has no limit, as that would [end a long `next`](205-a-hold-with-no-gap.md).

**Cost.** If a retry has launched in another order and with other arguments, a step of over 30 s in the orphan fails.

**Test.** `a_launch_out_of_turn_does_not_wait_for_ever_for_an_orphans_step`, in crates/session.
