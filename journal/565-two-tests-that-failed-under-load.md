# Two tests of holds failed under load

Subject: Tests and their reviews

**Found by** a model, running the suite on a busy machine.

**`test_a_task_whose_parent_has_ended_stops_and_holds_its_ancestors`.** With ten copies on one core, its unmarked cases failed in all of the first ten runs.
The top-level task has `timeout=4`, and three more processes start and import the test's module before the attach. So it timed out before any pause, as it should.
The test now runs the chain once first, with no timeout, which leaves those processes ready. Its timeout, pause and assertions are unchanged.

**`test_a_frozen_client_causes_no_second_copy[0]`.** It failed once, in a run that left no traceback. It did not fail again in 40 runs, 28 of them with fourteen copies on two cores.
That run was in the background, and a stopped process gets `SIGHUP` when its group is orphaned by the shell's exit. That would explain it, but was not confirmed.
