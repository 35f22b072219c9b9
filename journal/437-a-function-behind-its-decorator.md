# `into` and `catch` never landed behind some decorators

Subject: The marker, steps and `follow`

**Found by** a model, testing 0.4.0, with a timeout guard that runs the function on a thread, and with `singledispatch`.

**Cause.** The entry waited for the innermost wrapped code, on the task's own thread.

**Fix.** All of the task's threads wait for it, and the first to come ends the others' wait. A thread that ends does not fail the step. Behind `singledispatch` the entry is the first line of any user code.
Landing in the wrapper would have been simpler, but would show a library's code for each decorated task.

**Tests.** `test_into_and_catch_land_in_a_function_that_its_decorator_runs_on_a_thread`, `test_into_lands_in_the_function_that_singledispatch_chooses`.
