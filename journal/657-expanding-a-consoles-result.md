# Expanding a console's result failed, or showed another value

Subject: Looking at values

**Found by** a model, testing 0.4.0. In an editor, expanding the result of `a = [1]; a` gave a `SyntaxError`.

**Cause.** A result does not outlive its copy, so expanding it runs its text again, and did so as one expression.
It also used the session's names as they were afterwards: the result of `mine.pop(0)` expanded to the next item's contents.

**Fix.** The adapter keeps the input with the names as they were before it ran, and the tracer runs statements for it in the copy. What they set is not kept a second time.
Evaluating only the last statement would miss what the earlier ones did to the task's own variables.

**Left.** Text that reads a clock or fresh random numbers expands to those of its second run.

**Test.** `test_the_result_of_statements_expands_to_what_it_showed`, in `tests/front/test_dap_places.py`.
