# A breakpoint on a one-line `with` stopped twice

Subject: The tracer and breakpoints

**Found by** a model, on Python 3.12: `with suppress(ValueError): parse(text)` stopped twice each time that a Python function in its body raised.

**Cause.** Statements that share a line are merged, and the merge kept the body's kind. So the line was no longer known as a `with`, and fired on every line event, of which 3.12 has one more for the handler.
The first guess, a wrong cut of the handler's instructions, was wrong: that code was never reached.

**Fix.** A merged statement is a `with` if any part is.

**Test.** The `with` case of `test_a_condition_on_one_line_is_tested_as_on_several`, in `tests/tracer/test_tracer_corners.py`. It shows the bug only on 3.12.
