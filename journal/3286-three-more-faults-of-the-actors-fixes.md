# Three more faults that the actors' fixes made

Subject: Actors and resources

**Found** by a model tester, in the fixes of 3252 and 3258.

**A restart waited a minute for a thread that never ends,** and the exit handlers then never ran. An actor's exit now waits 10 s for its threads, where 0.7.0 gave the whole exit 5.

**`kill` left a process that was already exiting.** It now kills that.

**`Queue.shutdown` lost the last item,** if its consumer had been woken and had yet to take it. A graceful one now waits for such consumers, within its grace period.

**Tests.** `test_a_thread_that_never_ends_keeps_back_no_exit_handler`, `test_kill_ends_a_process_that_is_in_its_exit_handlers`, `test_shutdown_waits_for_a_consumer_whose_item_has_come`.
