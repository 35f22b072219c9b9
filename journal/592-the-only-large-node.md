# The only large node, away or draining

Subject: Scheduling, retries and cancelling

**Found by** models: the first as a limit of an earlier fix, the second from outside, and the third seen once while testing drains.

*A client that connected while the node was away had a task with `memory=` refused.* It could not tell that loss from one of months ago, and the roster has neither a time nor a size of memory. A node that declines such a task now says which
life it has lately seen end, and for how much longer it would wait. A cluster's one live node may now decline too, if another is away.

*A restart by `SIGTERM` stored `RefusedError` as a saved job's result.* A node is listed with no slots from when it begins to drain, so it was not worth waiting for. Peers now remember the slots that they knew. A saved job's owner may have started
too late to know, so it waits for any node of unknown size.

*Its drain never ended while tasks that need it kept coming.* Placement put draining nodes last, but did not leave them out, since their own tasks may wait for such a child. A job's top-level task now waits for the node's next life, unless some task
has said that it waits for it. A deeper task is sent, and the node gives it back unless something there is waiting or lent. Refusing them all would deadlock a parent that reaches its large grandchild through another node.

Putting memory and the original slots in the roster would be exact, but changes the stored format.

**Cost.** A task that no node could ever take is refused up to 5 minutes late after a drain, as it is after a loss. So is such a saved job in its owner's first 5 minutes, if any node is away.

**Tests.** The four from `test_a_new_clients_reservation_waits_for_the_only_large_node` on, in `tests/runtime/test_task_placement.py`.
