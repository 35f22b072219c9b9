# A record alone made work special

Subject: Scheduling, retries and cancelling

**Found by** a model tester, in five scripts.

**How it showed.** After a detach, a job lost its `max_retries=0` children to a node that was already dead, and a saved job ran twice when its owner was
lost. A caught job that was resumed at once timed out beside idle nodes, as its children stayed where they were first sent. A marked task's large argument held up a link.

**Cause.** The runtime's policies asked whether the debugger had any record of a task. For a minute after a detach, all that a job launches has one, for its clock.
And moving work, and counting load, knew only production's lanes.

**Fix.** A marker or a standing hold forbids a backup, and so does the last word of a session that has ended. Only a marker forbids a survivor, whose new owner is
told of any hold again. A marked task with no retries asks before it starts, so it passes over a dead node for free. Queued marked work moves, unless a step awaits
it, and its arguments go in pieces.

Marked work now counts in a node's load, or it would be moved to nodes that are as full. It counts only up to the number of slots, so a session's long queue keeps no production out.

**Cost.** A moved task may start cold. A marked task with no retries starts a round trip later.

**Tests.** `tests/debugger/test_only_marks_are_special.py`. A scene of the simulation now gives its marked task the owner's `Start`.
