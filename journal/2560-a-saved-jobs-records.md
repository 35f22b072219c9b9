# A saved job handles its own records when no client would

Subject: Code, files and packages

**Problem.** Since [2430](2430-records-reach-the-clients-handlers.md), a record that only the client can handle goes to the client. A saved job may have none, so the record was lost. 0.6.0 had printed it in the node's log, secrets and all. Two expected failures showed the loss: a stream on a file, and a filter with one of the script's context variables.

| option | verdict |
|---|---|
| Print it, as 0.6.0 did | It leaks what the handler would hide |
| Keep it until a client comes | A node would store what no filter has seen, and most such jobs never get a client. Reasoned |
| Always run a copy of the handler in a saved job | A waiting client's list, queue or error tracker would lose records that it gets today. Reasoned |
| Copy only handlers that seem to keep nothing | A guess by bytecode, and a handler that calls a library's global client looks the same. Reasoned |
| Put the copies in the settings | Each request's id would start new workers, plain jobs would pay, and a copy would miss a secret that is added to its list later. Reasoned |
| **Send the copies with each `submit`, and use one only if no client would get the record** | Built |

**What goes with the job.** Each handler's class and attributes, with new locks and no sockets. Its open file is opened again to append, on the client's machine only. The script's context variables and thread-locals have their values at the `submit`. All this is in the function's pickle, where counters already travel, so it costs no new process. If one value has no pickle, no copy that holds a variable runs: an unset variable could let a secret through.

**Who is listening.** The worker asks along the way that the record would take, from owner to owner (`Question::Listeners`). So the answer is just what the node would do with it. "Nobody" is kept for a second, and any other answer for no time, as the client may be about to leave. No answer counts as somebody.

**Cost.** A record that only a client can handle costs a saved job one round trip for each level of its task. Each `submit` pickles such handlers, up to 64 KiB each. Neither was timed.

**Left.** With no client these are still lost, and the node's log names the place:

- A record for a `QueueHandler`. Its listener is a thread of the client's, and the handlers behind it are on no logger.
- One for a handler that holds records or has no pickle, or whose file is on another machine.
- One that is on its way as the client leaves.

A copy that has lines of its own waiting in a buffer would write them again. That was not tried.

**Tests.** `test_jobs_with_no_client_hide_what_their_own_launches_would`, and the two that were expected to fail in `tests/runtime/test_task_state_logs.py`.
