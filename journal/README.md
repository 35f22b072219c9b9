# Journal

The journal says why hopstep is built as it is. An entry gives a problem, the options, what was measured, and the wrong guesses, as things stood when it was written.
Models wrote the entries, and every tester, reader and reviewer in them is a model too. The [manual](../README.md) has today's behaviour and figures.

This page lists the main decisions that are current. [The index](INDEX.md) lists every entry by subject, and [the glossary](../docs/architecture.md#glossary) defines the terms.

## Current decisions

### Debugging

| question | answer | entry |
|---|---|---|
| How does a step cross machines, at no cost to other work? | A debugged task carries a marker, which its children inherit. No task asks a shared store. | [01](01-the-marker.md) |
| How is the debugger kept off production's path? | Each hook has one cheap test, and the debugger's code is called out of line only if that holds. | [2720](2720-one-gate.md) |
| How is a task stopped while it sleeps or is in native code? | A stop is a record that any thread can make. The task's thread parks at its next event. | [31](31-a-stop-is-a-record.md) |
| What if the engineer's file differs from the cluster's? | A breakpoint names its statement and function, and does not stop if the cluster's code lacks them. | [2580](2580-a-breakpoint-goes-by-its-statement.md) |
| How can an expression run user code without changing the job? | Plain data is read in place. Everything else runs in a fork of the worker. | [32](32-looking-without-touching.md) |
| How is a rare result or line caught in live traffic? | Tasks stay in their usual workers, and only the code that the catch names gives events. | [945](945-catching-by-line-and-result.md) |
| Which timers does a pause stop? | Those that wait on the paused task. A hold takes the path that its result would take, so it needs no acknowledgement. | [03](03-holds.md) |
| How do a task's own timeouts leave out a pause? | The worker redirects the interpreter's waits in libc, and does not patch Python's libraries. | [855](855-a-clock-below-python.md) |
| Who wins a race after a pause and a fault? | Each result carries the time at which it would have come, and how much of that faults took. | [200](200-what-faults-took.md) |
| May a step decide a race that it is stuck behind? | No. The step waits, and names the paused tasks. | [201](201-no-step-goes-first.md) |
| What happens when a paused task's parent is retried? | An equal launch adopts the task. A launch that may be the same call waits, and nothing guesses which is closest. | [130](130-the-launch-waits.md), [872](872-no-closest-launch.md) |
| May production borrow a paused task's memory? | No, since a borrower that outlasts the pause could get either task ended. | [895](895-paused-memory-is-not-lent.md) |
| Who decides that a silent session has ended? | Only the session itself or a majority of the voters. No node decides that alone. | [140](140-a-sessions-end-is-one-fact.md) |
| What bounds a pause of a customer's call? | The task's node counts the time, and detaches the job at the limit, even if the debugger is frozen. | [2760](2760-a-limit-on-pausing-production.md) |
| How can a job that has ended be stepped through? | Its worker records all that each task read. The session runs that task again as a marked job, which is answered from the record. | [1160](1160-tapes.md), [1161](1161-a-run-from-a-tape-is-a-marked-job.md) |
| How can a live call be debugged without holding it? | It runs again as a copy, whose writes a seccomp filter sends to a private layer. | [2660](2660-confining-a-copy.md), [2661](2661-a-whole-version-of-a-database.md) |
| What keeps a thousand resumes from starving a node? | They take turns, about as many at once as the node has slots. | [3150](3150-bursts-take-turns.md) |
| How does `--code` keep the client's settings? | It imports the old code and the new, merges three ways, and refuses a conflict by name. | [3403](3403-a-fix-is-merged-three-ways.md) |
| Which actors may stop? | Those that only the session's own work has made and called. | [1270](1270-the-debugger-in-actors.md) |

### Running tasks

| question | answer | entry |
|---|---|---|
| How does a ref outlive its maker, with no central directory? | The caller's owner takes over a ref that a task returns. | [02](02-ownership-and-refs.md) |
| Are tasks pushed to nodes, or stolen? | They are pushed, and one that queues is bounced to an idle node. Both designs were built and timed. | [09](09-pushing-or-stealing.md) |
| Which nodes run a client's tasks? | A cell: the first nodes of a ranking, and only as many as its load needs. | [2620](2620-cells.md) |
| How does a new node avoid a cold start? | It fetches the code and values, and starts a process, before it is sent a task. | [2640](2640-a-node-joins-warm.md) |
| Why does a batch not delay a light client? | Slots are shared by user and then by client, and a client that is well under its share starts at once. | [128](128-fair-shares.md) |
| May a worker run another task while one waits? | Not by default, as tasks then changed each other's state. Each live task has a process. | [120](120-a-process-for-each-task.md), [270](270-a-home-core.md) |
| How does a node talk to its workers? | Through rings in shared memory, so what a worker has written outlives its crash. | [20](20-rings-or-sockets.md) |
| How do many tasks share a large value? | The node writes it to one memory file, which each task maps privately. | [129](129-large-values.md) |
| How does code reach a worker? | The client sends the source text of its modules, read soon after their import. | [28](28-shipping-code.md) |
| What does a task see of its modules' state? | Settings travel from the client, and set-ups run again in the worker. | [830](830-one-rule-for-module-state.md) |
| What keeps a repeated import from destroying files? | The node traces the import, and judges each system call. | [2420](2420-a-fence-at-the-system-call.md) |
| Does a worker run the program's exit handlers? | No, unless they only close or flush. A task that leaves data for one raises. | [3362](3362-a-worker-withholds-exit-handlers.md) |
| What is an actor? | A task that does not return. Each call of a method is a task that its caller owns. | [1170](1170-actors.md) |

### Surviving faults

| question | answer | entry |
|---|---|---|
| What does the network promise? | A message arrives once and in order, or both sides hear that the channel is lost. Routes may change beneath it. | [10](10-channels.md) |
| When is a node declared dead? | After two rounds among the voters, so that no evicted node can still get a lease. | [16](16-eviction.md) |
| What if a disk comes back old or empty? | The node does not vote until it has learnt how far the log had got. A vote belongs to one store, and not to a name. | [15](15-old-disks.md), [1250](1250-a-vote-belongs-to-one-store.md) |
| May a majority go on after every voter has stopped? | No. Saving waits for all of them or for an operator, as a disk that was rolled back looks sound. | [800](800-saving-waits-for-every-voter.md) |
| What keeps the log from forking? | A start with no intact majority begins a new branch, and voters compare digests. | [3200](3200-branches-of-the-log.md), [3201](3201-voters-compare-digests.md) |
| What catches a rollback of whole machines? | A witness: a folder outside the cluster that names the last confirmed entry. | [2460](2460-a-witness-outside-the-cluster.md) |
| When has a saved job ended? | When its tasks have. Each waits for its unread children before it returns. | [2491](2491-a-saved-job-ends-when-its-tasks-have.md) |
| How is a failed saved job run again? | As a new job whose id is a hash of the old one's, so two retries make one job. | [2741](2741-retrying-a-saved-job.md) |

### Checking it

| question | answer | entry |
|---|---|---|
| How are rare orders of events tested? | The real state machines run in a seeded simulation, with models of workers and links. | [50](50-simulation.md) |
| How are the promises checked on real processes? | A check that was written from the manual alone records what clients see while nodes fail. | [55](55-independent-check.md) |
| Why does each test file have its own process and cores? | Tests that shared them slowed each other, and failed by chance. | [2410](2410-one-process-and-two-cores-for-each-test-file.md) |
| Where do the promises end? | Each gap is classed as mended, as a known issue, or as a limit that no design can remove. | [686](686-where-the-promises-end.md) |

For measurements, start with where a task's time goes ([87](87-where-the-time-goes.md), [2860](2860-where-a-tasks-cpu-goes.md)) and the runs on real machines ([104](104-eight-hundred-machines.md), [1220](1220-five-hundred-machines.md), [2960](2960-real-machines-with-cells.md), [3000](3000-the-run-at-full-size.md)).

## Replaced designs

These entries describe designs that are no longer in the code.

| subject | replaced | by |
|---|---|---|
| Restarting the store | Going on with a majority after 15 s, and setting later stores aside (309, 312) | 800, as 900 and 1000 amend it |
| Module state | The promise of the plain call's answer (123), and the guesses about set-ups in most of that subject's entries from 354 to 719 | 830, 831, as 1010 extends them |
| A task's clock | Patches of Python's waits (390), and plain readings (1021) | 855 |
| Races | 92 and 105; 138 | 135; 200 |
| Adoption | 04 and 90; 89; making only the closest launch wait (131, 408, 641) | 130; 132, which 870 and 871 extend; 872, as 1023 amends it |
| Paused memory | Lending it to production (411, 480, 598) | 895 |
| Placement | Groups of neighbours (240), far nodes (1221), the slow start (1150) and the search for free slots (1060) | 2620 |
| Steps, sessions and processes | 07; 14; 24 and 25 | 201; 140; 120 |

## Reading and adding entries

Entries use the names of their time, and [3092](3092-a-generated-index.md) lists those that have changed. The *starting design* is the sketch that the work began from, and the *interface* and *promises* are what it had to meet.
The *nested benchmark* is a job of a root, 4 children and 12 leaves, and the *flat* one launches single tasks from a client.

A new entry is a file `NUMBER-title.md` that begins with its title and a line `Subject: ...`, which names a heading of the index. Run `make journal` after adding one.
