# A cancel took a node's silence for an answer

Subject: Operating and security

**How it showed.** A model-made tester of recorded histories found it. With two of three nodes frozen, a job that ran on one of them was said not to be running.

**Cause.** Responses with no answer were dropped.

**Fix.** It asks again, by when a majority has evicted the node. If one is still silent, the command fails and names it. `job.cancel()` raises `ConnectionError` in place of returning `False`.

**Test.** In `tests/cluster/test_cancel_reaches_clients.py`: `test_a_silent_node_is_not_taken_to_have_none_of_the_job`.
