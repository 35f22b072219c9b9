# A new client was refused during a drain

Subject: Operating and security

**How it showed.** A model-made tester of the operator's tools found it. While the only large node restarted after a drain, a new script's large tasks were refused. An older script's waited.

**Cause.** A drain is stored as 0 slots, so only those who knew the node before knew its size.

**Fix.** The roster keeps `slots_before_drain`. The log has a new entry for it, so that old entries give the rows that they always gave.

**Cost.** If that node is gone for good, a task that only it could run waits five minutes for its refusal, as after a crash.

**Test.** In `tests/cluster/test_drain_outcomes.py`: `test_a_new_clients_tasks_wait_for_the_large_node_that_was_drained`.
