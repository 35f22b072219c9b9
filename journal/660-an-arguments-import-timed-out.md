# A task timed out while its argument's library was imported

Subject: Scheduling, retries and cancelling

**Found by** a model, testing the fix of [337](337-a-timeout-that-never-began.md). A task with `timeout=1` got an object whose module took 18 s to import, and failed. 0.4.0 runs it.

**Cause.** Arguments had the timeout and 15 s to load, imports included. Only the function's own imports had five minutes.

**Fix.** While a task loads its arguments, its worker tells the node as each outermost import begins and ends. An import has five minutes, and the 15 s start afresh after it.
Imports on any thread count, since in a shared process a task may wait for the lock of a module that its neighbour is importing.

| other option | verdict |
|---|---|
| Give arguments five minutes too | One that hangs would keep its slot for 20 minutes over four attempts. |
| Use the node's knowledge that a worker is importing | A worker reports that only at an import's next event, and one slow module has none. |

**Cost.** Two messages to the node for each import that a timed task's arguments need.

**Test.** `test_a_timeout_leaves_out_the_import_that_an_argument_needs` in `tests/runtime/test_task_leftovers.py`. Its second task hangs after an import, and still times out.
