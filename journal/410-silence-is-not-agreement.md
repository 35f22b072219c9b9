# A stop was shown before every node had its guard

Subject: Adoption and second copies

**Found by** a model, tracing the simulation's second copies. A stop in a job that a task submitted needs a guard on every node, or a retry of the submitter starts the job again beside it. There were three ways round that.

- The session waited half a second for the nodes, and then showed the stop whether or not they had answered.
- It sent no guard if it knew of no attach and no failure, although the stop's own origin named an earlier retry.
- A node that had just joined could ask to launch the job, and be allowed to, before the session had heard of that node and sent it the guards.

**Fix.** The first stop in such a job waits until every node has answered or has been evicted. After 4 s it is given back, with `breakpoints_dropped` or `MachineLost`. A retry in its origin calls for a guard. And a question from an unknown node
gets the guards first, which now hold back a job that is still waiting for its answer.

**Cost.** Any silent node delays such a stop by up to 4 s, where it was 0.5 s. With a node down and no majority to evict it, the stop is refused.

**Not done.** The proposed rule asks the same for every stop in a caught or attached job, as a silent node may have a backup or a retry that was sent before the attach. That node would start it whatever it is told later,
so the wait would only end in a refusal, for most catches beside any stalled node. It stays a known issue.

**Tests.** `crates/session/tests/engine/guards.rs`. One of them had asserted that a silent node only delays the stop.
