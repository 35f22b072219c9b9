# A drain gave up on values after 5 s

Subject: Membership and draining

**Found by** two models, testing 0.4.0 from outside. A 60 MB result on a slow link was cut off in mid-transfer, and the task failed or ran twice. A task that nobody waited for held a
ref that was `put` on the drained node, and was ended at its `get` with no word. `drain` reported success each time.

**Cause.** Once its own tasks had ended, a node waited at most 5 s for whatever was unacknowledged or lent.

**Fix.** It waits with no limit of its own for what is unacknowledged, for anything large that is on its way in or out, and for every loan to a node. Each of these ends: a silent peer loses
its channel, and a task ends. `SIGTERM` still has `--drain-for`. After 5 s the log says why the node stays.

A loan to a client is different. The client fetches the value at once, but keeps the loan for as long as the ref, which in a notebook is days. So such a loan holds the node while the
value is pending or on its way, and 5 s more.

Pushing each value to its borrowers was considered, and would be quicker. But a borrower may be lending the ref on at that moment, in the name of the owner that is about to go.

**Cost.** A drain lasts as long as a task elsewhere holds one of the node's refs.

**Tests.** The two that end in `is_waited_for` in `tests/cluster/test_drain.py`.
