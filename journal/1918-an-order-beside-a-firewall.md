# An order outlived its node's eviction

Subject: Adoption and second copies

**Found by** reading, in an earlier review. A firewall that resets connections gets a node evicted at once, with up to 2.5 s of its lease left. An order that was on its way could then move a paused attempt beside its retry.

| option | verdict |
|---|---|
| The voters wait out the lease | Not built. Every killed node would cost production 2.5 s |
| Each retry of a paused task waits that long | Not built. With no order under way, nothing can move |
| **The retry waits until the open orders to that node have run out** | Chosen. It already waited so for the session's word |

**Cost.** A second, or three after a renewal, if a node dies with an order unanswered.

**What stays.** A detach has no time limit, and its tasks run on like any attempt on an evicted node. A machine whose clock stands still can check no time at all.
This was not run behind a real firewall.

**Test.** `a_retry_waits_until_an_order_to_its_evicted_node_has_run_out`, in crates/session.
