# A breakpoint in the loop of a module's own thread is passed

Subject: The tracer and breakpoints

**Found** by a tester (model-made), on Python 3.12 and later. 0.4.0 has it too.

**Cause.** Code gets line events once a start of it has been seen. Such a thread was in its loop before the task began, and the fix for a module's threads did not bind the frames that were already running.

**Fix.** A marked task binds its threads' running frames as it begins, as an attach does.

**Test.** `test_a_breakpoint_stops_in_the_loop_of_a_modules_own_thread`.
