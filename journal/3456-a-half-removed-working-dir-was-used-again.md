# A half-removed working folder was used again

Subject: Code, files and packages

**Found by** a model tester. On a node that was not root, a task unpacked a read-only folder in `working_dir`. After the node's restart the job saved 100 for 400.

**Cause.** The node removed its copies of clients' files, stopped at that folder, and ignored the error. A worker takes a copy that exists for a whole one. A worker that was killed as it removed an unused copy would have left the same.

**Fix.** Both rename a copy before they remove it, and make its folders writable if they must (`ring/src/discard.rs`).

**Test.** `test_a_restarted_node_does_not_use_what_is_left_of_a_working_dir`.
