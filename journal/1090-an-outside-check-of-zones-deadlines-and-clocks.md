# An outside check of zones, deadlines and the new clocks

Subject: Checks from outside, and users' trials

A model that wrote none of the code ran this on cb4e8b18, a development build on Python 3.11. Up to four runs shared eight cores, at a load average of up to 148 on 32. The findings are model-made.

**Verdict.** No wrong answer, no changed or lost result, and no second run of a task with no retries. One break of promise 3 is confirmed, and 0.5.0 has it too. An evicted node ran pinned tasks that were not its own. One stall and three late stops are not traced.

## What was held against the record

| promise | checked by |
|---|---|
| With three zones, any one can be lost, and jobs and saving go on | `mixed_run.py`. Not the 3 s, nor where votes and retries go |
| A task with no retries runs once, though it moves while it waits or its node is slow | `mixed_run.py` |
| A deadline never fires early, late work does not start, and a pause stops the count | `mixed_run.py`. Starts get 1 s of slack, and answers 2 s |
| A cancel gives the value or its error, and harms no later task in that process | `mixed_run.py` |
| A saved job has one result, and its task outlives its owner | `mixed_run.py` |
| Hung tasks end by their timeout, and starve nobody | `mixed_run.py` |
| Rolled-back, flipped and wiped disks lose nothing | `store_run.py` |
| Exact landings, no copy of a paused task, callers wait, crashes are reported | `fault_run.py`, and a load script that is not in this repository |

## Runs

| run | seeds | size | result |
|---|---|---|---|
| `mixed_run.py` | 109001 to 109003 | 42 faults, 20,958 jobs, 62,531 executions, of which 15,421 had no retries; 3,646 saved jobs; 98 pauses | Nothing. It caught six kinds of forged row |
| `store_run.py` | 109031, 109032 | 28 episodes, 18,691 submits | Nothing |
| `store_run.py`, `partition` | 109033 | Its first episode | **Stalled** |
| The same | 109034, and 109033 twice more to trace that | 5 episodes | Nothing |
| `fault_run.py` | 109011 | 17 episodes, 113 pauses | **Four rules, in four jobs** |
| The same | 109012 | 17 episodes, 100 pauses | Nothing |
| The same, with `--leader --crashes --drains` | 109013 | 17 episodes, 12 drains, 489 pauses | **Five rules** |
| The load script, as it was | 109021, 109023 | 1,516 jobs | **124 and 178 breaks,** from its clock |
| The same, stamped by `clock_gettime` | 109021, 109023, 109024 | 3,061 jobs, 686 stops | One flag, which promise 3 allows: a raised attempt's child ran on |
| Deadlines with and without a pause | 109022 | 143 jobs | Nothing |

Fourteen saved jobs began again although their own node lived. All were backup attempts during a slowed node, and none of those that ran to its end did so twice.

## Findings

**A second job that is still loading.** In three jobs of seeds 109011 and 109013, a retry had submitted its keyless job 1 to 8 s before the first one stopped. Its first line ran 2 to 4 s into the pause.
All had a pandas argument, whose cold import is the likely delay. The runtime counts such a job as started, and the fault run does not. In two, the callers were waiting for the new job, and their timeouts fired.
`test_a_retrys_job_that_is_still_loading_does_not_begin_in_a_pause` shows it with gates, here and on 0.5.0. A fix needs a hold between the arguments and the first line, so it was left.

**Stamps by `time.monotonic()`.** The load script orders its rows by that clock, in tasks too. Since [1021](1021-plain-readings.md) a paused task's readings lag, so it saw paused tasks move and breakpoints passed, with no fault.
A copy that stamps by `time.clock_gettime` has none of those on the same seeds, and still catches every forgery of its own. Nobody else has reviewed that change.
The changelog has the upgrade step. Still, a real program that was right on 0.5.0 broke here, silently.

**A stall, not traced.** All nodes were killed, one disk was rolled back and one wiped, and one voter was cut off for 15 s. The interim group's leader evicted every node twice, and four of six had not joined
90 s after the links were healed. Three other runs passed. Every link goes through a Python proxy, which may have been starved, but nothing shows that.

**Pins on an evicted node.** In seed 109013, nothing that one node sent arrived for 18 s, and it was evicted after 3. At 15 s it began to run its own tasks' children itself, although they were pinned to live nodes: 36 rows.
One had already run where it was pinned. It seems to give up on its peers as lost. No answer was wrong, and none of 3,059 tasks with no retries ran twice. This was not tried on 0.5.0, and has no test.

**Late stops, not traced.** After a kill of all nodes, unmarked tasks ran within a second of the restart, and marked ones after 5 to 9 s. So three waits of 5 s gave up, in two seeds.
With no traffic, such a stop took 1.0 s, and up to 1.1 s on 0.5.0.

**A flaw of the fault run.** It found a frozen machine reported after 5.6 s. But it times a fault from before its first signal, and freezing six machines took 2.3 s. That node ran tasks for 2.0 s of them, so the report took 3.6 s.
Seed 109013 had the same with a kill: 5.3 s by the record, and 3.3 s from the node's last row. The conductor should write `struck`, which the rules already read. That was not changed.

Not checked: cut links together with zones, more than six nodes, Python 3.14, and any figure of speed.
