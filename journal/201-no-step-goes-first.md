# No step goes first

Subject: The marker, steps and `follow`

## The problem

[A step went first](07-a-step-goes-first.md) when it was stuck behind a `wait` that a paused task could still win. The wait then took the slow result. So `next` or `follow`
changed a job's answer with no fault, although promise 4 says that nothing typed does. The tests asserted the landing and dropped the answer, and the simulation excused it.

Tracing the seeds showed that the search was also too wide. It took every task of a `shares_process` worker for a holder of the followed ref, and so decided races
that were in no step's way.

## Options

Both were built.

| option | verdict |
|---|---|
| Keep the search, and count only a task's own refs (9d1bfb9) | Mends the shared worker. Every step that really is stuck still changes the answer. |
| **The step waits, and names the paused tasks** | Chosen. The search, six messages and the simulation's excuse go: about 300 lines. |

The price is a resume. Following one child's result into an `as_completed` loop waits for any paused sibling that could have been first.

The session names its other stops, those of the step's job first. It does not work out which one is in the way, as that was the search.
So the message says "may be", and cannot name another session's pause.
