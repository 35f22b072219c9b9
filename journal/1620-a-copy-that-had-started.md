# A copy that had started

Subject: Adoption and second copies

**Found by** models that recorded a cluster under faults. In four of nine runs a copy ran beside a paused task, mostly the child of an attempt that had raised, and once with no fault.
The manual excused that, and a second saved job that had started ([220](220-the-second-to-come-gives-way.md)). Promise 3 has no such exception.

**Cause.** Every rule acted on a launch or a start. Nothing acted on a task that had been sent, or was running, when the stop came.

| option | verdict |
|---|---|
| A retry's launch adopts exactly or waits, checked just before its first line | Not enough, so only its check was built. In the record that was read, the copy was the *failed* attempt's, and had begun before the retry's task stopped |
| End the copy | It would have finished with no debugger, so its effects would be left half done |
| Show the stop once the copy has ended | A long copy, or one that waits for the paused task, would cost the stop |
| Stop the copy with an ordinary `Pause` that the session hides | Its landing swallows a breakpoint on that line, it stops one thread, and it leaves production marked |
| **Have the copy stand still** | Chosen. It is what a slower machine would do |

**The rule.** The session names each stop below a retry in its `Config`, and shows it once its nodes have answered or are silent. A node holds any attempt of that job, depth and function that is below another retry, and asks.
One that has not started waits. The tracer parks the own thread of one that has, with no stop and no marker. The session lets go of those that it knows to be other calls.

A second saved job is told by its guard. Its running tasks stand still only if its call is equal, or the session has marked it. Any other may be a dispatcher's next order, and to halt that in the middle, with its locks, is worse than to delay its start.

A copy may have a lock that the paused task needs. So it runs on at the resume, and after one second of a step, where a launch waits for 5 and 30.

**What the simulation showed.** Its new rule is that no other run of a shown stop's script does anything, unless its node is out of the session's reach or the engineer moves it. About one storm in ten keeps a copy still.
The first version broke that in 2 of 10,000 storms: another session's end set the copy free, and the session's word about its own job also cleared a guard's.

**What a tester found in it,** a model, within the hour. The first version parked every thread, wherever it stood.

| new bug | mend |
|---|---|
| The copy's timed wait for its own parked thread fired, and its job saved the error. Its heartbeats stopped | Only the task's own thread parks, as at a stop |
| It stood in a SQLite transaction, and an unrelated job failed | It runs on while its process has a file lock or a connection to a server, and is looked at again every 50 ms |
| In a shared process it kept a logger's lock from a neighbour | It runs on there, once it has begun |

The wrong guess was that any place is as good as a slower machine's. An engineer chooses where a task stops, and nobody chose this place.
A repeated test also failed once in 240 under load, most likely as a node answers a guard before its tracers have acted on it. A round of `Config` now follows such a guard.

**Costs.** The first stop of a task below a retry takes one more round trip, or 3 s beside a silent node that has the session's work.

**What stays.** Those copies run on, and so does production's job with other arguments (`test_any_running_copy_stands_still`). A lock that leaves no such trace, as a file's mere presence, is still kept through the pause.
To show the stop only once such a copy has ended, for a second or two, would cover short ones, and was not tried. [Rare seeds](1631-seeds-that-still-break-a-rule.md) break the rule too.
A copy finishes its line, which can be a long native call. One runs on where the session cannot reach it. A caught job's launch that is on its way to a node which has yet to hear of the session runs for a round trip.

**Tests.** `tests/debugger/test_running_copies.py`, and the rule "a paused task's copy stands still". The fault run no longer excuses older work, unless a machine of its job is harmed, nor a second job that is marked or has a constant argument.
