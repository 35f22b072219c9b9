# A result that waited for its reader

Subject: Holds, timeouts and races

## The problem

A model-made study found that a job which was only marked returned its fallback, where an undebugged one had the value.
A task waited in `get(timeout=1)`, its child ended after 0.13 s, and the waiter's node stalled for 1.6 s. A suspended client did the same after a pause.

The runtime forgives its own stall: a timeout that came due in one is put off for 100 ms, so what waits in the sockets is read first.
The debugger then dated that result by when it was read, and refused it as one that only a pause had let in.

## Options

| option | verdict |
|---|---|
| Judge only results that a pause has touched | It mends the marked task, and not the suspended client. Not built |
| Take the stall off the result's date | A stall would then cost a racer nothing, where with no debugger it decides the race. Not built |
| Take off the agent's own measure of the stall | That is short by up to a beat of 1 s, and there is none once the session has gone. Not built |
| The runtime says for how long what it now reads may have waited, and only the test of a timeout allows for that | **Taken.** Both builds now forgive by one measure |

## A wrong guess

I expected the runtime to see every stall. It sees one only by an alarm that is late, and a held timeout has no alarm.
A client that waits for a saved job knows of no session, so it had no heartbeat either, and `job.result` still failed.
The heartbeat now runs, at 100 ms, while a timeout has been held or a marked attempt has a clock.

My first test passed without the fix. Its workers were cold, and their set-up, which is rightly taken off a result's time, covered the stall.

The simulation has no sockets, and so puts nothing off. It checks only the heartbeat: 0 of 20,000 fresh seeds broke a rule, before and after.
