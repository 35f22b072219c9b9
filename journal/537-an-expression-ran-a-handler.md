# An expression ran a paused task's signal handler

Subject: Looking at values

**Found by** a model, as what [460](460-an-expression-swallows-a-signal.md) left. On Python 3.12 and later the handler ran during the pause, and one that waits kept the expression from an answer.

**Cause.** `PyFrame_GetVar` words its error for an unbound variable with `repr`, which runs pending handlers.

**Fix.** The tracer no longer calls it. From 3.13 it reads the items of `f_locals`, which is a view there and changes nothing. On 3.12 it reads the frame's slots, as it did on 3.11: the two layouts differ only in where the code is, and that is checked.

Blocking signals would not help, as the handler is already pending. Evaluating on another thread would hide the task's thread-locals.

**Test.** `test_an_expression_runs_no_handler_of_a_paused_task`, run on 3.11 to 3.14.
