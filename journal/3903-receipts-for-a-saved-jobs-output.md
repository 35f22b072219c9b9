# Receipts for a saved job's output

Subject: Code, files and packages

**Problem.** Model testers lost a saved job's log records and printing in three ways: its owner was killed or frozen, its submitter vanished with an open connection, or the submitter died with a record on its way. Output goes through the owner, and the attempt outlives that. [Nothing confirmed it](2905-only-the-submitter-listens.md).

| option | verdict |
|---|---|
| Send it straight to the submitter | A task's node has no route to that client, and the result could pass it |
| Ask each node on the way after sending | Two paths have no common order, so an answer proves nothing below the first level |
| The next owner keeps what it gets for late listeners | It never had what the old owner swallowed |
| **The task's node numbers and keeps its output, and the submitter confirms it** | Built, and the only one tried |

**How.** The node keeps up to 4 MiB for each attempt (`runtime/src/receipts.rs`). After half a second with no progress it sends the oldest again, and the rest once that is confirmed, so a frozen client is not flooded. A client drops what it has had. Once the job has changed owner, the submitter also waits for what is missing. An owner answers for a submitter that has gone, but gives it 3 s to find a new owner.

A task waits for the receipt of each log record, so no record is behind its result. If the submitter has gone, or is silent for 10 s, the task uses its copy of the handler. While the silence lasts it does not wait again. It then uses only the copy of a handler that writes a file. Any other is also sent its records, as its copy may keep them to itself.

**Cost.** In a saved job, each record for a client's handler takes one more round trip, and each piece of printing one more message. On one busy machine, in one run each, 2,000 records took 1.14 s for 1.05, and 50,000 lines 0.21 s for 0.17. A submitter that freezes for over 10 s and comes back can get records that a copy has handled too. Plain jobs send one more byte with each piece of output.

**Left.** The client's runtime confirms a record, not its handler, so one is lost if the client is killed between the two. A task does not wait for its printing's receipts, so that is lost if the task ends while its job has no owner. `hopstep logs` still has it.

**Tests.** `tests/runtime/test_log_receipts.py`. The first two were expected failures, with the same faults.
