# A catch gave a call's values to the wrong parameters

Subject: Attach, catch and a session's life

**Found** by a model that tested da515c39. Beneath a decorator that adds an argument, `km > 500` took the call with `km=10`. And `**extras` held the keywords that had gone to named parameters.

**Cause.** A catch is tested before the task is called, so it binds the arguments itself. It bound the outermost call to the innermost function, and did not part the keywords.

**Fix.** Nothing short of running a decorator tells what it passes. Comparing counts would miss one that converts a unit.
So a decorated function is watched like a line, and tested once, on its first. Keywords are parted by name, and a positional-only name goes to the extras.

**Cost.** Such a catch has the cost and the limits of one by line. A call that its decorator answers from a cache does not match.

**Test.** `test_catch_parameters.py`.
