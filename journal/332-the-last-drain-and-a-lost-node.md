# The last node's drain hung, and a stalled node was said to have left

Subject: Membership and draining

**Found by** models, testing 0.4.0 from outside.

*The only node waited for a task that its client would not send.* A running task held a ref to it, and clients send nothing to a draining node. When no other node is left, a task that a live task waits for now goes to a draining one.
Sending every task would have let a busy client hold the node for ever.

*`drain` of a lost node* said that it had left, and it then woke and took work. The command now fails, unless that node's last life had been draining.

**Tests.** The last two in `tests/cluster/test_drain.py`.
