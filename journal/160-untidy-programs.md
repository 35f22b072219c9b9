# Teaching the checks about real programs

Subject: Checks from outside, and users' trials

This entry is model-made, by a model that read the promises, the interface, the manual and the tests, and none of the product's source.

## The problem

Five long [fault runs](117-a-fifth-check.md) passed 0.3.0, which gives wrong answers after one kill, or with no fault at all. The rules were not the gap. The programs were:
every attempt made the same calls, waited only by `get`, and touched no state. One helper in the workload even said that an attempt's number must not be
an argument, as that "would prevent an adoption". The check had been written round the manual's exceptions.

## What changed

| choice | why | the other option |
|---|---|---|
| A second set of jobs, beside the tidy ones | `into` needs one right landing, which a shuffled launch does not have | Making the old jobs noisy would have lost the checks of steps |
| Each child echoes its argument, and its parent compares | One rule then finds a wrong adoption for any type: a dict's order, a closure, `0` against `False` | A mask that the child adds and the parent takes off works only for numbers |
| Parents raise or exit once by themselves | A scheduled fault meets an ancestor of about one long pause in three, and there are 13 kinds of argument | More episodes, at 8 s each |
| Habits are drawn independently | The faults are in the pairs, such as a caught task below a returned ref | A fixed list of stories finds only what its author has thought of |
| The answer names the run that made it | A breakpoint that was passed matters if the answer rests on that run | "No stop ever came" misses a job that stopped in one run and answered from another |

## On 0.3.0

Seeds 2 and 3, with 17 episodes and 20 engineers, on a release build and 8 cores of a shared host. The earlier check passes both. The new one had 561 debugged jobs, 263 of them untidy.

| rule | jobs that broke it | which |
|---|---|---|
| `every_answer_is_right` | 16 of 196 | dicts in another order, and closures |
| | 19 of 45 races | `as_completed`, `futures.wait`, asyncio, and a client's `wait` on a caught task |
| | 6 of 22 deadlines | a slow grandchild finished in the pause |
| `a_paused_task_stands_still_and_is_not_copied` | 46 of 196 | 19 by keyless `submit`, 11 by returned refs |
| `callers_of_a_paused_task_wait` | 82 | 77 waited by a future or asyncio |
| `no_breakpoint_is_passed` | 3 | the paused task and an ancestor were lost together; one was a tidy job |
| `no_stop_is_missed` | 5 | a catch on a pydantic field |
| `no_other_task_changes_a_tasks_process` | 7,982 tasks | |
| `a_process_serves_one_client` | 746 processes | |

On 0.3.0 a parent that exits takes other tasks with it, which may account for a few of these. A short run with two neighbours also got a stale module or global in 50 batches.

`test_process_state.py` differs from the tasks run alone in 310 of 1,305 readings on one slot, in 21 of its 26 kinds of state. `test_plain_call.py` fails in all 21 cases, and
`test_untidy_waits.py` in 18 of 27 ways to wait.

## Rules that changed

One rule was eased for the jobs that the earlier check ran, in the last row. The figures above are from before the rules for waits, backups and drains were added.

| rule | change | because |
|---|---|---|
| Three are new | `no_breakpoint_is_passed`, and two about processes | Promise 5 had no rule of its own, and promise 7 is new |
| No copy of a paused task | None. It always counted any task in the same role | Promise 3 now says that a call with other arguments must wait. So `relaunched` excuses nothing |
| A lost race | Stricter: a fault that is over within the pause, or comes 2 s after the fast task's end, excuses nothing | Promise 4: pauses are taken out, and faults are not. The rule never asked that a stall be taken out |
| A restart in a pause, older work, an error's cause | A task that failed by itself, or a frozen client, is a cause as a fault is. It excuses no copy and no timeout | Only the new jobs have these |
| A timeout in a pause | In an untidy job it counts only once the tasks in between are waiting too | Promise 3 holds a timer that "is waiting on it directly or through others" |
| `StillWaiting` with no fault | Allowed for an untidy job's first stop | Promise 2: the user's own imports are on their way |
| Backups | New: a pinned task stays on its live node, and one with no retries starts once. Unpinned tasks joined the jobs | Promise 8. A backup of a paused task's ancestor shows as a copy |
| Drains | New: a drain ends and runs nothing twice. It excuses no error, timeout or copy | The interface |
| A landing's node | Compared with the nearest row of that attempt, not with every one | After a power cut a saved job uses an attempt's number again, which no promise forbids |

`make test` runs three episodes. It tolerates the known breaks, which `faultrun/known.py` recognises by their causes. The run itself still reports them and exits with 1.

## Wrong guesses

- Three first forms of a rule blamed the product wrongly. A grandparent's `get` timed out while the parent was still launching. A retry started 5.5 s after its cause, as it waited
  for a debugger that was cut off. A cancelled saved job had its result at once, as the interface says, while its task stayed paused.
- A loss seemed to be reported after 7.5 s. An event has no time of its own, and the engineer had not looked while a command blocked. A thread now looks every 50 ms.
- A table of 27 ways to wait was also run with no debugger, as a control. With 60 cold workers on a loaded host its 2 s timeouts fired, so the control is not a test. It passed on 0.3.0.
