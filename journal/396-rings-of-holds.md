# A ring of waits spun a node, or stopped timeouts for ever

Subject: Holds, timeouts and races

**Found by** two models, testing 0.4.0 from outside; the noise test had hung on it before, and it was thought to need a faulty peer. Two saved jobs ask for each other's result, with a timeout and a fallback.
Marking them spun a node for ever, and it grew by 20 MiB a second. Pausing one left both timeouts stopped, after the detach too.

**Cause.** A result goes at the slowest pace of what it waits for, and a pace said nothing of where it came from. Round a ring a hold kept itself up once its pause had gone. A short hold followed by its end chased itself
round, which on one node is within one turn. Clocks could do the same: a wait sets its clock back to a late result's, and a job's watcher adds a little lag of its own in each lap.

**Fix.** A pace and a clock's reading each come with a `Trail`, and an attempt ignores one that has come back to it. Of two holds that are as slow, the one nearer its cause counts, so a pause that lasts always beats its own echo.

| option | verdict |
|---|---|
| Drop all holds at a session's end | The ring would still stand still from the resume until then, and still spin. |
| Name the pause, and announce its end | The announcement takes the ring too, and a new report can pass it. |
| Limit the hops | Any limit is too short for a real chain of jobs, or too long for a ring over a network. |
| Cut a ring's edges | A pause in the ring must hold the callers of every job in it. |
| Send the whole path, as BGP does | Exact, but a chain of 10,000 tasks would send 50 million names. |
| Allow a wait only so many set-backs | A parent that reads 100 paused children in turn sets its caller back 100 times, rightly. |
| **Send one name and a count, as in Brent's cycle detection** | Chosen. It has a fixed size, never finds a ring that is not there, and finds a real one within three laps. |
| Limit the messages that a runtime sends itself in a turn | Not done. The runtime relies on having read them all when a turn ends, and a turn can rightly have millions. |

**A wrong first try.** The floor that keeps a hold up through a step's first 30 ms went out with the trail of whatever the attempt waited for, or with none. So it came back as a new cause, and the node spun again.
The scripts all passed; [the new simulation](398-timed-seeds.md) found it within 400 seeds. A retry's hold had the same mistake. Each is now a cause of its own.

**Left.** A launcher that back-pressure blocks counts as a cause. A ring through it would need thousands of children that all wait for their own job.

**Cost.** About 12 more bytes in a hold, twice, and a report when a nearer cause takes over.

**Tests.** `tests/debugger/test_rings.py`, whose five cases all fail on 0.4.0, and the timed seeds.
