# A standby for an actor's refs

Subject: Actors and resources

This entry is model-made.

**Problem.** An actor's pending ref went to its first caller as a task's does, with the right to run the call again, and was only lent to the rest. Model testers lost it in two ways.
A later caller lost it with the actor's node. And everybody, the actor too, lost it with the first caller, whose [receipt](106-receipts-for-returned-refs.md) never came. A cache or a queue of refs meets both.

Only the last option was built.

| option | verdict |
|---|---|
| Every caller gets the right to run it | Two of them make two values |
| Callers borrow from a second node | A borrower gets no copy, so that node must keep the value for as long as anyone holds the ref, and neither node can drain. Refs inside the value would be only lent |
| The task's executor keeps the answer, as a call's actor does | It may be the actor's own node, or not yet chosen |
| The actor's client stands behind the second node | Each would need the other's receipt. One fault more would give two values in the place of an error |
| **One other node stands by, and every caller is only promised the value** | Built, in `objects/standbys.rs` |

**The rule.** When a method's answer leads to a pending ref of its node, that ref's line of owners is closed. The node appoints a standby, which gets the call and is the only later owner. It passes no right on, so its eviction is no loss, and another is appointed.
Callers get the value as owners, with the refs inside it, but no call. Nobody waits for them. If the actor's node is evicted they ask the standby, which appoints its own.

The standby is the caller's node if that is another, as the value goes there anyway. A node in another zone comes before that. The answer waits until the standby has the call.
A standby that drains resigns. Two nodes that lose their channel part, but only under a lease: to part on silence alone would let both sides of a partition make a value.

With no other node, the actor's own client still gets the call, as the actor would end with it anyway.

**Costs.** Such an answer waits for one round trip, and the value for another, as it did for the first caller. If the standby is silent, the value waits for its eviction. It keeps a copy until the callers have theirs, or for a minute.
The first caller no longer gets the arguments. But it used to outlive any number of nodes, and now gets `ObjectLostError` if the actor's node and the standby are lost together, or if it is out of reach for over a minute after the actor has dropped the ref.

**Tests.** `tests/runtime/test_actor_refs.py`, and [the new seeds](3650-tasks-and-actors-that-call-in-the-simulation.md).
