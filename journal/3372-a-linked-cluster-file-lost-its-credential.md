# A linked cluster file lost its credential

Subject: Operating and security

**Found by** a model tester. A symbolic link to a `cluster.json` could not connect.

**Cause.** The credential's relative path was taken from the link's folder.

**Fix.** If there is none there, it is taken from the real file's. The link's own comes first, as Kubernetes mounts each file of a secret as a link.

**Test.** `tests/cluster/test_linked_cluster_file.py`.
