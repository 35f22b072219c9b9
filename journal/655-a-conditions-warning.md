# A condition's warning reached the task

Subject: The tracer and breakpoints

**Found by** a model, testing 0.4.0. A condition that was judged in place put its warning in the task's `catch_warnings(record=True)`, which can change the task's result.

**Cause.** Only parsing and numpy's arithmetic were silenced. Other trusted calls warn too, such as `np.datetime64` of a time with a zone.

**Fix.** While the tracer parses or evaluates in place, the first warning filter ignores all of that thread's warnings. Its pattern is an object that asks which thread is calling,
as pandas' Python code can let other threads run meanwhile. `catch_warnings` would have hidden theirs, and reset the task's record of what it has already warned of.

**Test.** `test_a_conditions_warning_is_not_the_tasks`, in `tests/tracer/test_tracer_corners.py`.
