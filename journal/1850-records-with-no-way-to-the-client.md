# Records with no way to the client were lost

Subject: Code, files and packages

**Found by** a model that tried [1571](1571-records-of-pools-and-exit-handlers-vanished.md).

**How it showed.** A filter held a lock or a context variable. The records of a task's pool, timers and exit handlers, and those of a saved job whose client had gone, were nowhere.

**Cause.** Only the client could run such a filter, and only a live task can send it a record. There were spares only for handlers that print, and none for a filter's context variable.

**Fix.** Every filter and formatter has a spare, whose first byte says what is new in it. One rule chooses.

| the record | a spare with new locks | one with new variables too |
|---|---|---|
| Of a live task | Goes to the client | Goes to the client |
| The same in a saved job, or with an `extra=` that has no pickle | Serves | Goes to the client |
| Of a forked child | Serves | Goes into a file in memory, which the worker sends on as the task ends |
| After the task's end | Serves | Serves |

A plain fork inherits the context of its call, so unset variables could let through what the filter hides. A plain timer's thread has an empty context, so there they are right. An exit handler would have the script's last values, and gets none.

**Left.** A job with no client still loses records behind a context variable, as only the client has the launch's context. To use unset variables there would print what a request meant to hide. A child's record is lost if no task of its worker ends after it.

**Tests.** `test_a_late_or_forked_record_passes_a_filter_with_no_pickle` and the two after it.
