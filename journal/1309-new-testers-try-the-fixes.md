# New testers try the fixes

Subject: Checks from outside, and users' trials

Four models that wrote none of the fixes in 1301 to 1459 each read some, and tried to break them on the real system, for up to 40 minutes. The finds and verdicts are model-made.
**The fixes had made many new bugs,** most of all the guards on files, SQL and logs. Most were mended within the hour, and their entries say how. No tester has tried those repairs.

## What they found that is still open

| find | new? | likely cause |
|---|---|---|
| A restored cluster misses old nodes whose votes or folders moved after the backup | No | It calls only the backup's voters, about the backup's cluster |
| Given-up voters save again if the token went to a former voter | No | They wait only for their own voters |
| A subprocess that is given only `PATH` and `HOPSTEP_CLUSTER` acts as the operator | No | The guard is itself a variable |
| `cancel --user` exits with 0 after its client has been away for 75 s, and the job then runs. `cancel JOB` does so under a frozen node's running worker | No | Not traced |
| A crash one task below `submit`'s argument spends the key | No | An error that a task lets out of its `get` counts as its own |
| A worker's exit overwrites the client's rows in a database or a shelf | No | Any changed global turns the guard off |
| A table that only tasks have loaded misses the client's reset | No | It leaves no trace in the client |
| A filter with no pickle keeps all tasks' records from the log file | **Yes** | It was chosen over a leak into that file |
| A patch with no pickle raises `StateError` | **Yes** | It had been dropped in silence |
| Launches are several times slower beside a large growing memo, or a new logger for each | **Yes** | Each launch compares them |

**What held.** 82 rounds of faults on three to seven nodes gave no second value. A recorded run on 95130033 broke no rule.
One on c3961d1a had four flagged rows: a raised attempt's child beside a pause, two timeouts that the load's sleeps largely explain, and a killed client's leftover task.

## Changed tests

They also read the tests that the fixes changed. Every check of a saved value is as strict as before. Many tests of the store now give a token after a full stop with a lost disk, which is the new rule.

| test | verdict |
|---|---|
| `test_the_readers_machine_is_lost_during_follow[kill]` | Narrower: it no longer races an adoption |
| `test_giving_up_many_awaits_takes_no_quadratic_time` | It counts CPU time, so it would miss a wait |
| `test_a_store_that_is_emptied_under_its_node...`, `test_a_restored_store_is_no_witness[in_place]`, and two in `test_witnesses.py` | Each accepts two outcomes or notices, with the same value |
| `signal_machine` | It misses a descendant with a session of its own, and gains orphans |

## Seeds

160,000 fresh seeds ran before and after the first fixes of cancels and deadlines. Four broke a rule of the debugger both times, among them 220549, 1000221476 and 10000222275.
10000226268 did only afterwards: a step pauses a late child, which stops its parent's deadline, but not a wait on that parent. None has a test yet.
