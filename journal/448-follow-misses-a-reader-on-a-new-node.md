# `follow` passes a first reader on a node that has just joined

Subject: The marker, steps and `follow`

**Found** by a tester who read the code (model-made), on 0.4.0.

**How it showed.** A `follow` waited for a reader of a saved result. A node joined, a task there read the result from the store, and the step landed in a later reader.

**Cause.** The arbiter told only the nodes of that moment that the result was followed.

**Fix.** The runtime tells the agent of each new node (`node_joined`), and an arbiter repeats its announcements to it.

**Options.** Keeping the arbiter with the stored result would close the last window, which is the time by which the arbiter hears of the node after the node can run a reader. That needs a worker's start there,
so it is small. It would put a debugger's state into the stored format, and a write to the voters into each `follow`. Repeating the announcement at each poll would have left a window of a second.

**Test.** `test_follow_lands_on_a_first_reader_whose_node_has_just_joined`, which fails on 0.4.0.
