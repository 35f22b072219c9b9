# A restore refused unfinished jobs

Subject: Operating and security

**How it showed.** A model-made tester of the operator's tools found it. The large node started 8 s after the others, and the jobs that needed it had `RefusedError` as their result.

**Cause.** A restore dropped every member, and jobs start with the first node.

**Fix.** It keeps each name and size, as a node that has left, with incarnation 0. `status` and clients ignore those. A saved job that has changed owner waits for a lost node with no limit.
Such a job holds up no drain while it waits, as the node that fits may be its owner's next life.

**What failed.** Keeping the whole records made `status` list the old cluster's nodes, which a test forbids. A second tester then found that new clients waited for the hidden names, and that the refusal came back after five minutes.

**Still open.** A child of such a job waits only five minutes, and its refusal can then become the job's result.

**Test.** `tests/cluster/test_restored_jobs.py`, and the scene `an_inherited_job_waits_for_its_large_node_however_long_and_holds_up_no_drain`.
