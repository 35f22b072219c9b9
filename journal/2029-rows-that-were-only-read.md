# Four bugs that had only been read, and one that did not show

Subject: Checks from outside, and users' trials

A model staged each. The four are real, and are expected failures. No fix was built.

| bug | why it stays | test |
|---|---|---|
| Six saved results of 100 MiB end another task of 540 MiB, on a node of 1 GiB | The results would have to be [spilled](1948-saved-results-ended-a-reservation.md) on their way to the store | `test_saved_results_end_no_other_task` |
| Two batches whose parents reserve kept a large reservation out for all of 15 s | If each gave way for the other's children too, they would [wait beside free memory](1950-a-reserving-parent-took-every-turn.md) | `test_a_reservation_passes_two_batches_whose_parents_have_one` |
| A timed log's `rotator` cannot take `flock` on the log | Other machines [see only that lock](1984-a-rollover-waited-for-our-lock.md) | `test_a_timed_logs_rotator_may_lock_it` |
| Records go to a new file after a program renames its rotating log | It looks like another process's rollover | `test_a_rotating_log_that_the_program_renames_gets_later_records` |

**The [ring of two saved jobs](896-what-the-tests-wait-for.md) did not hang.** The suspect was a stop whose probe gets no answer. So each of three nodes was frozen at the pause, for 0.6 or 2 s, at three moments of the timeout.
All 18 runs ended. By reading, a presumed hold asks the job's owner at once, and ends with its answer. The cause is still unknown.
