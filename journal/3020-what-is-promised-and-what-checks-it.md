# What 0.7.0 promises, and what checks it from outside

Subject: Checks from outside, and users' trials

Model-made, by a model that wrote none of hopstep. The list comes from the brief, the interface and the manual. [3021](3021-the-outside-check-of-0.7.0.md) has the results.
*Fault*, *store*, *mixed*, *actor* and *copy* are the recorded runs of [tests/promises](../tests/promises/README.md). "Not checked" means by these runs: most such rows have tests or benchmarks of their own.

## The eight promises

| promise | judged by |
|---|---|
| With no session, throughput and p99 are within 3%, and no task asks a shared store | Not checked |
| `into` lands on the chosen child, and `follow` on the first reader | Fault: `landings_are_exact`. Copy: `into_lands_in_the_child` |
| Otherwise there is an explicit error within 5 s, and nothing hangs | Fault: `commands_answer_in_time`, `errors_are_explicit_and_have_a_cause`, `no_stop_fails_to_come`, `no_stop_comes_late` |
| A command that raised `MachineLost` never takes effect later | Fault: `a_failed_command_moves_nothing_later` |
| A paused task is never failed, run again or duplicated, whatever its ancestors suffer | Fault: `a_paused_task_stands_still_and_is_not_copied`. Mixed. Pauses last seconds, and `long_pause.py` was not run |
| Its callers' timeouts and deadlines wait, and a cancel waits for the resume | Fault: `callers_of_a_paused_task_wait`, `cancelling_waits_for_the_resume`. Mixed |
| All other timeouts fire as usual, and `timeout=0` never blocks | Not checked, but for mixed's deadlines |
| Every job returns what an undebugged run does, races and expressions included | Fault: `every_answer_is_right` |
| A dead debugger's work resumes, and nothing outlasts its users | Fault: `a_dead_debuggers_saved_job_resumes`, `nothing_outlasts_its_users`. Copy: `everything_ends` |
| A ref's value never changes | Fault: `a_ref_never_changes`. Mixed |
| A submitted job has one result, through every node, after lost disks and power cuts | Fault: `a_saved_result_never_changes`, `every_saved_job_is_read_through_every_node`. Store |
| A node with an old or empty disk catches up first. Saving waits for a missing voter | Store |
| A witness makes a replaced cluster refuse | Store's kind `witness`, which was not run |
| A result is synced, and kept for the retention time | Not checked. A kill keeps unsynced writes |
| A paused task's lost machine is reported in 5 s, and its breakpoints are kept or reported | Fault: `a_lost_machine_is_reported`, `no_breakpoint_is_passed` |
| The old attempt runs no further line, and no healthy node is evicted | Fault: `a_replaced_attempt_runs_no_further`, `only_harmed_nodes_are_lost` |
| Production shares no process with marked work | Fault: `production_shares_no_process_with_marked_work` |
| It loses no slot to a pause, and stays within 3% beside 60 sessions. A shared actor never stops | Not checked |
| No other task or client changes a task's process | Fault: `no_other_task_changes_a_tasks_process`, `a_process_serves_one_client` |
| A task gives the plain call's answer, or `StateError` | Not checked under faults |
| Marked, paused and pinned tasks, and those with no retries, get no backup | Fault: its two rules on backups. Mixed |
| Each client has its fair share of slots and memory | Not checked |

## The manual's other promises

| promise | judged by |
|---|---|
| A copy, a rerun or a reopened record changes no file, SQLite database or server, in any attempt or child | Copy: `only_production_writes`, `production_loses_no_write` |
| It holds no lock that production needs, and neither delays nor changes its answer | Copy: `no_copy_delays_production`, `every_answer_is_right` |
| It is of the call that matched, sees its own writes, and fails only for a fault | Copy: `a_copy_is_of_the_call_that_was_caught`, `a_copy_sees_its_own_write`, `a_session_fails_only_for_a_fault` |
| `allow` lets only that effect through. A record repeats clocks and random numbers. `back`, `differs`, snapshots | Not checked |
| `hold=` ends a pause on time, even with the debugger frozen and the node lost, and says so | Copy: `a_hold_bounds_the_callers_wait`, `a_held_task_stands_still_and_runs_once`, `the_end_of_a_hold_is_reported` |
| `--max-hold` does the same | Not checked |
| A retry is one new job, no result changes, and the key names the latest | Copy: `a_keys_jobs_form_one_chain`, `a_result_never_changes`, `a_key_never_names_a_job_that_was_retried` |
| It starts after the old job has ended, and is refused only with cause | Copy: `a_retry_starts_after_the_old_job_has_ended`, `a_retry_is_refused_only_with_cause` |
| Labels reach every task, retry and listing | Copy: `labels_reach_every_task_and_listing` |
| A node with `--no-vote` has no vote and no store | Copy: `spot_machines_have_no_vote_or_store` |
| A value of any size arrives whole | Copy: `every_answer_is_right`, at and about each power of two up to 4 MiB |
| An actor's call runs at most once, in its caller's order, and on the latest instance | Actor |
| A resource has one holder, and a pin lapses only with its node | Actor |
| `hopstep logs` is whole and in order. A kept job is whole or warns. Probes of healthy nodes succeed | Actor |
| A drain ends, and runs nothing twice | Fault with `--drains`. Actor and copy, for the first half |
| Work that cannot meet its deadline is not started, and its caller is told by then | Mixed |
| Each of a client's handlers gets a task's log record once | By hand. **It breaks** for a saved job |
| The terminal, editors and the web view tell of a lost machine. Metrics parse. A refused client says why | By hand |
| Roles, credentials, the audit log, and the targets for scale | Not checked |
