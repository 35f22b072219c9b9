# A process for each launch, and what else is slow

Subject: Module state

**Problem.** A front called a `@tenacity.retry` function that its tasks call too. Every launch then took a new process, at 35 ms in place of 0.5, and nothing said why. A model found it, writing a service as a user would.

**Cause.** The decorator's wrapper empties its `statistics` at each call. [A clear counts as a reset](502-clearing-an-empty-container.md) unless it is in code that tasks run. That test looked at the program's innermost frame, which was the front's own.
I had expected [the watch on loaded tables](1400-a-refreshed-table-stayed-old.md), as the dict also gets a new time at each call. It was not watching it.

| option | verdict |
|---|---|
| Know tenacity by its name | The next library does the same. Not built |
| Pass over any clear that a library makes | `cache_clear()` of cachetools is one, and must count. Not built |
| Pass over one in any library code that tasks may run | A task that can call `cache_clear()` would hide the client's own call. Not built |
| **A wrapper round code that tasks run may clear its own attributes** | Chosen. It is known by `__wrapped__`, and it is what the program's own decorator could already do |

A wrapper that clears a container of its closure still costs a process. That is now said.

**That mends the processes, and only part of the time.** Forty launches now take one process in place of 40. But each still judges the state again, which I saw only after the change had landed, as its test counts processes.
A launch takes 13.7 ms in a development build, against 1.0 with no such call, and 25 before in an optimised one. In `wide.py`, whose client has far more code to follow, it takes 69 ms in a development build.
The likely cause is that the decorator's own object is watched as a whole, and holds that dict too. It was not traced. Nothing is printed for it, as no process is new.

## Saying which state it is

Once 15 different states have been packed within a minute, each further one has its cause looked up. A cause that has made five is printed, once. The lookup compares the watches a second time, so it is not done before that.
It names a global, an attribute, a container, the function that drops a table, or "a setting". It decides nothing, and has no Python.

## Every feature, timed

`benchmarks/wide.py --scale 0.5` ran once, on an optimised build of 3f245687 with four nodes on four cores of a busy host. Labels, copies, `hold=`, retries and module state are new in it. Every answer was right. The terminal's case did not run, for want of pexpect.
These are the gaps, against the nearest plain case.

| case | µs each | the plain case | times | verdict |
|---|---|---|---|---|
| The client calls its tasks' decorated function | 34,800 | 850 | 41 | Half mended, as above |
| The client changes a global that tasks read | 39,900 | 850 | 47 | The rule's price. It is now named |
| An instance of the script's class, echoed | 680 to 1,120 | 10 | 70 to 110 | Left. [A cache was ten times faster, and wrong](69-script-classes.md) |
| A copy writes and reads a file | 1,890 | 280 | 7 | Left. Each call goes to the supervisor |
| A copy's child | 101 | 25 | 4 | Left |
| A marked task's own Python, beside a breakpoint, on 3.11 | | | 3.6 | Left |
| A parent that awaits its children | 50 | 20 | 2.5 | Left. Not traced, and the changelog says that the two cost about the same |
| `hopstep retry` of 950 jobs, for each | 4,500 | 150, from 64 threads | 30 | Left. It retries one job at a time |

A label cost nothing that showed, even eight on every child. A hold ended its jobs within 3 ms, and `jobs --saved` listed 1,000 failures in 160 ms. A copy's first stop took 43 ms, and a `rerun` 24.

**Tests.** `tests/runtime/test_task_state_resets.py`.
