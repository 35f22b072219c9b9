# An adopted task whose ref had been dropped timed out

Subject: Holds, timeouts and races

**Found by** a model, in the simulation (storm 1100108613 at 3ff62c0). A task was adopted after a pause of 29 s. Its child then read one of the retry's refs, which was ready, and got a timeout of 24 s.

**Cause.** An owner keeps a task's time with its result. Nobody held this one's ref, so there was none, and the orphan was never told how much later its adopter was. By its old clock, the retry's ref came 29 s late.

**Fix.** Such an adoption sends the launcher's time.

**Wrong guess.** I expected a parent that drops a paused child's ref and crashes to show it on real processes. That test passed on 0.4.0 too, probably as such a retry begins at its lost attempt's time. It is kept, as it checks both a deadline that is met and one that is missed.

**Test.** `a_launch_whose_ref_was_dropped_tells_the_task_that_it_adopts_its_time` in `crates/sim/src/scenes/adoptions.rs`.
