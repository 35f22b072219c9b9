# The session has one way to wait

Subject: The marker, steps and `follow`

## The problem

"Nothing hangs" has to hold for every call, not only for steps. Listing what a session waits for gave eleven cases:
an edit's acknowledgements, a retry's, a resume, an expression, a ref's description, a saved job's owner, the
directory, an attach, a task listing, other sessions' descriptions, and the end. Each can be cut short in the same
three ways: the peer is evicted, it goes silent, or it answers probes and still never replies. Several chain:
pausing a task by its id finds its owner, describes the task, attaches to its job, and only then sends `Pause`.

## Options

1. **A table and a state enum for each kind of wait.** It is the usual shape of a state machine, and it can be
   printed. But each table needs its own handling of loss, silence and deadline, and one that is forgotten is a hang.
   Each chain needs an enum of what to do next. Sketched, not built.
2. **`async` functions on the driver's runtime.** Chains read best this way, but the engine could then not be driven by
   a seeded simulation without an executor of its own. Not built.
3. **One list of errands** (`engine/errands.rs`): the peers to hear from, what counts as their answer, a deadline, and
   a closure to run. Loss and deadlines are handled once. The set of peers to watch is derived from the errands, stops
   and steps on each turn, so no code turns a watch on or off and none can leak.

I chose 3. It stays deterministic, as closures run from `settle` in the order that they were made. The price is that
the engine cannot be cloned or printed.

## What deriving everything on each turn costs

Recomputing the watch set, and finding a stop by scanning, are linear in the paused tasks. I expected to need indexes at
the limit of 1,000, and measured before adding any (`crates/session/tests/engine/timing.rs`, release build, one run of
2,000 steps each on a shared 32-core machine; the engine's work for a whole `next`):

| other tasks paused | a step |
|---|---|
| 0 | 2.3 µs |
| 100 | 3.3 µs |
| 999 | 20 µs |

That is 0.2% of the 10 ms target, so there are no indexes.

## Callers take the engine's lock themselves

The other way, a channel to the driver thread, has a race at Ctrl-C: the landing can be on its way to a caller
who has just stopped listening, and then a task is paused that `wait` will never give. So a caller runs its own turn of
the engine under a lock, replies are handed out before the lock is let go, and dropping an unanswered call puts any stop
that it was given back in the queue.
