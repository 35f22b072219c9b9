# Stalled nodes all asked the client for the whole value

Subject: Refs and large values

**Found by** a run on 800 machines, and reproduced on one host by a model: 12 nodes at 125 Mbit/s, and 8 clients at 20 Mbit/s that each share 40 MB under load.
A minute after the load, half of the clients or more still lacked results, and each had sent its table about five times.

**Cause.** The orders that build the tree queue behind the value on the client's slow link. After 3 s with no piece a node asked the source, which sent every such node a copy of its own. That split the link, and stalled the rest.

**Fix.** The source puts a stalled node under one that it is already sending to, and sends a copy only if no such node answers.

**Measured,** once, on a busy host with a development build: every job of all 8 clients had its result. Six sent 40 to 46 MB, one 65 and one 153.
A ninth client with no table still saw one job take 15.4 s, so the load is survived but not isolated. 800 machines were not run again.

Resuming from the asker's offset was not needed for this, and pieces that repeat are already ignored. Preferring a node that has the whole value would save the later copies, but the source cannot tell whether that node has dropped it.

**Test.** `crates/sim/src/scenes/copies.rs`. The run itself needs root, `tc` and 2,000 processes.
