# An expression swallows a signal that came during the pause

Subject: Looking at values

**Found** by a tester (model-made), on Python 3.12 and later.

**How it showed.** A task's alarm went off while it was paused, and the engineer evaluated something that needs the copy. The task then ran past its alarm, and gave another answer.

**Cause.** The parked thread runs the evaluation, and Python ran the pending handler somewhere inside it. From 3.12 the tracer reads each variable with `PyFrame_GetVar`, and took any error to mean that it is not bound.
Making that `NameError` calls `repr`, which runs handlers.

**Fix.** Only a `NameError` means that now. A failure to fork the copy, which was turned into text, now keeps a handler's exception for the resume, and tries again.

**Left.** On 3.12 and later the handler still runs during the pause, and one that waits keeps the expression from an answer. From 3.13 `f_locals` could be read instead; I did not try it.

**Wrong guesses.** I first mended the script, not knowing the call, by running pending handlers before each evaluation. A tester showed that a handler which waits then hangs the expression on 3.11 too, so that is gone. Then four versions of my test passed on the old code. I blamed the modules that the tests import, `kill` against a timer,
the exception's class and an earlier expression. The script stopped failing when its breakpoint moved one line down, past the last assignment, which gave the cause.

**Test.** `test_an_expression_swallows_no_signal_that_came_in_the_pause`.
