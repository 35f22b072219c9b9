# Tests that deleted a running node's files

Subject: Tests and their reviews

**Found by** a model, reading the tests for races. A voter renews its mark each second. If that fell within `rmtree`, the folder was not empty at the end, and the test failed. With 0.1 s added to each `unlink` it did so at the first try.

**Fix.** `test_stores_that_are_deleted_under_running_voters_are_copied_again` leaves such a mark, as `rm -r` would, and now also checks that the log is a new file. `test_down_finds_nodes_whose_folder_was_removed` freezes the node meanwhile. The race was not seen there.

**Review** (model-made, by a model that wrote neither change). Both are as strict: the check of the new file covers what the ignored error could hide, and the freeze covers only the set-up.
It also found [730](730-an-evicted-leader-admitted-itself.md)'s test stricter than before.
