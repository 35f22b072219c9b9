# A name outage evicted sound nodes

Subject: Links and clients

**Found by** a model, testing from outside. Five nodes were listed by address and two by host name. Names stopped resolving for 25 s, with every link and heartbeat sound.
Both named nodes were evicted, and their tasks ended. It was never released.

**Cause.** The check of ports in [313](313-a-port-that-was-closed-later.md) counted a failed look-up as a shut port. It spared the nodes only if no port opened at all, and one node with a plain address defeated that.

**Fix.** The name is looked up first. A look-up that fails, or takes 2 s, counts neither for the port nor against it.

| option | verdict |
|---|---|
| Evict for "no such name", and not for "try again" | A resolver that has lost its zone says the first of every name |
| Knock at the last address that was found | A node may have moved, and a refusal there would evict it |

**Cost.** A node whose name is removed for good stays up, as in 0.4.0, and only nodes that already have a link to it reach it directly.

**Test.** `test_a_node_whose_name_cannot_be_looked_up_is_not_evicted` in `tests/control/test_names.py`. Before the fix the node was evicted after 7 s.
