# A pause timed out the caller of a parent that read its children one by one

Subject: Holds, timeouts and races

**Found by** a model, testing 0.4.0 from outside with a checker of deadlines. A parent does `for ref in refs: get(ref)` on two children of 2 s, and its caller allows 3 s. A breakpoint in the second child
made the caller time out, or lose a race, every time.

**Cause.** The first `get` ends at 2 s, which is a floor on the parent's result. The second sets the parent's clock back to the paused child's, at 0. The executor reported the greater of the two, and the owner ran that
on after the resume. So the children were added, and not overlapped.

**Fix.** A report gives the clock alone. Only the last, which goes with the verdict, includes the floor (`Reading` in `agent/src/race/clock.rs`).

The design that was proposed sends both numbers all the time. That is not needed: a pending result's clock is only a lower bound, and a weaker one changes no outcome. A deadline that the floor alone
has missed is reported when the clock gets there or the result comes, which is later than it could be.

**Test.** `test_children_that_are_read_one_by_one_still_overlap` in `tests/debugger/test_result_times.py` fails on 0.4.0, marked and caught. It also checks that children which do run in a row still miss the deadline.
