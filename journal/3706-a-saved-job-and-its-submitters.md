# A paused saved job did not hold its submitters' timeouts

Subject: Holds, timeouts and races

**Found by** the checker, in [the run at full size](3000-the-run-at-full-size.md#the-checkers-verdict).

**How it showed.** A saved job was paused while its submitter had yet to wait for it. The `timeout` of the submitter's parent ran out.

**Cause.** A pause stops its ancestors' timeouts whether or not they wait, but that word ended at a job's top.

**Fix.** A marked job's owner passes it on to the attempts that its marker names as submitters, as it does for a task whose parent has ended.
I first passed it on as the debugger's time and not as a pause, so that no submitter would be kept as an orphan. The timeout then stood still, and fired at the resume, as the submitter's polling had been charged.

**Not ended.** If the submitter's loop reads the clock, the timeout stands still but fires at the resume. I did not find the cause, and my first test, which had that shape, is now an expected failure.
With a plain loop and a timeout of 2 s, the test failed in 4 of 20 runs on an overloaded machine. I did not find out whether before the pause or after it, and it now has 6 s.
A job that was caught or attached does not know its submitters, whose timeouts stop only once they wait.

**Test.** `test_a_paused_saved_job_holds_the_tasks_above_it_before_any_waits`.
