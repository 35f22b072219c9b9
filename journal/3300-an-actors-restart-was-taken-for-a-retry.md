# An actor's restart was taken for a retry

Subject: Adoption and second copies

**Found by** two model testers, in three scripts.

**How it showed.** A private actor's method returned a task's ref, and the actor restarted. If that task then came to a
breakpoint, it was ended as replaced work, and its holder got `ObjectLostError`. If it was paused already, an unrelated
later call with equal arguments adopted it, or the loss of the actor's machine failed it.

**Cause.** An instance is the first ancestor in the lineage of the tasks that it launches, and the session recorded its
restart as it records a task's failure. But a retry launches its children again, and a restart launches nothing.

**Fix.** An instance is marked as such where it stands in a lineage (`Fingerprint::serves`), and `Fates::of` gives no fate for
it there. A stale stop in the instance itself is still discarded.

The first plan was only that, and it would have opened a hole: a call with `max_task_retries`, or a constructor, does run again
after a restart, and used to adopt its paused task by way of the instance. So the mark lists the attempts that the launch is
for: the callers, and the call or the constructor. A launch of the same function for a later attempt of one of them waits for the
resume. The same list ends a fourth script, in which the actor's *maker* was retried and its new actor started the paused task a
second time, with no word.

**Cost.** Such a launch never adopts, so the call runs again after the resume, as it would with no debugger. Adopting would need
proof that the old ref was returned to nobody, and the actor's node, which knows that, may be what was lost.

**Tests.** `tests/debugger/test_tasks_of_actors.py`.
