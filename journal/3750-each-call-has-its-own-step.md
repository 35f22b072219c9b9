# Each call of an actor has its own step

Subject: The marker, steps and `follow`

**Found by** a model tester, in three scripts, and by an earlier test of catches.

| how it showed | cause |
|---|---|
| `finish` in one call of an async actor gave a stop in another | A thread had one mode, so another call's breakpoint cut the step short |
| Other calls passed breakpoints during a `follow`, with no event | It muted the whole instance |
| `follow` landed in a call that only slept, if the reader used `gather` | The read has no frame of the user's, so the loop's thread stopped at its next line, whosever that was |
| `follow` said that a machine was lost, if a threaded actor read through a future | The same rule stopped the thread that fetches mail. It has no lines, so the step lasted until the actor ended |
| A catch by result saw only the newest of overlapping calls | What is watched was filed by thread |

**Fix.** A mode belongs to a *strand*: a thread and the call that its context names. A thread looks up its call wherever it could park, and keeps the other calls' modes on a shelf. So the stepping logic still sees one mode, and the lists of which steps belong to which call are gone.
A read with no frames stops in the coroutine that awaits it, or else in its call. With neither, the step raises `TaskFinished`. An awaiting call can now be paused where it is, as its asyncio task is known.

**A breakpoint in another call of the loop** cannot stop without stopping the stepping call too.

| option | why not, or why |
|---|---|
| Stop there, and let the step wait | A `next` over any `await` would raise `StillWaiting` whenever two calls share a breakpoint, which is the usual case |
| Suspend only that coroutine | A trace function cannot yield |
| Keep new calls from starting during a step | It misses those that have begun, and the step may be waiting for one |
| Pass it, with one `breakpoints_dropped` for each step | Chosen. A threaded actor's other calls do stop |

**Cost.** One look at a context variable for each event that matters, in a traced actor only.

**Tests.** `tests/debugger/test_overlapping_calls.py`.
