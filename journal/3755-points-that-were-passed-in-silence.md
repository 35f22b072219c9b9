# Breakpoints and catches that were passed in silence

Subject: The tracer and breakpoints

**Found by** model testers of earlier releases, and listed as known issues.

| what was passed | cause | now |
|---|---|---|
| A catch on a line of a done-callback | Threads with names were taken for hopstep's own, though this one works for the task | It is caught |
| A catch whose condition calls `max`, in a call with the keyword `max` | A method's extra keywords hid the built-ins | A keyword hides no name that a condition calls. `id == 3` still means the keyword |
| A breakpoint in `__setstate__` or `__reduce__` | No thread stops inside hopstep's own calls | An event |
| A catch on 3.11, beside a deep thread or another tool's evaluator | The process has one evaluator, and it is taken away | An event. Tracing every thread instead would slow production many times over |
| A catch of a task that another session has | A node tests no catch on it | An event |
| A catch on a node that is out of touch, or that it has not reached | The node suspends it, so that production does not wait | An event |
| A new breakpoint, by a child of a task on a node that lacks it | The event spoke only of tasks on that node | It names their children too |

Each reason is given once for each catch, however many nodes have it.

**Left.** After an attach to a shared process, a thread of no task passes breakpoints. To see it on 3.11, production's threads there would have to be traced.

**Tests.** `tests/debugger/test_passed_points.py`. The events for another tool's evaluator, and for a node that is out of touch, have none.
