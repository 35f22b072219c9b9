# A breakpoint in `finally` was passed when the `try` raised

Subject: The tracer and breakpoints

**Found by** a model, by counting the executions of generated statements on 0.4.0. It took a statement of two lines, or a `with`.

**Cause.** Python compiles a `finally` block once for each way out. Copies that lay side by side were taken for one, and a `with` had only its first.

**Fix.** A new copy begins where a handler begins with the statement's first position. A `with` has a site in each copy that enters a context manager.
The position alone would not do: a large dict repeats it, and in newer Pythons the exit of `with lock:` has that of its start.

**Test.** `test_a_breakpoint_in_finally_stops_once_however_the_try_ends`.
My first form of its two-line case passed on 0.4.0, as a `with` around the `try` kept the copies apart.
