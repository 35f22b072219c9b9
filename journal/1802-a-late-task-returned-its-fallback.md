# A late task returned its fallback after a pause

Subject: Holds, timeouts and races

**Found by** a model as a tester. A paused task's child missed the deadline that it had inherited. After the resume the task caught that error and returned a value. With no debugger it is late.

**Cause.** The wait was charged rightly, which left the task just at its deadline. But the executor [allows debugged work 0.1 s](1593-a-deadline-was-not-charged-for-other-waits.md), so it was in time.

**Fix.** For 0.2 s after a wait has raised for a deadline, that 0.1 s counts against the attempt, though never past the real time.
Failing every task that reads such an error would be wrong, as it may be of a child's own, shorter deadline.
At first that held for the rest of the attempt. Another model showed a task that had handled a child's lateness early, and was then called late 60 ms before its deadline.

**Test.** `test_a_task_that_catches_its_own_deadlines_error_after_a_pause_is_late`.
