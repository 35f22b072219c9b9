# A record passed a filter that had no pickle, and missed its file

Subject: Code, files and packages

**Found by** a model ([1309](1309-new-testers-try-the-fixes.md)). The loss came from the earlier fix of a leak into the file.

**How it showed.** A script's filter held a lock, a `threading.local` or a context variable. Tasks' records were printed with their secrets, and the log file had none of them.

**Cause.** With no verdict, the worker printed the record.

| option | verdict |
|---|---|
| Drop it | It ends the leak, and keeps the loss. Not built |
| Give the filter new locks and variables | A filter that needs the request still has no verdict. Not built |
| **Send the record to the client's logger or handler** | Built |

It goes as printing does, so it arrives before the result, but in a stream that no node's log and no tool shows. [1011](1011-tasks-append-to-the-clients-log.md) declined that way for all records, as printing can be dropped. Here it serves only those that had no other, among them other machines' records for the client's files.

The client runs the filter in the context of the launch, so a request's id is right. The latest launch's context would have given another request's id. If the filter raises there too, only the record's file and line are printed.

**Cost.** A client with filters keeps its last 64 differing contexts alive.

**Left.** Such a record is lost if its job has no client, or if it is made after its task has ended.

**Tests.** `test_a_filter_that_only_the_client_can_run_gets_each_record` and the two after it, and `test_a_log_file_has_the_records_of_another_machine`.
