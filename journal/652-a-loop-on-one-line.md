# A breakpoint on a loop of one line was tested once

Subject: The tracer and breakpoints

**Found by** a model, testing 0.4.0. `for leg in legs: total += leg` never stopped for the condition `total == 3`.

**Cause.** Breakpoints fired only on line events. From 3.12 a jump within a line is not one, and on 3.11 the tracer filters it out to match.

**Fix.** Such a loop has a site at its jump back, so a condition is tested as often as on the first line of any loop. Code with a breakpoint now gets jump events too, which switch themselves off elsewhere.
Inlined comprehensions and `await` also jump back on that line. The loop's own jump is the last one there, apart from the code for a thrown exception.
Source positions cannot tell them apart where the loop runs over a comprehension. `next` still goes over the whole loop.

The first version also stopped a breakpoint with no condition at each turn. `test_line_breakpoint` refused that: such a line is one statement, and stops once by design.

**Tests.** `test_a_condition_on_one_line_is_tested_as_on_several` and `test_a_condition_on_a_loop_of_one_line_is_tested_at_each_turn`, in `tests/tracer/test_tracer_corners.py`. Run on 3.11 to 3.14.
