# A node deleted the operator's `files/`

Subject: Operating and security

**Found by** a model, testing 0.4.0 from outside, with a data folder that already held `files/rates.csv`.

**Cause.** Workers keep their clients' files in the data folder, and each start empties that, as they are never synced. It was called `files`, and the manual did not name it.

**Fix.** It is called `hopstep-cache`, and the manual names it. An old `files/` is left alone, as nothing tells whose it is.

**Test.** `test_a_node_leaves_the_operators_files_alone` in `tests/cluster/test_logs.py`.
