# A pause stopped a shared actor's clock

Subject: Holds, timeouts and races

**Found by** a model tester, in two scripts.

**How it showed.** A production actor waited for a paused task on a debugged call's behalf, or for one that had lately been paused. It then told production
that an expired quote was good, for the rest of its life. Other calls' sleeps lasted as long as the pause had.

**Cause.** Any attempt that waits for a pause gets a clock, and its threads go by that. An actor's attempt serves unrelated calls, and never ends.

**Fix.** A shared actor's worker is told of no clock. Its calls' timeouts, and its own `get(timeout=)`, are held by the node as before. An actor that was private
keeps the lag that it had as it became shared.

**Cost.** A shared method's own timeout round a paused ref, as by `threading`, goes by the real time.

Two more scripts found pauses that a shared actor did not release: one that it polled with `timeout=0`, and one that held up only another session's call. Both do now.

**Tests.** `tests/debugger/test_shared_actors_time.py`.
