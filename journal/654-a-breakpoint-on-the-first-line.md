# An editor's breakpoint on the first line ignored its condition

Subject: Front ends and debugged scripts

**Found by** a model, testing 0.4.0. The script stopped there though the condition was false. Hit counts were ignored too.

**Cause.** A script always stops on entry, where the tracer tested no breakpoint. The adapter showed that stop in place of any breakpoint on the line.

**Fix.** The tracer tests the line's breakpoints, and one that holds stops after the stop on entry, unless a step began there. The adapter's stand-in is gone.
Having the adapter evaluate the condition would have left out hit counts, and the report of a bad condition.

**Cost.** With `stopOnEntry` and a breakpoint on the first statement, there are two stops on that line.

**Test.** `test_a_breakpoint_on_the_first_line_is_as_any_other`, in `tests/front/test_dap_places.py`.
