# Results that come down a slow link start backups

Subject: Scheduling, retries and cancelling

**Found** by a tester with shaped links (model-made), on 0.4.0.

**How it showed.** At 2 Mbit/s, ten results of 500 kB had their tasks run 49 to 60 times. At 1 Mbit/s some failed as "lost with machine".

**Cause.** A node's answers waited behind other nodes' results, so the client took it for silent. Each backup queued another copy. A node whose own data waited for 15 s gave the client up.

**Fix.** While any of a client's links is slowly carrying large frames, silence does not count: the client calls no node quiet or lost, and stays longer with its gateway. A node keeps the channel of a client that it still hears,
since a client that hears nothing ends it by itself.

**Cost.** A node that does fall silent beside such a transfer gets no backups, and its tasks wait for its eviction.

**Options.** Counting any large frame as congestion would switch backups off for every busy client on a fast network. A frame that is only partly there at a tick is rare on those, and usual on a slow one.
That alone failed my own test now and then: a proxy that passes 64 KiB at a time can stop in the first TLS record of every frame, where the link sees nothing. So a batch that has partly come counts too.
A limit on a task's backups would have bounded the flood, and left the false losses.

**Tests.** `a_node_whose_answer_waits_behind_a_download_is_not_quiet` fails without the fix, and `a_client_that_is_heard_is_kept_though_it_does_not_answer` covers the node's side. The tester's script now runs each task once, in 21 s for 20 s of data (one run).
