# `down` missed a node whose folder is a link

Subject: Operating and security

**Found by** a model, testing the change that lets `down` find a folder that was moved. With `n0` a symbolic link to another disk, `down` said "0 nodes stopped.", and a second `up` wrote dead ports to `cluster.json`. 0.4.0 found such nodes.

**Cause.** The node's lock file gave its folder's real path, which was not under `--dir`.

**Fix.** The question is turned round: does `DIR/NAME` lead to the folder that holds the lock? Accepting either the real path or the command line's would have let `up` in a moved cluster's old place kill that cluster.

**Test.** `test_up_and_down_find_a_node_whose_folder_is_a_link` in `tests/cluster/test_up_and_down.py`.
