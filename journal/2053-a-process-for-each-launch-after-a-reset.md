# On Python 3.11, one reset costs a process for each launch of a loop (open)

Subject: Module state

**Found by** a model that tested the client with ordinary programs. A function reset a table and then launched 60 tasks in a loop. They had 60 processes.

**Cause.** A line with no counter near it is watched by its function's count of calls, and Python adds each loop's turns to that.

**What failed.** Loops that begin after the line were given the jump that counts nothing. Two batches then had two processes. But a function that launches, resets and then loops is seen only by those turns, and its task got the old table. That is worse, so the fix was taken out.

**Tests.** `test_one_reset_before_a_loop_costs_one_process[for]` is expected to fail on 3.11. `test_a_reset_with_no_counter_counts_between_a_launch_and_a_loop` is the program that the fix broke.
