# A review of the checks since 3f245687

Subject: Tests and their reviews

This is model-made, by a model that wrote none of the changes from 3f245687 to 561d4459. It only read them, and built and ran nothing. The verdicts are of a9005c8f, but for the last section.

## Bugs

| where | the case |
|---|---|
| [A queue's listener](2922-a-queues-listener.md), `_appender` | **A `submit` empties a log.** It reopens a closed `FileHandler` with mode `"w"` behind a running `QueueListener`. `dictConfig` leaves handlers so |
| The same | **A `submit` raises** if the listener has a logger or another object with no `lock` as a handler, or a delayed file that cannot be opened |
| [Children that pass up](2920-a-raising-tasks-children.md) | A saved job that returns the ref of a task that raised also stores the results of that task's unread children. If they are too large, the job fails |

None was found in the rings, the wire's coding, values that arrive in a memory file, the chain for tables, the joiners' line, the roster's copy or the node's rare sources.

## Looser

| check | verdict |
|---|---|
| A failed `init` or start of the benchmark in the fault run | **Looser than its cause needs.** Any such failure broke a rule, which was wrong while every node was down. It is now excused once half the nodes were harmed, even in turn, as a `submit` is. Another error, or a call that never returns, still fails |
| A caller passes a crowd of joiners | **Looser in one part.** Under 10 of 100 could go first. The new test holds the line still, so it would pass if a moving line never gave way. It is stricter about shedding |
| The nodes that a step may reach import its libraries | **Narrower, [by design](2800-sessions-started-fork-servers.md).** The library slept for 20 ms, and now also computes for 60. A new test pins that a quick one is not imported ahead |

## The other checks

| check | verdict |
|---|---|
| The machine that a report blames | As strict. A new wording is matched, so it needs the same cause |
| The fault runs' limits, timing, workloads and seeds; the oracle; the seeds that must pass | Unchanged |
| The known seeds | Four have gone. Each is mended, and has a scene or a test of the engine |
| A retry beside a silent node | Stricter. It has three refusals in place of one, and still a forced retry |
| The demo | Stricter. It has the same stops, and also a copy, the retries and that `$HOPSTEP_CLUSTER` is ignored |
| The guide to a wrong answer | It is a new story. `test_guide.py` runs its commands, and still wants the value that `back` finds |
| The scenes for cells, copies, intake, children and warming; the rings' tests | As strict. Only fields, signatures and shared functions have changed |
| The model of traffic | Its old limits are the same, and each new cost is off by default |
| A queue's expected failure | It passes with its old value. A handler with no pickle takes its place |
| A hover is no command; the joiners' queue; the roster's counts; what a job does not wait for | Stricter, by more cases |
| Kestrel's benchmark and freight | Unchanged. `billing.py`, which only the demo and a test used, has moved to the tests |
| `benchmarks/full_size.py` | The default phases are the same. Each machine now samples itself, and `--zones` plays two phases before the cut, so those runs do not compare exactly with earlier ones |

## The three that [2701](2701-a-review-of-the-checks-since-c660cc3e.md) left looser

| check | now |
|---|---|
| 300 tasks keep to 32 nodes | Strict again, in the model of traffic |
| A batch keeps off crowded nodes; an owner asks few | The old bounds of 64, 32 and 88 are back. The last counts the nodes that ran its tasks, and no longer those that were asked |
| A batch that follows its table; a fast client's jobs | Strict again, at the node. The second has only its lower bound, as the slow start is gone |

## The five seeds that [2921](2921-nineteen-seeds.md) puts down to the simulation

The source has each fault that is named. No seed was replayed, so that these seeds met them rests on that entry.

| seeds | verdict |
|---|---|
| 2042048048, 10042012767 | Agreed. The timeout is 24 s whatever the program, a task may work for 8 s, and each level that raises once doubles that. `slow_programs.rs` has such a seed already |
| 5042029113 | Agreed. The margin is 500 ms, a ring has no limit on its depth, and a message can take 40 ms. With no session, no pause can be the cause |
| 5042008574 | Likely. It has a session, and the entry names no run without one |
| 3042054368 | Likely. The oracle takes the crash of any run with the child's id for the target's loss, and a key's job has that id before the `submit` is saved |

Two of the five known seeds are among these. They pin the simulation's mistakes, and no bug of the product.

## Open bugs

No row or expected failure was dropped for a bug that is still open. These lack one:

| bug | lacks |
|---|---|
| An unread child is lost below a saved job's attempt that raised and is the top-level task's or is retried | An expected failure. Its row's test is of a plain job |
| The same, if the children's arguments do not fit in a message | Both |
| [Saving stood still for 8.6 s](2841-a-leader-with-pinned-tasks.md), and the mend is not yet shown to work | Both |

## Later changes, up to 561d4459

| change | verdict |
|---|---|
| A failed `init` is excused only while every node is down; a test of a line that moves | Both are as strict as their causes allow, with the old bound of 10 in 100 |
| The stall of 8.6 s | It is a known issue now |
| The limits of `benchmarks/instructions.py` | Stricter |
| The expected failures of a retry beside a subprocess or a cancelled call, and of a gone submitter's file | They pass with their old values |
| That of a retry's wait for a frozen debugger | **Looser.** It passes with a `hold` of 4 s in place of 6, and the same limit of 9 s. It has two more cases |
| Their rows | They have gone, and what [2905](2905-only-the-submitter-listens.md) and [2906](2906-a-retry-beside-a-subprocess-or-a-cancelled-call.md) leave open has no row |

The three bugs above were still open. Of the product's code in a5034c94, only a part was read.
