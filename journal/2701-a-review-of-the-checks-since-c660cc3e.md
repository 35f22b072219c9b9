# A review of the checks since c660cc3e

Subject: Tests and their reviews

This is model-made, by a model that wrote none of the changes from c660cc3e to 04057d5e. It only read them, and built and ran nothing. The verdicts are of 04057d5e.

## Looser

| check | verdict |
|---|---|
| The simulation's known seeds | **Looser.** Six seeds broke six rules, and now two break one. Two of the six were mended ([2581](2581-three-seeds-and-a-subprocess.md)), and have tests of the session's engine. The other four only drifted. So "decides no race", "no wait time out" and "never duplicated" have no expected failure, though nothing mended them. [A new count](2703-a-count-of-seeds-with-cells.md) found none of those, and the README still names two |
| A keyword in a catch's condition | **Half of the issue is dropped.** The test of a global passes, with the old value. A keyword still hides a built-in, such as `max`, and that has no row and no test |
| A connection that the task opens; edits in `py_modules` | **Both left the README, and parts are open.** The new tests pass for psycopg2, a link and no inotify. [2564](2564-the-rows-after-a-second-pass.md) leaves other drivers and a server's function. [2561](2561-native-writes-to-the-nodes-copy.md) leaves a native read with no fanotify, and tried no network's disk |
| A client keeps to 32 near nodes | **Looser.** It held for 300 tasks, and is now checked for 60. A large cell is used sooner, by design |
| An owner asks few nodes in a busy cluster; a batch keeps off crowded ones | **Gone, with no scene in their place.** An owner of 1,000 waiting tasks asked at most 88 of 200 nodes, and now asks its whole cell. Only the model of traffic bounds a cell in a full cluster, on 60 nodes |
| A batch that follows its table is not held back; a fast client keeps its jobs under way | **Gone with the slow start.** The node's bound has scenes of its own, in which a node holds all but twelve jobs for each slot while a table arrives, whatever the client had under way |

One more gap has no row and no test: an asyncio future that a module keeps is cancelled with its task ([2540](2540-a-task-gets-only-values-from-another.md)).

## The other checks

| check | verdict |
|---|---|
| `no_stop_is_missed` | As strict. Its two rules divide the same waits, with the same excuses, and either fails a run. Each old doctored record is still caught |
| The checkers' rules for keys | Unchanged. No fault run retries a saved job, so only `test_retrying.py` checks a key that names a second job |
| A cancel and a deadline in a shared process | Stricter. They have the old value and the 8 s deadline, and assert that both jobs share a process. The second job now begins once the load has |
| A saved job's attempt numbers | Stricter. It wants 1, 2 and 3 as before, and then no fourth. The first attempt exits, where it was killed |
| A detached actor that awaits an argument; a kept actor or future | As strict. The detached actor is now pinned, has one restart, and outlives a second owner |
| Five tests in `test_past.py` | As strict about the outside: no file changes, and no server is reached. A write now succeeds in private, so they assert that in place of a refusal. An import's connection is now stopped too |
| The narrowed expected failures of rows, exit handlers, set-ups, appends, `chdir` and a second actor | Each old case has a passing test of the right value or of `StateError`, and each narrower one still wants the right value. Native writes with no fanotify have a row and no test |
| Autocommit on an engine; a saved job's log records; a `partial`; a logpoint on a `class` line | They pass with their old values |
| `the_timeout_above_a_stop_still_runs` | It now asserts the hold, and has two more cases. All three check the session's order, and none a timer |
| One launcher fills a cluster | The real test of 24 nodes has only a new name. The scene is given its cell, and the model of traffic checks the growth |
| The kept file's pinned hash | As strict. Version 2 has a new hash, and a file of version 1 must have the old one and open |
| The store's pinned bytes | No line has changed. Two rows are added, and format 9 has a file of its own |
| The oracle, and the seeds that must pass | Unchanged |
| The fault runs | Their limits, workloads and seeds are unchanged. On two cores the short one breaks a rule for pinned tasks that c660cc3e did not, and [that is not explained](2780-the-fault-run-on-two-cores.md) |
| Kestrel | The default traffic and checks are the same. Shard 0 now runs `hopstep top` before the warm-up and after the end. It also does so **inside the measured time,** half a second before a first outage and every 40 s, so such runs have a little more load than 0.6.0's |
| `benchmarks/instructions.py` | It has limits, and had none. It counts 200 jobs in place of 500, in builds with no profile, so its figures do not compare with earlier ones. The limits are above the aims |
| `.ci/run` | Two more files run on the other builds |

## What was mended during the review

| finding | now |
|---|---|
| `a_job_with_a_deadline_is_not_held_back` went with the slow start, and the node's bound held such a job for up to 60 s | The bound spares it, with a scene. That also has a table that never arrives |
| No test was left of a node's preference for its own zone | A scene has it |
| `benchmarks/sessions.py` took the stops and resumes out of its series of pauses, which had missed the 3%, and gave them no verdict | The burst has a verdict. Neither series compares with the old one |

The review read these three repairs.

## What was done after it

The known seeds cover nine rules ([2703](2703-a-count-of-seeds-with-cells.md)). The built-in has its row and its expected failure again, and the open parts of the connections, of `py_modules` and of kept futures are in the README.
The three rows on placement and the slow start stay looser. Nobody has reviewed these repairs.
