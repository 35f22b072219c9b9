# Heirs of detached actors

Subject: Actors and resources

## The problem

The cluster's oldest node owned every detached actor, so its loss ended them all, whatever their `max_restarts`. Its drain waited for them for ever.
An outside check (model-made) also found that a handle from `get_actor` died with a node that had only lent it, and that its `kill` was then lost.

## The options

| option | outcome |
|---|---|
| Keep the constructor in the store, as a saved job | The only one that survives any two losses. It needs a key that is freed at death, and a change of the stored format. Not built |
| The owner copies each actor to a standby | Each restart would have to wait for the standby's word, or two instances could answer. Not built |
| **The instance's node gives the actor to an heir** | Built. That node has the call, the code and the arguments' values already, and there is only one live instance, so there is one heir |

The heir is the oldest other node that is not draining. An owner runs a detached actor elsewhere if it can, so that one loss does not take both.
A handle whose lender is lost asks the registrar for another, once. Calls go on meanwhile to the place that they know, and a `kill` waits for the answer.

An actor still dies if its instance and its owner are lost together, or if the owner is lost between two instances. That is a known issue.
A channel that is lost with no eviction ends the instance, and costs a restart, as before.

## What was wrong at first

An evicted owner that had not yet stopped could restart an actor that had an heir. [The simulation](1272-actors-in-the-simulation.md) found it, with three evictions whose news came in any order.
A detached actor now restarts only under its owner's lease.

A last outside check (model-made) found two more:

- A `kill` that was sent to a dead owner was lost, and the heir kept the actor. Before heirs, the owner's death had hidden that. A final `kill` is now kept until its lender confirms it. One that allows a restart is not sent again, as it could then act twice.
- When the lost owner was not the registrar, the name was free until the heir had restored it. With a 20 MB constructor argument, `get_if_exists` then replaced a live actor.
  The first mend waited only after the loss of a node. But `actor_run.py`, seed 129003, had failed because a live client's names were free for a moment as the registrar thawed.
  The registrar now keeps any lost owner's names for 2 s, and questions wait for that.

## Checks

`tests/runtime/test_detached_actors.py` kills or drains the owner, and checks the state, the name, the restart that is left, and a `kill` during the change.
`tests/promises/actor_run.py`, seed 1271, ran for 90 s on a development build with five faults. No rule was broken in 25,805 calls.
