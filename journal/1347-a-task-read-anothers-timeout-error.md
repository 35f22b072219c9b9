# A task read another user's timeout error

Subject: Operating and security

**How it showed.** A model-made tester of the operator's tools found it. An engineer's task got the traceback and notes of another's saved job, if that had failed with `GetTimeoutError`.

**Cause.** `Job.result` took the error for its own wait's, and skipped the check of the role.

**Fix.** It always checks. A poll in an engineer's task costs one more round trip to its own node.

**Test.** In `tests/cluster/test_roles_hold.py`: `test_anothers_timeout_error_is_as_hidden_as_any_other`.
