# The last check of 0.4.0

Subject: Checks from outside, and users' trials

This check is model-made, by the author of [entry 160](160-untidy-programs.md), who read none of the product's source. **It is not clean.**

## The last runs

A release build of 3740351, on Python 3.11. Each seed ran once, with 17 episodes, 14 engineers and six nodes in network namespaces. Two runs at a time shared
8 cores of a host whose load average reached 90.

| seed | options | debugged jobs | jobs that broke a rule |
|---|---|---|---|
| 21 | `--neighbours 2` | 115 | 3 copies of a caught job with no key; 1 timeout in a pause; 1 stop that never came |
| 22 | 20 ms of delay, 2% loss, 2% reordered | 161 | 1 copy of a caught job with no key |
| 23 | `--resets --saturate` | 232 | 1 copy of a caught job with no key |
| 24 | `--leader --crashes` | 191 | 1 stop that never came |
| 25 | `--drains --flaky --neighbours 1` | 360 | 1 copy of a caught job with no key; 2 catches of what a replaced attempt had left |

In their 1,393 pauses and 71,327 reads, no answer was wrong, changed or lost, no landing was wrong, and nothing hung. No task found its process changed, and no process served two clients.

## What is left, worst first

| break | evidence |
|---|---|
| **A pause and one fault can change an answer.** A task with a timeout of 1 s gets a paused child and one that takes 3 s. Its parent's worker is killed, and the retry adopts. The task then meets its timeout | Seed 15 at be2d13b. Reduced to that program, it fails in 2 of 2 tries on the last code, and is right with no kill |
| A caught saved job with no key is copied when its submitter is retried | 6 of the 18 such jobs. It needs no fault of a machine |
| A catch takes a task whose ancestor was already retried, and the retry's twin runs beside it | 2 of 1,059 jobs |
| A job with no key stops after its twin was submitted | Twice on earlier builds, and not mended |
| A `get` timed out in a pause, as the machine of the paused task's parent was evicted | Once, in a tidy job, under a rule that 0.3.0 passed. The hold seems to end until the retry has adopted |
| A caught job did not reach its target in 40 s | Twice. Its 4 s timeouts kept firing, probably because each ends a process, and the next took 1 to 3 s to start on those crowded cores |

A debugged job's second task started a median of 0.01 s after its launch on 0.3.0, and 0.3 s on 0.4.0 with one run on the cores. The host's load differed, 25 against 99, so that is only a hint.

## Found on the way, and mended

Twelve earlier runs followed the code as it changed. Small programs tried each feature beside them.

| break | mended in |
|---|---|
| A thread that a finished task had left changed the next task's working folder | ba980d0 |
| Children did not inherit `env_vars`; a task in `os.system` never ran its `finally` | by 29f3690 |
| A freeze of all machines during set-up gave a race to the slow task | 4468e7a |
| A `follow` of a replaced submitter's job waited for ever, and held the retry's job with it | 4260872, bdeddb9 |
| A `follow` of a returned ref waited although its only reader was evicted | e9a4cc6 |

## Upgrading

0.3.0 saved ten jobs on five nodes, five of them unfinished, with closures, a script's class, pydantic and numpy values, an error and a 20 MB argument.
The last code opened those disks, gave all ten results and kept their keys. The Python examples of 0.3.0's README and manual run unchanged.

## Not checked

The figures of promises 1, 6 and 8: costs, fair shares and the time of a step. Also Python 3.14, the build without the debugger, the terminal and editors, roles,
real power cuts, and pauses of over a minute. The record does not say which attempts were backups, so it shows that none did harm and not how many ran.
One probe never passed: a recursion 1,000 deep on one slot, from a module that imports pytest, took over 100 s on a debug build and busy cores. From a bare script it took 14 s.

The deadline that an adopted task met was [traced and mended](138-a-retrys-clock.md#the-excuse-was-too-wide) after these runs.
Another model then ran seeds 31 (`--leader --crashes`) and 32 (`--neighbours 2`) on 8314d5d. Of 382 debugged jobs, 4 broke a rule, each by a known kind of second copy.
None of 25,624 reads was wrong. Its own two programs each got a wrong answer from that mend, and the same entry has them. One was mended after the runs, which were not repeated.
