# Actors in the simulation

Subject: The simulation and fuzzing

## The problem

Actors' faults had been tried only on real processes, which reach few orders of messages. Pauses and heirs added many more.

## The design

`crates/sim/src/actors` is a small world of its own, with the real runtime and agent on four nodes and two clients. All of one client's work is marked.
They make, find, call and kill actors, and pass results as arguments or for a `get`. Workers crash, channels are lost, and an evicted node runs on until each peer has heard.
Marked code pauses at random, and nobody resumes it until the rules have been checked at rest.

Adding actors to the main simulation was rejected without being built. Its oracle takes a task's value to depend only on its arguments, and every existing seed would have changed.

| rule | seeds of 1,000 that break it if the product's guard is taken out |
|---|---|
| No instance answers once a later one has begun | 1, with no lease on answers |
| No unmarked call waits on a pause | 16, with no release from a mailbox |
| A call with no retries runs at most once, in its caller's order | Not tried |
| An unmarked call is never traced | Not tried |
| The timeouts on a call behind a pause stand still | Not tried |
| Every call ends | Not tried |

Both guards were taken out in one run.

## What it found

The first 1,000 seeds passed at once. The next 20,000 had four failures.

| seed | cause | outcome |
|---|---|---|
| 13083, 16258 | A peer that asked again where an actor was did not hear that its constructor was paused | Mended |
| 8035 | An evicted owner restarted a detached actor | Mended |
| 2649 | Two serial actors each waited for a call that was queued behind the other. That deadlocks with no fault or pause | The workload was wrong. An actor now reads only results that need no later-made actor. No rule changed, and a second model reviewed this |

All 21,000 then passed. The 20,000 had 381,476 checks of ended calls, 35,060 of held ones, 10,941 restarts, 11,867 evictions and 3,305 releases.

Not simulated: steps, the session's engine, calls by tasks or actors, calls back to a later-made actor, concurrency within an actor, drains and resources.
