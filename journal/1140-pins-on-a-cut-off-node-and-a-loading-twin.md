# Pins on a node that is cut off, and a second job that was still loading

Subject: Adoption and second copies

Both were found by a model in [1090](1090-an-outside-check-of-zones-deadlines-and-clocks.md).

## Pins

**Problem.** Nothing that one node sent arrived for 18 s. At 15 s it ran its tasks' children itself, though they were pinned to live nodes.

**Cause.** Since [286](286-a-pin-with-no-majority.md) a pin lapses once its node has been quiet until its channel ended. A node with no lease should then be stopped by its fence,
which asks the owner of the task's nearest ancestor from elsewhere. But there is no such owner if the node owns the saved job itself, or if the parent has ended. Those tasks started unasked.
That is from reading the code: the original run was not replayed.

| option | verdict |
|---|---|
| No pin lapses without a lease | With a dead majority, a plain job's pinned child would wait for good, and tasks must run on. |
| A pin lapses only while some other node answers | The survivor of two nodes has none, and two that are cut off together answer each other. |
| A saved job's pin waits for the voters. A plain job's needs a witness, its client if there is no other | Chosen. A saved job cannot end without the voters anyway. |

**What is left.** A client that is cut off together with a minority cannot tell that from a dead majority, so its pins lapse after 15 s. The manual says so.

**Tests.** `crates/sim/src/scenes/pins.rs`.

## A second job that was still loading

**Problem.** A guard holds back an attempt that has not won its offer cell. One that had, and then spent seconds importing pandas for an argument, ran its first line in the pause.

| option | verdict |
|---|---|
| The node tells the worker to hold | The worker needs Python's lock to hear that, which an import can keep until the first line. |
| Every task asks before its first line | A round trip for each task. |
| The worker gives the task back, as for a catch | Its arguments would be loaded twice. |
| A task of a job that a task submitted asks, if its load took over 0.5 ms | Chosen. It waits where it is, and frees its slot. |

Other tasks pay one branch. The first question keeps the slot, so that a function is not taken for one that blocks.

**Test.** `test_a_job_that_is_still_loading_does_not_begin_in_a_pause`. It was an expected failure that watched for 30 s. Now it waits for the `relaunched` event, which comes only once the job is held, and checks the results too.
