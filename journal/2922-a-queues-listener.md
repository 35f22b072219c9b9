# A queue's copy has its listener

Subject: Code, files and packages

This entry is model-made.

**Problem.** A saved job with no client [uses copies of its handlers](2560-a-saved-jobs-records.md). A `QueueHandler`'s copy filled a queue that nobody read, so its records were lost. 0.6.0 had printed them, with any secret.

| option | verdict |
|---|---|
| Print them | Reasoned. The filter that hides a secret is often behind the queue |
| Start a listener's thread in the worker | Reasoned. A worker can end with records in its queue |
| Treat the listener's handlers as those of a hidden logger | Reasoned. They would travel in the settings, so plain jobs would pay |
| **Put a copy of the listener in the queue's place, and call it at once** | Built |

The listener is found among the running threads, as the one whose queue is the handler's. Its copy keeps its class, so `prepare` and `respect_handler_level` hold. Its handlers are copied with their filters and formatters.

Three things would have done harm in a plain copy. A handler with `delay=True` and mode `"w"` would empty the file in each worker, so the client opens it at the `submit`. Several copies of a rotating handler would rotate one file, so they only append.
And a handler that fails prints the record as it is, so a copy raises instead.

**Left.** A listener in another process, one that has not been started, and one with any handler that has no copy, such as a file on another machine.

**Tests.** The three queues of `test_jobs_with_no_client_hide_what_their_own_launches_would`. The first was an expected failure.
