# A review of the last changes before 0.7.0

Subject: Tests and their reviews

This review is model-made, by a model that wrote none of what it read. It covers the code, tests and benchmarks that changed after c717e058.
**Four corrections of the recorded runs excused too much, and are now tighter.** No bug was found in the product's changes.

## The corrections of [3021](3021-the-outside-check-of-0.7.0.md)

The runs' records were not kept. So each verdict on the product rests on that entry's account, and each verdict on a rule rests on doctored records.

| case | was the product at fault? | what the correction let pass | the rule now |
|---|---|---|---|
| B | No. The callers waited 2.7 s for the retry of a task that no session debugs, with timeouts of 2 s. They would have timed out with no pause too, as in [262](262-the-last-check.md) | A timeout up to 0.5 s *before* the crash. Also a crash in a marked job that its session had not reported | The crash must come before the timeout, in a caught job |
| D | No. The start was the first child of a crash's retry, and no timeout fired | A retry at any time after a crash, which a timeout may have caused | The retry must start within 5 s of the crash, as it had to before. Only its work may come later |
| E | No. The refused call ends the task, and the error was explicit | `TaskFinished` from a `next` at any stop of a reopened record | Only a `next` at an effect may raise it |
| F | No. The manual says that a cluster that cannot be reached gives `ConnectionError` | That error from a session that was already open, or from one that began up to 3 s after the cluster was whole | The session must have begun during the outage, and must never have connected |

| doctored record | c717e058 | 3021 | now |
|---|---|---|---|
| Case B | Caught | Passes | Passes |
| The crash comes 0.2 s after the timeout | Caught | **Passes** | Caught |
| The job is marked, and no retry was reported | Caught | **Passes** | Caught |
| The retry waits again, and a timeout fires all the same | Caught | Caught | Caught |
| Case D | Caught | Passes | Passes |
| The retry itself starts 5.8 s after the crash | Caught | **Passes** | Caught |
| In either case another node crashed, or in case D the retry is the third attempt | Caught | Caught | Caught |

One gap is older, and stays. In an untidy job, a caller's timeout is excused from the end of a task below it until that task's retry waits, however long that takes.

With the tighter rules, a copy run of 60 s (seed 31401, five faults) broke none of its 20. The fault run was not played again. These tightenings have had no reviewer.

## Other changed checks

| check | verdict |
|---|---|
| `verify` in `fleet.py` | As strict. It reads the same jobs with the same comparison and patience, 32 at a time |
| The actor run's cuts | The same links, in the same order |
| The last sixteenth of a node, and a frozen idle worker | Stricter. The second failed as expected in 20 cases of 20 beside load, and both do on Python 3.14 and with no debugger |
| `test_a_caught_task_changes_no_answer` | As strict. It starts its workers first, and the old form failed with no session too |
| The simulation's known seeds | Two were mended and left the list. The two that joined it were found before the mends |
| The overhead benchmark's copies | The control is still the plain build, and no check changed |

The new expected failures in Python gave their result on 3.14 and on the build with no debugger, with c717e058's wheels. The one for 3.15 was not run.

## The product

I read the changes to the workers' priorities, a copy's endings, the holds after a lost channel, the wait for a dropped attempt, the reason for a refused query, and the pickles of native errors.
The last has a small cost. An error with a pickle of its own now travels in four forms, where it had three. A `JSONDecodeError` for a text of 1 MB takes 4 MB.

## The alert for missing voters

`control_complete` asked for as many voters as the live nodes call for. With no spare node a lost voter keeps its place, so three of five counted as complete, though one more loss would stop saving.

| option | verdict |
|---|---|
| Change `complete` itself | Not built. `hopstep up` and a recovery wait for it, and would then wait for voters that were drained |
| Add a gauge, and another clause to the rule | Not built. The old gauge's help line would still be untrue |
| **The gauge also asks that every voter be up** | Chosen. Only the page of metrics changes |

A cluster of five that was drained to three now raises the alert too, until it is [shrunk](../docs/recovery.md#shrinking). It does need all three.
`test_lost_voters_with_no_spare_node_leave_the_group_incomplete` fails before the change, and passed 20 times of 20 after it.
