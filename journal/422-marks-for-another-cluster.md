# Work was marked for a session of another cluster

Subject: Attach, catch and a session's life

**Found by** a model, testing 0.4.0. With `Session(address)` and no `init`, a marked launch started an embedded cluster. It stalled for 17 s, and passed its breakpoint
with no event. A pool that was forked inside `marking()` did the same.

**Cause.** A marking names a session, and no cluster. The node waited for a session that it would never hear from.

**Fix.** If no cluster is named, `marking()` names the session's for the first launch. It raises if the client is on another. A fork clears the marking.
My first version connected at once, which would have failed a `main()` that calls `init` inside the block. That `init` is not checked.
Paths do not tell clusters apart, as each engineer has a copy of the file, and nor do addresses, as a file may list any of the nodes. So it compares the credentials' authorities.
Two clusters that share an authority are not told apart.

**Tests.** `tests/debugger/test_marking_clusters.py`.
