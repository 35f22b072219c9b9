# Nineteen seeds, traced

Subject: Adoption and second copies

This entry is model-made. Each seed of [2703](2703-a-count-of-seeds-with-cells.md) was replayed with the build that found it.
**Seven had five bugs, which are mended.** Six are limits that were listed already, one is a limit that was not, and in five the simulation asks for the wrong thing. No rule of the oracle was changed.

## Bugs

All seven seeds still broke their rules just before these changes, and pass with them.

| seeds | cause | mend | scene |
|---|---|---|---|
| 3042052350 | An earlier attempt's task ended a long `next` just as its retry's stop was shown. Its node asked whether it was a copy, and the session cleared it because it was in a step. The landing was then given back, and it ran on | Only a stop that is shown is cleared | `an_earlier_attempts_task_stands_still_at_the_end_of_its_step` |
| 2042002801 | A `submit` began before an attach and waited for its arguments, so its job was unmarked. With other arguments than the paused twin's, it counted as production, which is never halted | A twin is the session's if every submitter above the stop is | `a_twin_with_other_arguments_stands_still_only_if_its_submitters_job_is_debugged` |
| 4042000022, 10042019546 | A paused parent was cancelled, and then its machine was lost. The session names the ancestors above a cancelled task, but heard of the cancel only once that had taken effect. A grandparent's timeout ran until then | It names them when the cancel begins to wait | `a_stop_holds_the_ancestors_above_a_parent_whose_cancel_waits` |
| 4042056534 | A `follow` of a cancelled task blamed a client that had come back 39 s before, and spoke of a retry that could not come | `TaskFinished` | `a_follow_of_a_cancelled_orphan_blames_no_machine` |
| 3042032835, 3042057921 | The alarm for a timeout that a pause has put off outlived its attempt, by minutes | It ends with the attempt | `a_timed_task_that_ends_above_a_pause_leaves_no_alarm` |

The leak's first suspects were the alarms that repeat. Printing the alarm showed one that was set only once, far ahead.

## Limits

| seeds | what happens |
|---|---|
| 4041001312, 10041007566, 3042007507, 3042028120, 3042053117 | A task that hangs until a timeout is kept still, and its timeout with it. In the first four, it is an earlier attempt's later call of the paused task's function. That may be the same call with another time, and `an_earlier_attempts_later_call_of_the_function_still_has_its_timers_stopped` pins it. In the last it is another call of that function, in a second saved job. The oracle excuses a launch that waits for its twin, but not a task that had begun |
| 10042032428 | An adopted task's second of work fell in a stall of its machine, which is taken out of its time, so it won a race. `a_stall_is_still_taken_out_of_a_wait_that_the_worker_cannot_see` pins it |
| 10042007069 | A parent paused between a launch and its `cancel`. The child ran on, and missed the deadline that it had inherited, so the parent read that error in place of its cancel. To stop that deadline would not do: the child's own timeout, or its end, would come first just the same. Only pausing the child would |

## Mistakes of the simulation

| seeds | mistake |
|---|---|
| 2042048048, 10042012767 | No fault, and no debugger in the job. Four levels of tasks that raise once multiply their children's seconds by 16, which is past the generator's "generous" 24 s |
| 5042029113, 5042008574 | A timed program has half a second to spare, however deep it is. These have chains of about 15 tasks and jobs, whose modelled delays add up to more. The first has no session |
| 3042054368 | An `into` waits for a `submit` while the voters have no leader, and says so. The key's job was running already, and its worker dies. The oracle takes that for the step's target, though the step could never have landed there |

## A new count

With these mends and [2920](2920-a-raising-tasks-children.md), none of 28,000 fresh seeds broke a rule: 4,000 from each of 44, 1,044, 4,044, 5,044 and 10,044 million, and, on a later build, from 45 and 1,045 million.
At 4 in 100,000 the old build would have broken about one, so this shows only that nothing common is new.
