# A copy's command saw its end, and a duplicate read twice

Subject: Records and copies

A model tester found both ([3163](3163-a-copys-command-outlives-it.md)), and had read the causes right.

**The command.** The fork server killed a worker, and its children only once it was reaped. A loader saw the end of its pipe in between, and committed.
Killing the process group would miss a command with a session of its own, and killing the children first lets the worker act on their end. So the server now stops the whole tree, top down, and then kills it (`stop_tree` in `ring/src/forking.rs`). Each kill of a worker costs a few reads of `/proc`.
A model tester then found the same when the node is killed, so the server stops the trees there too. That alone left 2 runs of 20 committing: a worker also sees its node go, and could exit before the server had stopped it. It now stops and kills its own subprocesses first (`test_no_command_sees_its_copys_node_killed`, which failed 5 runs of 5 before).
A worker that crashes by itself still leaves its children that moment, as a crash in production does.

**The duplicate.** When a copy first writes a file, its readers are moved to the layer's version, and each was opened by itself. `kcmp` now says which share a position. Where a container forbids that call, they are apart as before.

**Tests:** `test_no_command_sees_the_end_of_its_copy` and `test_duplicated_descriptors_still_share_a_position`.
