# The outside checks, repeated after the fixes

Subject: Checks from outside, and users' trials

A model that wrote none of the code ran these on cc82e530, a development build on a busy machine. None found a broken promise. The findings are model-made.

| check | size |
|---|---|
| Clients, saved jobs and engineers under faults, three seeds | 1,529 jobs, 376 stops and 40 faults. They drew no power cut |
| Deadlines with and without a pause | 155 jobs |
| `tests/promises/store_run.py` | 10 episodes with two restores, 7,270 submits and 7,591 results |
| Catches by line and by result, snapshots and `hopstep stack`, through 7 kills and 6 freezes | 2,431 answers, 2,320 snapshots and 149 stops |

The first run of the last check had a bug in its own script, so nothing paused. Its jobs were short, so only 88 of 462 calls of `stack` found a task.
It had no cut links, and ran only on Python 3.11.

None of them used `working_dir`, which was broken at that commit. The test suite found that.
