# `cancel` said too much, and reached too far or not far enough

Subject: Scheduling, retries and cancelling

**Found by** models, testing 0.4.0 from outside.

| what showed | cause | fix |
|---|---|---|
| "Cancelled", and then the job had a value | An owner that was cut off agreed, and any stored result counted as success | It reports whether the stored result is the cancellation |
| Jobs submitted just after `cancel --user` ran | Only `.remote()` was checked | The node refuses the `submit`, and cancels a job that it is assigned meanwhile |
| A client that was between two calls ran on | Only clients with a task on a node were told | A node checks each task that comes |
| A script started afterwards was cancelled, and its key stayed so | The bar went by user and time | It names the clients that the nodes knew. A refused `submit` spends no key |
| A key that was used again within 5 s lost its tasks | Nodes remember a cancelled job by its id | The new job starts once they have forgotten |
| A task that cancelled its own job left some tasks running | The first order ended the task that was to give the second | Its node gives the second |
| A task that was cancelled inside `submit` bound the key to that error | Its argument's task was cancelled with it, and that was saved as the argument | No such job is saved |

Writing a cancellation straight to the store was considered for the first. It would still have to report that it came too late, and owners would no longer be the only writers of results.

For the fifth, nothing in a task tells two jobs with one id apart, and a message that lifts the bar could be overtaken by a grandchild. Keeping cancelled results longer would not cover a `cancel` of a job that had already expired.

**Cost.** A job whose id was cancelled in the last 5 s starts up to 6 s late.

**Tests.** Those with `cancel` in their names in `tests/control/test_keys.py`.
