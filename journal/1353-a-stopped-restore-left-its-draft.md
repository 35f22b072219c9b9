# A stopped restore left its draft

Subject: Operating and security

**How it showed.** A model-made tester of the operator's tools found it. After Ctrl-C, the same restore was refused, as the folder was not empty.

**Cause.** The command handled no signal.

**Fix.** A signal makes the next read of the backup fail, which removes the draft. A restore locks its folder and removes the drafts of killed ones. No node starts beside a draft, as it would found an empty cluster.

**Test.** In `tests/cluster/test_founding_beside_a_store.py`: `test_a_restore_that_is_stopped_leaves_nothing` and the next.
