# A killed client's returned refs, a third time (open)

Subject: Refs and large values

This entry is model-made. [1716](1716-a-killed-clients-returned-refs.md) has the bug: a task that needs a ref which was returned to a killed client is ended. [1949](1949-a-killed-clients-refs-again.md) let the value be read, which gave a ref two values.

**The attempt** adds the missing half, in [a patch](2924-a-client-gives-up-its-retry.patch). A node that loses a client's channel lets the value be read. A client that loses a node's channel gives up running the call again, unless that node was evicted while the client was in touch.

| 8,000 seeds, from 45 and 1,045 million | broke a rule |
|---|---|
| Without it | 0 |
| With it | 1: in 1045000134 a live client's channel ends as its node is killed, and it gets `ObjectLostError` where it had a right answer |

It ran only in the simulation, and was dropped. A delay on both sides would spare that seed, but not a laptop that sleeps while a node is lost.

**Why no such rule will do.** To run the waiting task, a node must let it read the value. Nothing may make another after that. So a client that returns, and finds that node gone, must fail a ref that it holds, and it cannot learn that nobody read the value.
To start only tasks that take the value as an argument does not help: they too have read it. What remains is proof of the client's death, which only its own machine can give, and not if that has died.

The present rule costs only a dead client's work, so it stays.
