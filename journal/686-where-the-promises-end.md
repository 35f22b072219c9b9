# Where the promises end

Subject: Checks from outside, and users' trials

A model read 0.4.0's manual, and found 31 places where it promised less than the project's first promises, and 24 where it disagreed with itself. Another followed each up.
Each was to end as a **fix**, as a known issue with a **test**, or as a **limit** that no design can remove. **None** marks what has reached none of those ends: the README lists it as having no test.

A fix is named by its entry, which names its test. A limit with no entry is argued here, and was not proved further.

## Weaker promises

| what was weaker | how it ended |
|---|---|
| 3% with no session | **None.** It is a measurement, and no single cause was found ([472](472-what-an-unmarked-task-pays.md)) |
| 3% beside sessions | **None.** It is a measurement, and [p99 doubled](3100-the-manuals-figures-of-earlier-builds.md#what-sessions-cost) in the last. Nicer debug workers did not help ([112](112-when-sessions-leave.md)) |
| A job that may repeat a paused one waits | **Limit:** the next order and the same order under a new key send the same messages ([561](561-what-a-pause-still-decides.md)). **Test:** `test_a_retrys_unrelated_job_is_not_held_by_a_pause` |
| Errors after more than 5 s | `StillWaiting` is late only while a machine has been silent for under 5 s ([36](36-still-waiting.md)), and an attach is no step. **None** for the 8 s beside a lossy machine ([96](96-slow-links-and-a-fourth-check.md)) |
| `StillWaiting` has no bound | **Limit.** A program may compute for an hour before it launches or reads, and none of the three errors would be true. The step says within 5 s what it waits for. To land past a race would change the answer ([201](201-no-step-goes-first.md)) |
| `MachineLost` with no machine lost | **Limit** for a busy machine: within 5 s it cannot be told from a dead one. **Fix** for a stall elsewhere ([447](447-a-step-fails-for-a-stall-elsewhere.md)). **None** for a silent machine after an attach ([611](611-what-the-seeds-still-find.md)) and for an old lost connection. The case after a raise did not show in 22 forms |
| A step passes the first reader | **Fix** ([448](448-follow-misses-a-reader-on-a-new-node.md), [449](449-a-step-out-leaves-its-other-results.md)). **None** for the moment in which a node joins, which was never seen |
| What counts as read | **Fix** for a queued reader ([450](450-follow-says-that-a-queued-reader-has-read.md)). **None** for one that had moved, and for what an adopted task has passed on. A pool's or a future's read still lands in the right task |
| What an attach misses | **Fix** for another branch's retry ([446](446-a-step-fails-for-a-task-in-another-branch.md)). **None** for branches with the same functions, and for an attach that raises and takes effect |
| A second copy | **Fix** for each traced cause that had one ([409](409-a-marked-task-started-on-an-evicted-node.md), [415](415-an-evicted-node-started-unmarked-work.md), [599](599-an-earlier-attempts-job.md), [600](600-a-caught-backup.md), [601](601-an-evicted-owner-started-its-job.md), [602](602-a-leftover-retried-an-adopted-task.md), [603](603-a-copy-of-a-task-adopted-before-the-attach.md), [609](609-a-top-level-backups-job.md), [612](612-a-late-report-of-a-failed-top.md)). **Limit** for a copy that began before the pause, as it does with no debugger ([403](403-a-pause-ended-unrelated-work.md)). **Test** for the rest of [611](611-what-the-seeds-still-find.md): `known_seeds_still_break_a_rule` |
| A caller times out in a pause | **Fix** through a retry ([412](412-a-retry-between-a-caller-and-a-pause.md)). **Limit** for a caller that is cut off or behind a lossy link: until the news comes it sees what it would with no pause, where the timeout must fire ([561](561-what-a-pause-still-decides.md)). **Tests:** `test_a_client_does_not_time_out_in_a_pause_when_the_jobs_owner_is_lost`, and `test_the_caller_of_a_parent_that_polls_a_paused_child_is_not_charged` ([750](750-the-caller-of-a-poll-was-charged.md)) |
| An ancestor's `timeout` counts on | **Fix** for the nearest eight ([414](414-an-ancestor-beyond-an-ended-parent.md)). **Test** beyond them: `test_a_ninth_ancestor_of_a_caught_task_does_not_time_out`. **None** past a cancelled task |
| Other libraries' timeouts | **Fix** for `threading` and uvloop ([390](390-thread-timeouts-in-a-pause.md), [538](538-a-late-uvloop.md)). **Tests:** `test_a_tasks_thread_timeouts_leave_out_a_pause`, `test_a_clients_races_and_deadlines_leave_out_a_pause` |
| Replaced work reads a paused task as failed | **None.** One seed showed it, and nobody read that work's result ([205](205-a-hold-with-no-gap.md)) |
| A paused task is not adopted | **Fix** for a printed ref ([604](604-a-printed-ref.md)). A rerun for another value had gone with [132](132-an-orphans-refs.md). **Tests:** `test_a_paused_task_that_kept_a_refs_text_runs_once`, and `test_a_paused_task_that_passed_on_a_pending_ref_runs_once`, whose row also has values of over 256 MiB |
| Other timeouts stop too | **Tests:** `test_a_pause_stops_no_timeout_on_unrelated_work`, `test_a_breakpoint_that_is_never_hit_changes_no_timeout_of_pure_python`. Time for which the debugger keeps a task back must be left out, or it would cause timeouts. **None** for the 30 ms of a step, and the two cases after a retry |
| A pause decides a race | **Fix** ([397](397-sequential-gets.md), [401](401-results-that-end-during-a-pause.md), [417](417-work-beside-a-future.md), [560](560-a-deadline-after-a-future.md), [562](562-a-new-owners-count.md), [563](563-a-clients-next-deadline.md), [564](564-a-deadline-after-a-pools-get.md), [605](605-a-timeout-in-a-wait.md)). **Tests** for the rest of [561](561-what-a-pause-still-decides.md), in the README's table on debugging. The simulation's are in `known_seeds_still_break_a_rule` |
| A job sees a pause | **Fix** for trace functions ([391](391-one-trace-function.md)). **Tests** for polling, ids and 3.11's speed. **Limit** for the time of day, outside services, a `cancel` from outside and a paused thread's locks: the world does not stop, and a lock cannot be given up for its holder |
| An old id as text; imports ahead of a step | **None** ([263](263-what-unmarked-work-remembers.md), [98](98-a-worker-before-the-step.md)) |
| `ctypes` in an expression | **Fix** for accidents in native code ([392](392-native-code-opened-a-pipe.md)). **Limit** for intent, as whoever may debug may run any code as a task ([32](32-looking-without-touching.md)) |
| Lost results, second clusters | **Fix** ([300](300-which-log-is-the-clusters.md), [302](302-a-floor-serves-one-opening.md), [303](303-copies-and-rollbacks.md), [304](304-founders-and-addresses.md), [311](311-one-machines-copy.md)). **Limit**, each with a **test**, for a rollback in place, a lone founder and a majority that was given up ([309](309-results-that-a-rollback-left-out.md), [310](310-founding-happens-once.md), [312](312-a-majority-that-was-given-up.md)). **Limit** if every copy's disk is gone |
| Saved jobs | **Limit** for a second run: nobody can know how far a dead machine got. **Limit** for a full disk. Three of five need all three because fewer copies would weaken the promise unasked, and an operator can [shrink](../docs/recovery.md#shrinking). **None** for another Python |
| Retries run out; refs are lost | **Fix** ([282](282-refs-after-a-long-outage.md), [283](283-one-outage-used-up-all-retries.md), [284](284-refs-that-a-process-keeps.md), [289](289-a-shared-ref-followed-the-wrong-owner.md), [591](591-a-captured-ref-that-a-module-kept.md)). Running out of retries is the normal rule, and raises. **Limit** for the wait with no majority: the maker may be alive, and a rerun would give the ref two values ([88](88-one-value-for-a-returned-ref.md)) |
| A retry waits for a majority | **Limit.** Without one, nobody can know that the paused task will not move. One seed still has a late report ([611](611-what-the-seeds-still-find.md)), and is in the **test** `known_seeds_still_break_a_rule` |
| An old attempt runs on | **Fix** for a session on an island ([416](416-a-session-on-an-island.md)). **Limit** for a running attempt: its node cannot be told, and it is not paused. **None** for a resetting firewall, and a machine whose clock stands still ([94](94-orders-that-run-out.md)) |
| A dead debugger with no majority | **Test:** `test_a_dead_debuggers_task_resumes_with_no_majority`. A node's own timer made second copies ([140](140-a-sessions-end-is-one-fact.md)). A step that never lands has the **limit** of `StillWaiting`, above |
| Breakpoints are passed | **Fix** for `settrace` ([391](391-one-trace-function.md)). The other three are reported, as the promise allows. **Test:** `test_a_breakpoint_is_reached_or_reported_on_a_native_thread` |
| State that does not travel | **Fix** ([345](345-a-process-serves-one-state.md), [350](350-settings-travel.md), [355](355-patches-to-libraries.md), [364](364-changes-inside-a-connection.md), [500](500-options-of-libraries.md), [501](501-the-locale-stayed-at-home.md)). **Tests** in the README's table on tasks, and `test_a_task_has_a_modules_hash_as_the_client_has_fed_it`. A later plain call also finds what an earlier one left. **Test** for a preloaded library: `test_a_preloaded_library_has_its_workers_pid` |
| The collapse; neighbours' latency | **Fix** on one host ([294](294-memory-that-the-limit-missed.md), [295](295-the-collapse-under-many-tables.md)). **None** for 800 machines, which were not run again. The latency was an aim, and the benchmarks say that it is missed |
| Tasks with no backup | **None.** They take about 3 s longer, with the right answer ([144](144-backup-attempts.md)) |
| Scale | **None.** 0.5.0 has run on no real machines |

## Disagreements

All were mended in the words, unless a row says otherwise.

| subject | now |
|---|---|
| The stored format | 3, in both places |
| Whose a debug worker is | One session's. The page on debugging was wrong |
| 3% with no session | The promise stands, and names its known issue |
| 3% beside sessions | The figures are of different clusters, and `scale.md` says so |
| A stop is shown after 250 ms | That is the wait for the hold. Backups are withdrawn earlier, by the attach, which the architecture page now says. A cut-off node's is under "A second copy", above |
| "Never" run twice | The section says that the known issues break its rules |
| 5 s or 8 s | Each page has the exception |
| The old attempt | One that was still paused never moves. The island is a **fix** ([416](416-a-session-on-an-island.md)) |
| Other work never stops | The opening names the exception |
| "No wrong value" | The sentence went with its table |
| Others' saved results | **Fix** ([326](326-whose-key-whose-result.md)). **Test** for older results: `test_a_result_of_an_earlier_release_is_refused_to_another_engineer` |
| Who may drain | The operator, in the table and in `--help` |
| `ValueError` or `ObjectLostError` | The first for a job that `submit` did not make, the second for a saved one that is unknown |
| Ignored keywords | The manual was right: they set up parts of Ray that hopstep lacks, and `namespace` names only actors |
| An exception's own type | The manual was right, and gives the reason |
| Which Ray programs run | The README's list, in both places |
| Who gets no backup | One list, with ancestors and tasks of several slots |
| Whose a ref is | Its maker's until it is returned. `tasks.md` said too much |
| 8 GiB in messages of 1 GiB | Larger values go in pieces |
| 10,000 deep, 4,096 waiting | The limit names `shares_process` |
| Import-time values beside `env_vars` | **Fix** for plain values ([524](524-other-variables-beside-env-vars.md)). **Test** for the rest: `test_tasks_give_what_plain_calls_give` |
| Replay | The README says that the node must still have the failure |
| A catch's condition | The help and the docstring say that it reads data and fields, and runs no code |
| The extension's file | The command names it, so no version is in the page |
