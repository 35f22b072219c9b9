# Cancels left no audit line

Subject: Operating and security

**How it showed.** A model-made tester of the operator's tools found it. Ten cancels of another's plain jobs were in no `audit.log`, and a refused one was logged as done.

**Cause.** Nodes logged what they found, and the job's client had ended the tasks already.

**Fix.** Before any cancel, the asker's gateway logs it, and then any refusal. Other nodes log only tasks that they end.

**Test.** In `tests/cluster/test_roles_hold.py`: `test_each_cancel_is_in_the_audit_log_and_so_is_its_refusal`.
