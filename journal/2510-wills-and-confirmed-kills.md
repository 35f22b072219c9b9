# Wills of detached actors, and kills that are confirmed

Subject: Actors and resources

This entry is model-made.

## The problem

[The first heirs](1271-heirs-of-detached-actors.md) came from the instance's own node. So a detached actor died, with restarts left, if that node and the owner were lost together, or if the owner was lost between two instances.
A `kill` was lost if the owner had just died and the killer then ended. One with `no_restart=False` was never sent again at all.
Six new tests in `tests/runtime/test_detached_actors.py` failed on that build.

By reading, any actor also died once its owner had lost three channels to a node that was not evicted, as when the voters have no majority for 45 s. That limit is gone, and the actor waits.

## The options

Only the last was built, so the others have no figures.

| option | outcome |
|---|---|
| A detached actor is a saved job | The only one that survives a stop of every node. It needs a key that is freed at death, and it could take no handle as an argument. Making an actor would wait for the store |
| Every node keeps every constructor | A 20 MB argument would go to 2,000 nodes |
| **The oldest node owns them, and the next two keep a *will* for each** | Built. The heir is always the oldest node that is left, so no election is needed, and it has the will already. It replaces the rules that kept an instance off its owner and chose an heir elsewhere |

The rule is that no instance begins until both deputies have noted its attempt and its node. So an heir knows the one place where an instance can be, and *claims* it there.
The instance's node still offers a will of its own, which covers the loss of all three. A start costs one more round trip to the owner, and one from there to the deputies. Calls cost nothing more.

`kill` now returns once the owner has confirmed it, and the deputies have dropped the will. The killer's runtime repeats the order every 100 ms until then.
A kill that allows a restart first asks which instance is meant, so that a repeat cannot act twice. The cost is that `kill` waits while the owner is silent.

## What was wrong at first

The simulation gained two rules: a detached actor that has been found, and has restarts left, has one owner after two evictions; and one that was killed has none.
All the tests on real processes passed with each of these mistakes in place.

| seeds | mistake | mend |
|---|---|---|
| 435, of the first 1,000 | A new owner told its deputies which wills still hold before it had listed the one that it was inheriting. The instance's node then took the actor for ended | It lists them first. A revoked will and an instance that has exited are remembered apart |
| 3982, 13646, 16455, of the next 20,000 | An heir took a will before it had heard of the eviction, and so asked the evicted registrar for the name, which refused | An offer waits until the heir is the registrar |
| 12129 | The deputies were awaited only before callers heard of an instance. I had reasoned that an instance which nobody can call is harmless. But an heir could then run attempt 1 after a lost owner had begun attempt 2, and a constructor could run more often than `max_restarts` allows | They are awaited before the instance begins |

After these, 20,999 of the 21,000 seeds passed, with 5,374 detached actors that had to survive and 551 that had to stay dead.
In 17591, three of four nodes are evicted, and the last one loses the new instance's worker before that is ready. The actor then waits for a lost node to return, as a task would for up to five minutes, and the simulation rests for only ten seconds.

A repeated test on real processes then found an older fault, in one run of 20 under load. A detached actor with no name was made with no answer from its owner. So its handle could be passed on, and borrowed from the owner, before the actor had arrived there.
The owner then dropped the actor. Its maker now waits for the owner, as that of a named one did, and makes it again if the owner is lost first.

## What is left

A will is only in memory. So a stop of the whole cluster ends every detached actor, as does the loss of the three oldest nodes together with the instance's. The deputies are chosen by age, and not by zone.
An actor has no will until its ref arguments are ready.
