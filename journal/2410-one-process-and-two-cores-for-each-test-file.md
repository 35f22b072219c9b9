# One process and two cores for each test file

Subject: Tests and their reviews

CI took 47 minutes on 32 cores, and a merge added 5,400 lines of tests. The aim is 25, with no failure by chance. The finds are model-made.

## The problem

Three suites ran in two phases of 12 and 16 xdist processes. [More of them made tests fail by timing](896-what-the-tests-wait-for.md). A review found three causes:

- Each process loaded every test file, and a client ships all its modules. Fifteen tests of the tracer took 4 s alone, and 20 s so.
- Nothing kept a busy test off the cores of one that has real deadlines.
- The relays were threads of the test's process, and [fell silent while it held the GIL](1280-tests-that-failed-now-and-then.md).

## What was built

`tests/run.py` has one queue, over all builds and Rust's test programs. Each file gets a process, two cores by affinity, and a temporary folder that is removed after it.
The longest go first, by the times in `tests/seconds.txt`. A file of over 90 s is split into shards of every Nth test. An outdated time changes only the order and the split.

The three relays of `tests/support` now run in a process of their own, and share one way to accept a connection and name its caller.
The mark `alone`, the ban on full collections during a test, and xdist are gone. One small proxy, in `test_late_orders.py`, is still a thread of its test.

## Measured

All of this ran on 6 cores of a 32-core machine, whose other cores and disk were busy. It is the development build on Python 3.11. Each figure is of one run, and a quarter of the time was taken just before the merge.

| part, with two processes on each pair of cores | seconds, summed over its processes |
|---|---|
| `debugger`, 78 files | 4,458 |
| `runtime`, 104 files | 4,312 |
| `control`, 23 files | 2,664 |
| `tracer`, 14 files | 314 |
| The other 105 files | 2,925 |
| Rust's tests | 390 |
| All | 15,063 |

A sample of 19 files took 579 s so, and 475 s with a pair of cores each. It then used 297 s of CPU, which is 31% of what was reserved: the tests mostly wait.

| option | minutes of tests on 32 cores, estimated from those | |
|---|---|---|
| The whole suite on 3.11, on 3.14 and with no debugger | 35 | `make matrix`. It is too long for each change |
| The whole suite once, and on the other builds what depends on them | 16 to 17 | **Chosen.** The builds come on top |
| The same, with two processes on each pair of cores | 10 | `--crowd 2`. One file failed so, but reserved cores are what keeps a neighbour from deciding a deadline |
| One core for each file that harms no cluster | not tried | On one core a node takes no home core, `init()` starts one worker, and no two processes truly race |
| The wheel's build beside the first tests | not tried | It needs dependencies between jobs. It is the next step if the time grows |

CI now checks fewer combinations: most of the debugger's tests no longer run on 3.14, nor most of the runtime's with no debugger. The lists are at the top of `.ci/run`.
It gains all of the tracer's tests on 3.12, 3.13 and 3.15, which passed at once.

## What failed

**Wrong guess:** that many files would fail when run alone or on two cores, as they had only run together on 32. One did at first.

Both fault runs of `test_fault_run.py` missed stops on a shared pair of cores, [as they had before](941-the-fault-run-on-starved-cores.md). The file uses 1.8 cores on average, and its jobs come at a fixed rate.
It gets six cores, and passed on them with no limit changed. The Kestrel commands also send at a fixed rate, and get four, though they did not fail.

A file's size is a poor guess of its time: `test_fault_verdict.py` was split in four and took 5 s, while `test_leases.py` was not split and took 264 s. So the times are recorded, by `--record`.

## A hunt for failures by chance

The 1,616 tests of the debugger, the fronts, the cluster, actors and the known issues ran again with three processes on each pair of cores, and for a while four. One failed:
in `test_timeouts_stop_in_an_unmarked_task_that_waits_through_others`, the client's `get` ran out during a pause.

That looks like a broken promise. A copy noted when the waiting task began, and ran with six processes on each pair. In all 60 failures of 72 it had begun after the client's 2 s, and in all 12 passes before.
So nothing that the client waited for had yet waited for the pause, and the timeout was right. The test now waits until that task has begun, with the same limits, and passed 72 times of 72 under that load.

A whole run then failed `test_an_open_loop_offers_its_rate_and_checks_every_answer[saved]`, with no child on another node. It was not placement: no job at all had ended within the window of 3 s.
A shard had made it the first test of its cluster, so its workers were still starting. On two busy cores, six cold runs ended 0 to 145 jobs in the window, and nine warm ones 144 to 153.
That file's shared cluster now answers one short run first.

## The first whole run

It took 1,707 s on 32 cores, while other builds and tests shared them, at a load average that reached 144. So the aim of 1,500 s was missed there, and the estimate above is for an idle machine.

| phase | seconds |
|---|---|
| The builds, of which the wheel took 413 | 428 |
| A second build, since removed: maturin and cargo configure PyO3 differently in one target folder | 74 |
| 8,839 tests in 574 processes | 1,201 |

Besides the cold cluster, it found a regression: a check of an import's threads asked for the task's id, which ends a worker that imports ahead of a step. That is mended.
`test_a_task_that_was_already_running_is_caught` failed once. By reading, `catch` returns on the nodes' answers, which do not wait for a running worker to have the catch. That order was not forced.

## A run from a clean checkout

On bdb5778c, with nothing built and little else running, it took 1,774 s: 631 before the tests, and 1,143 for them. **So 25 minutes is missed, and the estimate was too low.**
The wheel's build, now with a profile, took 556 s, and the first tests wait for it. Starting them beside it is the next step.
Two tests failed, neither by chance: one whose helper had been changed for another test, and the random messages, which found a subtraction in the listing of actors.
