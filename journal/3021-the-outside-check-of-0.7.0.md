# The outside check of 0.7.0

Subject: Checks from outside, and users' trials

Model-made, by a model that wrote none of hopstep. [3020](3020-what-is-promised-and-what-checks-it.md) lists the promises. No run gave a wrong answer or lost a result, and no copy changed anything. One log record was lost, by hand.

## What was missing

The four recorded runs had no copies, holds, labels, retries of saved jobs or nodes without a vote. [An earlier trial](2940-an-outside-trial-under-faults.md) had them, but cut no links and left no script. `copy_run.py` adds them.

- **A leak must show.** Each write to a file, a database and a server names its job and attempt. A copy has another job's id. A reopened record has the original's, so it shows as a repeat. A task that finds another job's rows deletes all rows, which only a copy does.
- **A delay is judged by an event.** The engineer sits in the copy, inside `flock` and a write transaction, until production has answered a new call on the same files.
- **Faults aim.** Most wait for a stop, and take its node.

`outside_check.py` runs all five in two lanes. It took 6.5 and 7.5 minutes on six cores.

## The runs

These are development builds of c717e058, and for the last row a later one that differs in how workers yield. They had six cores of a host whose load average reached 109 on 32. Every run that was made is here.

| run | seed | what it recorded | broken rules |
|---|---|---|---|
| Fault, 12 nodes, with crashes and drains | 30201 | 408 pauses, and 48,389 values | **A** and **B** |
| Actor | 30202 | 44,521 calls, 12 faults | None |
| Copy, 45 s | 30203 | 150 confined runs, 4 faults | **E** |
| All five | 30210 | 121 pauses, 336 confined runs, 82 holds, 305 retries, 53,684 actors' calls | **C** and **D**, in the fault run |
| Copy, with three more kinds of fault | 30204 | 522 confined runs, 97 holds, 461 retries, 17 faults | **F** |
| All five | 328711 | 149 pauses, 385 confined runs, 95 holds, 530 retries, 57,302 actors' calls | None |

Retries are counted as requests, and three threads race for each.

| | the rule and its record | verdict |
|---|---|---|
| A | `no_stop_comes_late`. After a power cut, a marked task's worker was killed at 17.1 s. Its session's gateway was killed and another node was deaf from 20.1 s, and all was whole at 28.3 s. Its retry began at 34.6 s, and took 2.2 s for its first launch. Its node started 10 to 23 of production's tasks a second meanwhile | **Open.** It fits the listed issue that a marked task can take over 5 s to start on a full machine. Why it took 6 s was not traced. The stop came, and the answer was right |
| B | `callers_of_a_paused_task_wait`, twice. A caught saved job was paused. The workers of its undebugged submitter's node were killed, and the retry took 2.7 s to start. Two `get`s above it timed out after 2 s | The rule's mistake. They waited for a start-up, and not for the pause. The rule meant to allow that, but learned of a task's end only from an event or an eviction. It now knows a crash of workers too |
| C | `no_stop_fails_to_come`. An engineer gave up after 40 s, in which its job met seven faults, two of them of every node. The task to be caught began 0.4 s after that | **Open,** and the rule is unchanged. The catch missed nothing. The run's limit of 40 s assumes two outages in a row |
| D | `callers_of_a_paused_task_wait`. A top-level task's worker was killed at 1.6 s, and its retry began at 4.6 s. The engineers' machine was cut off from 4.3 to 6.3 s, so the retry's child began at 7.8 s. The rule took that start for a timeout's work | The rule's mistake. It looked only 5 s back for the crash. It now follows the retry back to an attempt whose node's workers were killed |
| E | `a_session_fails_only_for_a_fault`, twice. In a reopened record, `next` at an effect raised `TaskFinished` | My script's mistake. The refused call ends the task, and a record has no `follow` |
| F | `every_answer_is_right`, 20 times. `Session()` raised `ConnectionError` while every node was down | My rule's mistake. It now allows that for a new session, and only while no node can be reached |

The changes for B and D make a rule looser. Each has doctored records on both sides of its edge. **Nobody else has reviewed them.**

## By hand

Each case ran once, on five nodes.

| trial | result |
|---|---|
| A saved job logs just after its owner is killed or frozen ([2905](2905-only-the-submitter-listens.md)) | **The record is lost,** in 9 cases of 9, with its submitter connected, stopped, killed or gone. So is its printing. Written 3 s after a kill, it arrives. A plain job's arrives when its client's gateway is lost |
| A node is killed, with a second and third frozen later, while metrics are read ([2980](2980-metrics-that-prometheus-can-read.md)) | Every page parsed, and a pause's age and the saved jobs were right. **`control_complete` stayed 1,** so `HopstepVotersMissing` would not fire. `HopstepNodeDown` would |
| A retry beside the old job's subprocess, while the owner or the task's node is killed or frozen ([2906](2906-a-retry-beside-a-subprocess-or-a-cancelled-call.md)) | It waited, or was refused with the node's name. It never ran beside it |
| The terminal in five cases and `hopstep dap` in three, in a copy, a record or a hold, while the task's, its child's or another node is lost | Each loss that mattered was told within 3 s, and production had its answer and its one row |
| Ten of the web view's requests, beside a frozen or killed node | All answered within 3 s |
| A running client's cluster comes back with other credentials ([2982](2982-whose-fault-a-silence-is.md)) | The call said so in 0.4 s |

**The lost record.** Output goes from owner to owner, and nothing sends it again. The next owner takes the attempt over and is given only its result. To use the handler's copy when the owner does not answer would mend only a gone submitter's case, and a slow answer would then rob a live one. So it is listed, with `test_a_saved_jobs_log_record_outlives_its_owner`.

Three messages mislead a little, and have no test:

- A step on a machine that has just been reported lost first says "its own code is still running".
- In case E the error speaks of who read a result, and not of the `PermissionError`.
- `hopstep logs` of a task whose node was just evicted says "No node has a line", and does not name that node.

Host names and containers ([2981](2981-names-and-containers.md)) were not tried, and the web view was not opened in a browser.

## Two checks are strict again

[2320](2320-a-last-review-of-the-changed-checks.md) left them looser, and they still were. Each is now a strict expected failure, and gave that in 20 runs of 20 beside load.

| check | what alone counts as the bug |
|---|---|
| The last sixteenth of a node | The job stalls for 20 s, gives the right answer once the neighbour frees its memory, and no task fails |
| A frozen idle worker | The task waits for 20 s, and then runs in that very worker. Its large case is back |
