# An actor is over when its process exits

Subject: Actors and resources

**Found** by model testers. Exit handlers were killed after 5 s. `sys.exit` in a method lost buffered rows. A drain's next instance loaded a checkpoint before the old one had saved it. A GPU was given on while its last process had it open. An actor took over a process that tasks had used, and its `kill` lost their rows.

**Cause.** An actor was treated as an interrupted task, which is over at its verdict.

**Fix.** An actor's process has a profile of its own, so it is always new. Every end but `kill` is an interrupt with a minute's time: that of `sys.exit` too, and of a maker's end, which was a kill. Resources are freed at the exit, as a GPU task's are. A restart already waited for `Stopped`, which now waits for the exit.

**Not chosen.** Holding the verdict back would have delayed `ActorDiedError` by as much. Giving the unwinding 5 s and only the handlers a minute would cut off `__del__`, which runs in the unwinding.

**Cost.** Each actor's start is a fork. A method that ignores its interrupt keeps the resources for a minute.

**Left.** A name is free at the verdict, so a *new* actor of that name can start beside the old one's exit handlers.

**Tests.** `tests/runtime/test_actor_ends.py`.
