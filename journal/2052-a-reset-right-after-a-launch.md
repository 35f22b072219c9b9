# Python 3.11 missed a reset right after a call that launches (open)

Subject: Module state

**Found by** a model that tested the client with ordinary programs. After `raise_rates(); _table = None; ask()`, tasks had the old rate.

**Cause.** The assignment has no counter, so [a neighbour's](1885-an-old-table.md) stands for it. The one before it was chosen, and the launch inside that call took its tick.

**What failed.** A neighbour with no call in between was put first, which mended that program. But that neighbour comes after the reset, and a line between them can raise. Another model's program caught such an error, and its tasks gave 1111 for 1234. The fix was undone. To watch both neighbours was not tried.

**Tests.** `test_a_reset_right_after_a_call_that_launches_reaches_tasks` is expected to fail on 3.11. `test_a_reset_counts_though_the_next_line_raises` is the program that the fix broke.
