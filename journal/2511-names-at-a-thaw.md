# Names at a thaw

Subject: Actors and resources

This entry is model-made.

## The problem

In [one fault run](1290-the-last-outside-check-of-0.6.0.md#after-the-mends), `get_actor` raised `ValueError` for a live actor as four of six nodes thawed after 20 s. It had not been traced.

## The causes

These were found by reading. The first fits the record best, as the error came at the thaw and not 2 s later. That run was not reproduced, so which of them it met is not known.

1. A node that thaws after 15 s ends its channels to clients. The registrar served a question again when the name's owner was lost, even if its asker had been lost just before.
   A client's user is known only with its channel. So the name was looked up for nobody, and the answer went to the asker's new channel, under the number of the question that it had just repeated.
2. The 2 s for which a lost owner keeps its names, and for which a new registrar waits, went by the plain clock. A freeze or an outage could use them up while no owner could reach the registrar.
3. A registrar that had been evicted, and did not know yet, said that a name which its successor had given out did not exist.

My first guess was only that 2 s is too short for a client to reconnect. A longer time was not built: a script that crashed would wait that long for its own names, and the first cause would have stayed.

## The mend

A lost asker's questions are dropped. The 2 s count only while the registrar runs and has a lease, and with no lease it neither gives out a name nor denies one.
A name that it knows is answered at once, where all questions used to wait behind the first that could not be decided. `crates/sim/src/scenes/names.rs` plays the first two causes.

A client that was suspended while the oldest node was lost still lost its names, as it could not restore them. Now the node of each instance vouches for its name.
Such an entry may be stale, if the actor has just ended, so it goes when its owner denies the actor. Having the deputies keep the whole table would make every new name wait for them, and was not built.

## Checks

`tests/promises/actor_run.py` ran twice with seed 129012, which had failed, on development builds and three cores of a busy host. Each run had 13 faults, and one of those froze four of six nodes for 20 s.
No rule was broken in 54,760 calls before instances vouched for names, or in 58,073 after. That run has no detached actors and no kills.
