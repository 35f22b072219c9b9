# False timeouts that no clock in the worker mends

Subject: Holds, timeouts and races

Each was a known issue of 0.5.0 with a failing test. They follow the rule of [855](855-a-clock-below-python.md).

| problem | chosen | not chosen |
|---|---|---|
| A call's origin keeps eight ancestors with timeouts, so a ninth counted on | If the list is full, every node holds the job's timed attempts that are nearer the top | A longer list, which production would carry, and which only moves the limit |
| Only a saved job's owner knows who waits, and it is silent | A stop whose probe goes unanswered is announced to every node, and to the clients that may read the job | Asking the gateway as the timer fires, if the owner owes an answer. It was built, and the test still failed, presumably as a waiting client is owed none. Asking always would delay production's timeouts |
| An adopted task was charged for a stall ([610](610-an-adopted-tasks-stall.md)) | All the time since the last heartbeat counts as lost, and the worker gives back what a sleep covered. 610 could not see sleeps | Leaving out attempts that wait as the stall is noticed. That passed once and then failed, as a stop just after the thaw counts as a wait |
| A subprocess or a thread that ended in a pause seemed to take no time | The worker reports how much lag it worked through, and that part makes no result too late | |
| A client's `asyncio.wait_for` fired | The client hears which requests are held, and moves only the timeouts that enclose them | A clock for its event loop, which would stop other callers' timeouts and the sleep before a resume |

A stall that a socket or a native wait covered is still taken off an adopted task, as is up to a second before it.

## Outcomes that another machine could give

Of seven such rows, one is mended: a deadline after a wait through several threads or `Thread.join`. A client's `as_completed` joins the rest.
Each program below was run twice with no debugger. A slower or faster machine was played by changing one task's time. The second outcome is the one that a pause gives.

| program | as it is | changed | then |
|---|---|---|---|
| A task allows 1 s for another's saved job of 5 s | Times out | The task takes 7 s to get there | In time |
| A pool's job of 4 s has 3 s, beside a `get` | Times out | The job takes 2 s | In time |
| A parent with `timeout=3` works for 4 s beside its child | Times out | The work takes 2 s | In time |
| A task works for 4 s after giving a future a callback, against 2.5 s | Loses | Its rival takes 3 s more | Wins |
| A pool's two `get`s race, of 0 and 2 s | The first wins | It takes 4 s | The second wins |
| A client's two futures race, of 0 and 2 s | The first wins | It takes 4 s | The second wins |
| A task queues behind one of 4 s, against 2.5 s elsewhere | Loses | Its rival takes 3 s more | Wins |

The third row's test works by `time.sleep(4)`, which no machine does faster. So the claim holds for real work, and not for that test as written. Charging such a sleep would time out a parent that sleeps once because its child is not ready.
