# `stop_on_raise` passed a failure that had stopped nowhere

Subject: The tracer and breakpoints

**Found by** a model, testing 0.4.0. A marked task failed on the error of an unmarked one, or of a child whose result could not be pickled, and nothing stopped.

**Cause.** The tracer passed every `TaskError`, taking it that the error had had its stop where it was raised.

**Fix.** An exception that has had a stop carries that session's id to its readers, in `_shown_to`. Only such a one is passed.
The id, and not a flag, because a saved job's error can be read in a later session.

Asking whether the ref's task was marked would miss a child that failed before `stop_on_raise` was set, and one that failed after its function had returned.

**Left.** A result is pickled after its function's frame has gone, so that failure stops in the first marked reader, and nowhere if there is none.
A made-up frame would show variables that are not the task's.

**Test.** `test_a_failure_stops_once_in_the_first_marked_frame_that_it_ends`, in `tests/tracer/test_tracer_corners.py`.
