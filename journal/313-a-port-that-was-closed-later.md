# A node whose port was closed stayed up, and its tasks failed

Subject: Links and clients

**Found by** a model, testing the check of a joining node's port. A firewall closed the port of a node that had already joined. Its own connections went on, so it stayed up for good, and tasks that were sent to it failed.

**Cause.** Heartbeats go only outwards. Nothing tried a member's port while they came.

**Fix.** Each second the leader connects to a quarter of the nodes, 32 at most, and again to those that were shut. The other voters try only those. A voter suspects a node after five failures in a row during which it beat,
and the usual majority evicts it. Its next life waits, and says that the leader cannot connect.

| option | verdict |
|---|---|
| Every voter tries every port | Five times the connections, nearly all for nothing |
| The leader evicts by itself | The fault may be its own link, and only a majority can end a lease |
| Nodes report the dials that fail | Nothing is found until a task has been sent there |
| Count every failed try | A split among the voters would leave five failures behind, and evict nodes as it healed |

If no port opens at all, as when names cannot be looked up, nobody is evicted.

**Cost.** Up to 32 empty connections a second. The node's tasks are retried elsewhere, though some could have finished. At 800 nodes it can take half a minute.

**Changed checks.** The two tests in `crowds.rs` that bound a voter's handshakes counted every connection, and so the empty ones too. They now count those that send a byte, with the same bounds. The expected failure looked once, after 6 s. The test now waits for the eviction, which takes five tries a second apart.

**Tests.** `tests/control/test_saving_goes_on.py`: `test_a_node_whose_port_is_closed_later_is_evicted` and `test_nobody_is_evicted_while_no_port_opens`.

A second model reviewed the change that lets this test wait for the states to agree. It is as strict: the same states must be seen within the same 15 s. It no longer asks that another node knows of the eviction as soon as the leader has logged it, which was never promised.
