# A task outlived its client's shutdown

Subject: Scheduling, retries and cancelling

**Found by** a model, testing from outside. A task launched a child and returned. The client shut down, and on a shared cluster the child ran on. So did the task of a returned ref.

**Cause.** A client's end reaches only the attempts that it owns, and goes down through live tasks.

**Fix.** A top-level task that ends before its descendants now tells its client of its [trail](336-cancel-missed-a-grandchild.md). At `shutdown` the client names its jobs to the nodes that have their trails or attempts,
and each passes that on in the same way. A quarter of a second later a node abandons those jobs' tasks that have no live parent. The delay lets live tasks end first: one that read an abandoned ref would be retried.

| other option | verdict |
|---|---|
| End them when the client's channel ends | A client that is silent for 15 s may return, and nothing would launch them again. So the tasks of a killed client still run to their end. |
| Tell every node at each shutdown | Every short script would wait for the slowest node. |
| Let every abandoned attempt follow its trails | That changes what a retry can adopt. |
| Name the client, not its jobs | A debugged script keeps its id through `shutdown` and `init`. |

**Cost.** Two small messages to the client for each top-level task that ends before its descendants. A program that left such work to finish after its exit must wait for it, or `submit` it.

**Test.** `test_shutdown_ends_tasks_whose_parents_have_returned_and_no_saved_job` in `tests/runtime/test_task_leftovers.py`.
`test_a_returned_ref_keeps_its_value_through_a_lost_channel` counted on the bug, and its client now waits for the last task.
