# A cancelled job ran again

Subject: Operating and security

**How it showed.** A model-made tester of the operator's tools found it. A job was cancelled while its client was cut off. The client came back, and ran it again.

**Cause.** The client's silence was ignored, and nodes forgot a cancel after 5 s.

**Fix.** If the client does not answer, nodes remember the job and cancel its retry, and the command fails and says why.

**Still open.** A node that starts later does not know: `test_a_cancelled_job_stays_so_when_its_client_finds_a_restarted_node`. Storing the cancel would end that, but plain jobs' cancels need no voters today.

**Test.** In `tests/cluster/test_cancel_reaches_clients.py`: `test_a_job_whose_client_missed_its_cancel_is_not_retried`.
