# Cancelling many tasks, newest first, stalled a node

Subject: Memory

**Found by** a model that tested da515c39 from outside. Cancelling 190,000 pinned tasks so delayed another client by 3.3 s.

**Cause.** Each was searched for from the front of its queue. That is by reading: the run was not repeated.

**Fix.** The search goes inwards from both ends.

**Left.** Cancels in a random order still take time with the square of the queue. Only pinned and wide tasks make such queues.

**Test.** `removing_the_newest_first_compares_few_items`, in `crates/runtime/src/queue.rs`.
