# Tests for the bugs that stay open

Subject: Tests and their reviews

Models found these bugs by testing 0.4.0 from outside. `tests/known_issues/` has a test for each cause that nobody had time to mend. Each asserts the right
behaviour, so a fix makes it pass, and its mark is then removed. Writing them involved no attempt at a fix.

**Only the bug may fail.** A bare `xfail` also swallows a cluster that did not start. So the last check, `expect`, raises an error of its own, and the mark accepts only that.

**Strict where load cannot hide the bug.** A test whose bug needs a stall to outlast a limit, or memory to be measured in time, has `always=False`.

**Slow and cut links** go through a relay in the test's process, so they need no root. It throttles all of a machine's connections together. That was enough to show
the two bugs that had been found with `tc`: backups on a slow download, and arguments that are sent again.

## What went wrong

- The relay first looked up each new connection's caller in `/proc`, for every node. On a busy machine the look outlasted the caller's patience, so it dialled again,
  and the threads piled up until the test's process was ended. It now looks only once a machine has a fault, only at that machine, and once for all waiting connections.
- A caller whose `get` began after the stop did not time out while the task between was retried. With the `get` begun before the stop, and both attempts slow to
  submit, it does. Why the first form passes was not traced.
- A neighbour with 1,900 MiB of 2 GiB got no small job refused. One with 1,945 MiB does.

**Not checked.** No test was seen to pass on a mended build, or with its trigger left out, as the programs that they were made from were. Each was seen to fail with the wrong value that its bug predicts.
A fix that answers with a clear error in place of the right value may have to widen its test.
