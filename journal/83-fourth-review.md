# A fourth review

Subject: The code's structure, and its reviews

A model-made review of the code that changed from 0.2.0 (f91593f) to 8cd202b, by a model that wrote none of it. The code was frozen,
so this review changed only the manual. Paths are under `crates/`, and lines are as of 8cd202b.

**Read:** the difference in every crate that is installed, and in the Python package, mostly without the code around it.
**Not read:** the tests, the simulation and `layout.txt`. Only the first finding was run. The others are from reading.

## A key that is used again can give the old result

So that a poll can find its answer, a `Job` keeps the ref of a `result` that timed out (`python/src/launch.rs:217`, 55c548b). It keeps that
even after a later `result` has succeeded. A key names the same job id, and so the same ref, once retention has freed it. The client then
has a value for that ref, and does not ask.

On one node with `--retention 2s`, a job returned `"first"`, and 6 s later its key was submitted again for `"second"`:

| the first `Job`, which is still alive | the second job's result |
|---|---|
| never timed out | `"second"` |
| timed out once, and then got its result | **`"first"`** |

With the default retention it takes a process that keeps such a `Job` for a day. `keep_for_polls` in `runtime/src/saved.rs` holds a result
for 60 s, which should do the same under a shorter retention.

The first two of these were then built together, with a test.

| mend | verdict |
|---|---|
| Drop the ref when a `result` succeeds | One line. It leaves a `Job` that timed out and was never asked again. |
| A `submit` that is acknowledged forgets the value that its runtime has for that id | Closes it for the process that submits. Another that keeps an old `Job` would still read the old value. |
| Let the runtime's minute do all the keeping | Bounds it everywhere. Polls that are over a minute apart would never succeed. |

## Where two changes meet

- **A margin that another change used up.** A session that an owner has lost waits 250 ms for news of an eviction before it vouches for a node
  (`session/src/engine/vouching.rs:13`, [97](97-the-last-seeds.md)). But the leader now spaces its pushes to a node by 1 ms for each member
  (`control/src/replica/feed.rs:15`), up from 0.25. So over 250 nodes, an eviction that closely follows another change can reach the gateway later than that: by up to
  0.8 s at 800. A paused attempt could then move beside its retry. It needs a lost channel to the session too. The margin is [gone](97-the-last-seeds.md#a-word-with-no-margin).
- **Lost nodes slow the heartbeats.** `control/src/member/heartbeat.rs:27` and `:62`, and the spacing above, count the roster's records, which include
  every name that has ever joined. A small cluster whose machines get new names comes to beat like one of 800. Mended in a0632d6.
- **A bounced task can go back to the node that bounced it** (`runtime/src/placement.rs:113`), or to one with a full queue, as the owner picks its least busy neighbour and does not ask
  `has_room`. That costs messages, and no retry. Mended in a0632d6.
- **`solo` has a second meaning.** `runtime/src/agent/audit.rs:330` uses it for "has failed an audit under equal ids". So a task whose worker once crashed gets
  no free second run, and one that failed such an audit then takes a process of its own and has lost its free retry as a bystander. It wants its own flag.

## Smaller things

- The audit takes any two exceptions as equal (`audit.rs:119`), so an adopted task that caught a `KeyError` passes for one that would have met a `ValueError`. The types could be compared.
- `rename_refs` (`audit.rs:101`) makes a hash lookup at every byte of a result, on the node's own thread. That was not timed, and a result can have 256 MiB.

| written twice | where |
|---|---|
| Whether a task has a followed argument | `runtime/src/agent/follow.rs:131`, `runtime/src/agent/haunts.rs:52` |
| The stop that a step began at | `Step::origin` and `Step::stop`, `session/src/engine/steps.rs:79` and `:87`, which now differ only in an `Arc` |
| The event and the error for a step that has lost a peer | `session/src/engine/failures.rs:56` and `:89` |
| The line from a place down to a stop | `offers.rs` and `survivors.rs` in `session/src/engine`. Both are published, and only the first decides an adoption. They have since come to share `lines.rs` |

The first three are now written once, and `stops.rs` is split (d158a14). A search for repeated runs of six lines found nothing more in the product's code.

| two jobs, or two meanings | |
|---|---|
| `runtime/src/agent/audit.rs` | It holds the attempt's ledger and the adopter's audit, which share only a message. |
| `session/src/engine/stops.rs` | At 434 lines, it both admits stops and ends, loses and revives them. |
| `runtime/src/agent/attach.rs` | Reserving a job and saving its marker is apart from sending the marker down. `pending_attaches` holds both those that wait for the store and those that wait for the session. Since split, into `reservations.rs` and two lists. |
| `Standing` | It names three enums: a loan's rank, an offer's, and one in the tracer. |
| `Alarm::Linger` | The runtime's keeps a large value or a polled result, and the agent's keeps a hold up. |

No comment keeps a diary. These were out of date, and are mended:

| comment | now |
|---|---|
| `runtime/src/agent/state.rs:105`: a lost attempt's hold lasts "until the next one has spoken" | It lasts until the session approves the retry ([93](93-what-else-waits-on-a-pause.md#a-hold-that-outlived-its-task)). |
| `net/src/mesh/mod.rs:2`: "a guest's trickle opens none" | Nor does a node's own. |
| `runtime/src/agent/retries.rs:1` and `protocol/src/debug/session.rs:126`: a launch goes to a "survivor" | It goes to an offer. |

The findings about `audit.rs` have since been mended ([89](89-what-an-adopted-task-has-read.md#exceptions-and-renaming)), and the names `Standing` and `Alarm::Linger` told apart.
