# An unread child is lost with the owner of a ref in its arguments

Subject: Refs and large values

**Found by** a model. A task passed on a `put` inside a list, and returned without waiting for its child. Then the client was killed, or the owner of the saved job. The child was ended at its `get`, and never retried, though its parent's node lived.

**Cause.** Such a ref is only lent, so no node on the way has its value. `judge_lost_ref` leaves the retry to the parent, which has ended.

**Tried, and undone.** When an attempt ended, its node fetched every ref of its unfinished children's calls. That mended both of the finder's cases.
But a borrower does not know a value's size. After `return child.remote([table])` with a table of 200 MiB, which nobody read, the parent's node peaked at 253 MiB, against 48 without the change.
By reading, a node with no room would also fail the ref for its other readers, and a loss during the fetch would still lose the child.

**Open.** A fetch that asks only for small values needs a new message. It was not built. Pass the value itself, or wait for the child.

**Test.** `test_an_unread_child_outlives_the_owner_of_its_saved_job` is an expected failure. The killed client has none.
