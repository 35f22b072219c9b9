# Tasks and actors that call, in the simulation

Subject: The simulation and fuzzing

This entry is model-made.

**Problem.** In [the actors' simulation](1272-actors-in-the-simulation.md) only clients called, no value held a ref, and a rule accepted any error. So it saw none of the losses that testers found.

**Design.** In the seeds from 1,000,000,000, tasks, constructors and methods launch, call, make actors, `put`, keep, read and return refs. Clients are killed and nodes drain too. A fifth of the seeds have no fault and three fifths have one, as two faults excuse too much.

| new rule | how it is judged |
|---|---|
| A ref that a client or a live actor holds has its value | Unless the one fault struck what it needs: an actor, a run with no retries, an input, or an owner that has lent it to a call |
| A ref has one value | No two values are equal, and every read is compared |
| Nothing runs twice with no fault | By a count of starts |
| Nothing leaks | After every actor has exited and the clients have dropped their refs |

**My first version could not fail.** It passed 1,000 seeds with [the standby](3651-a-standby-for-an-actors-refs.md) switched off: its tasks ended within 15 ms, and its faults came early. With sleeping tasks and late faults, 3 of 1,000 break without that fix.

**Wrong leads.** A detached actor was dropped if its handle reached the oldest node before it did, but Python's `remote()` waits for just that. Two values that hold each other are never freed, which the programs now avoid. And the simulated host knew no routes, so no actor had ever turned to a client.

It found [three hangs](3653-three-hangs-that-the-new-seeds-found.md), and [the gaps in turning to a client](3652-refs-that-an-actor-finds.md).

**Excused, though a loss:** a node that stands in for a client is lost within the round trip in which an actor asks it whose the ref is.
