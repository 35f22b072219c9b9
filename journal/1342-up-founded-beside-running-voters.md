# `up` founded a cluster beside running voters

Subject: Operating and security

**How it showed.** A model-made tester of the operator's tools found it. Four nodes had joined a cluster of `up` by hand. Its own node lost its disk, `up` founded a second cluster, and a key got a second value.

**Cause.** `up` looked only at its own folders.

**Fix.** A node of `up` that sees a member which `up` did not start, by the count in `up.nodes`, makes the file `has-other-nodes`. With that there, `up` never founds. It costs deleting the file if those nodes are gone for good.

**Options.** Listening for a voter's call misses voters that are off. A mark that the joining node writes misses one that has a copy of the cluster file. Neither was built.
The first version took a node for one of `up`'s by its name and folder, and a second tester started `n1` by hand in that very folder.
The next went by `cluster.json`, to which an operator can add nodes.

**Test.** In `tests/cluster/test_founding_beside_a_store.py`: `test_up_waits_for_voters_that_it_did_not_start`.
