# `cancel --user` missed waiting jobs

Subject: Operating and security

**How it showed.** A model-made tester of the operator's tools found it. Three jobs that waited in their client for a large node ran after the cancel.

**Cause.** Only clients with a live task on some node were asked.

**Fix.** Each node names that user's clients that are connected to it or own a task there. The command fails if one of those does not answer.

**What failed.** At first any silent client failed the command. An existing test showed that this included a saved job's submitter, which had exited.

**Corrected later.** A model found that the command exits with 0 beside a suspended client, and only names it. The job's tasks do end, and the voters keep the order for that client. The manual had said 1, and was changed.

**Test.** In `tests/cluster/test_cancel_reaches_clients.py`: `test_a_users_jobs_that_wait_in_their_client_are_cancelled`.
