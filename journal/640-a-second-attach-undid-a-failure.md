# A second attach undid a failure

Subject: Attach, catch and a session's life

**Found by** the simulation (seed 1300121351), and traced by a model. With no fault, a retry's launch ran beside the paused task that it repeated.

**Cause.** A saved job's next owner can use an attempt's number again. So an attach marks the top task's known failures as old, and its report of the running attempt removes them.
Here the first attach's report was slow. The attempt raised, a second attach marked that failure as old, and the first report then removed it. The session took the failed attempt for live, and never compared the retry with its stop.

**Fix.** An attach marks failures as old only if no other attach to that job is under way. Keeping the failure whenever node and number match would be wrong when the next owner uses both again.

**Left.** A report that outlasts its attach, or a catch's, can still do this.

**Test.** `a_late_report_of_one_attach_does_not_undo_a_failure_that_came_before_the_next`, in the session's engine tests.
