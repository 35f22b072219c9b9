# A breakpoint that was set during a stall was passed

Subject: The tracer and breakpoints

**Found by** a model, testing 0.5.0 from outside. With the session's connection stalled, `break_at` returned after 3.8 s with no error. The client's own connection was sound, so its next marked task ran by the node's old breakpoints. No event came. It now stops.

**Cause.** An edit waits 4 s for its acknowledgements, and then goes on without them. A new marker asked for no version, so any would do.

| option | verdict |
|---|---|
| `break_at` waits until all have answered | Not built. One silent node would hold up every edit until its eviction. |
| It raises | Not built. The other nodes have the breakpoint, so the error would be false. |
| An event alone | It tells the truth, but the user still loses the stop. |
| **A launch carries the version of its session's breakpoints** | Chosen. The task waits on its node until that version is there, as it already did for a node's first. |

The client reads the version from the session in its own process, as the network between them is what has stalled. Each runtime raises it to the version that it knows as it sends a task on, so an edit that reached a parent holds for its children.
A task that is already running cannot wait, so `breakpoints_dropped` names its node.

`Marker::edits` is apart from `Marker::version`, which adoption needs even on a released node. An edit must not hold work there, or a minute's wait would end the session.
The first version also let the rest of a caught job wait for an edit after a retry. That is production, which no breakpoint stops. A model's review found it by reading.

**The other direction.** A task can stop for what has been taken away. The session already let go of a stop at a removed breakpoint, and now does so after `stop_on_raise(False)` too.

**Limits.** A child waits only for what its parent's node has heard. The simulation's launches carry no version of their own, so it exercises only the raising.
A saved job stores its marker, and one from an earlier release no longer decodes. That job runs unmarked, as its session cannot have outlived the upgrade.

**Tests.** `tests/debugger/test_late_edits.py`.
