# Done-callbacks were still lost at the very end

Subject: Workers and their processes

**Found by** models, as what [2054](2054-done-callbacks-were-dropped-at-the-exit.md) and [2300](2300-a-tasks-callbacks-were-dropped.md) left.

**A future finishes a little after its ref.** A script that ended just after a `get` of 300 refs lost some of their callbacks. Now the client's exit, and `shutdown`, ask which of the refs with callbacks are ready, and wait until those futures have their results.

**A wrong guess** was that a worker could do the same as it ends. A node that is stopping answers no request, so neither the question nor the future's own `get` came back, and rows were still lost. So a task that has added a callback waits at its own end, until the thread that resolves futures has caught up. The replies for its finished refs are already in that thread's queue, so it asks the node nothing. Other tasks pay one load of a flag.

**Slow callbacks took the exit handlers' time.** A stopping node gave a worker 5 s for both. A shorter wait for callbacks would lose their rows instead. The worker already says when its handlers begin, so the node now counts their 5 s from then. It waits 10 s at most, and no longer than before for a worker whose threads never end.

**Tests.** `test_the_callbacks_of_finished_refs_run_before_the_exit` and `test_slow_callbacks_leave_an_exit_handler_all_of_its_time`.
