# The tracer swallowed signal handlers' exceptions, and cancels

Subject: The tracer and breakpoints

**Found by** a model, testing 0.4.0. With a log point, four of five searches ran on past their alarm, and cancelled tasks never ran `finally`. Marking alone did it too, at launches.

**Cause.** Python runs pending handlers in every `repr`. The tracer took any error there for its own, and dropped it.

**Fix.** Where the tracer drops or shows an error, it first keeps it if it is the task's, and the hook raises it as it returns. An `Exception` is the task's if it has been through
a function that was called with a number and a frame.

| option | verdict |
|---|---|
| Call `tp_repr` directly | Long integers and the trusted code that is Python (enums, UUIDs, pandas) check for signals too. |
| Block signals meanwhile | Another thread takes them, and sets the same flag. |
| Take any error that has been through code outside the trusted packages | Written first, and dropped: pandas parses with dateutil, so a bad date in a condition would have been raised in the task. |
| Compare with `signal.getsignal` | A handler may be any callable, and may have removed itself. |

**Tests.** `test_a_signal_handlers_exception_reaches_the_task`, `test_a_cancel_reaches_a_task_at_a_log_point`.
My first form of the former failed on 3.14, where the alarm escaped a `try` around the loop. Plain Python does that too (4 times in 300), so the loop is now in a function of its own.
