# A drain failed a suspended client's tasks

Subject: Operating and security

**How it showed.** A model-made tester of the operator's tools found it. The idle gateway of a suspended script was drained, and the script's tasks on other nodes failed or ran twice.

**Cause.** Only its gateway answers for a suspended client, and that left.

**Fix.** A draining node stays while a client of its own has said nothing since the news went out, for the 50 s that it answers for one. Waiting for every client would hold up each drain for those that can reach no other node.

**Test.** In `tests/cluster/test_drain_outcomes.py`: `test_a_node_stays_until_its_suspended_client_has_moved`.
