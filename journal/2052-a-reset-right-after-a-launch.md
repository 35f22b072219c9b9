# Python 3.11 missed a reset right after a call that launches

**Found by** a model that tested the client with ordinary programs. After `raise_rates(); _table = None; ask()`, tasks had the old rate.

**Cause.** The assignment has no counter, so [a neighbour's](1885-an-old-table.md) stands for it. The one before it was chosen, and the launch inside that call took its tick.

**Fix.** A neighbour with no call in between comes first. One beyond the start of a loop comes last, as it would cost a process for each turn.

**Left.** If nothing with a counter follows the reset, it is still missed.

**Test.** `test_a_reset_right_after_a_call_that_launches_reaches_tasks`. Its `pass` case is expected to fail on 3.11.
