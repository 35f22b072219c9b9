# A logpoint counted a cancelled `await` twice

Subject: The tracer and breakpoints

**Found by** a model tester, on Python 3.14.

**Cause.** An exception that is thrown into an `await` passes through an instruction of its own, for which Python reports the statement's line again.

**Fix.** A breakpoint does not fire at that instruction.

**Not found.** On 3.11 a logpoint has twice fired for a statement that had not run. I put such a statement in about 2,000 nestings of `try`, `with`, loops and `match`, and Python reported its line in none.

**Test.** `test_a_logpoint_on_an_await_that_times_out_counts_once`.
