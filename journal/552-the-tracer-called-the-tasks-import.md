# The tracer called the task's `__import__`

Subject: The tracer and breakpoints

**Found by** a model, testing 0.5.0 from outside. Under `mock.patch("builtins.__import__")` an expression called the task's mock. In a frame with no builtins it failed with `KeyError: '__import__'`.

**Cause.** `PyImport_Import` takes `__import__` from the running frame, which at a stop is the task's.

**Fix.** All of the tracer's imports call the interpreter's own import directly.

**Test.** `test_an_expression_does_not_call_the_tasks_own_import`.

**The fix first deadlocked a worker.** It passed a list of names, to get a dotted module itself. For a package that runs `_handle_fromlist`, which is Python. On 3.11 its trace event came back to `roots`, whose lock the same thread held.
A task that was attached as it waited then hung, in about two runs of three of an older script. A backtrace showed the cause. The import now passes no names, and takes the module from `sys.modules`, as `PyImport_Import` does.
`test_a_task_that_is_attached_as_it_waits_stops_in_a_fresh_worker` shows it.

**That missed three imports.** The test failed in 15 of 120 runs under load, and was for a time an expected failure. A task's clock looked up `time` and `types` on first use, through the task's `__import__`.
It also kept whatever `time.monotonic` then was. A model found from outside that a stop under `mock.patch("time.monotonic")` made later timeouts in that worker wait for ever, which was new since 0.4.0.

The clock now uses the tracer's import, and takes `time.monotonic` as the extension loads. A test that attaches while the mock is in place then showed the third: PyO3 imports `operator` for its first size hint. That is now done as the extension loads too.

The first test is strict again, and passed 120 of 120 runs under load on each of 3.11 and 3.14. `test_an_attach_calls_nothing_that_the_task_has_replaced` failed every time without the fix. One that only stopped under the mock did not, as the clock's first word usually comes earlier.
