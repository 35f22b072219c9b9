# `up` ignored a misplaced restore

Subject: Operating and security

**How it showed.** A model-made tester read it in the code, and the test confirmed it. After a restore into the cluster's folder in place of its `n0`, `up` founded an empty cluster.

**Cause.** It looked for stores only in its nodes' folders.

**Fix.** It refuses a folder that is itself a data folder, and says what to move.

**Test.** In `tests/cluster/test_founding_beside_a_store.py`: `test_up_refuses_a_restore_that_went_beside_its_nodes_folders`.
