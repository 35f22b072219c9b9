# Giving up many awaits stalled a node

Subject: Scheduling, retries and cancelling

**Found by** a model, testing 0.4.0 from outside. `asyncio.wait_for(gather(*refs))` timed out on 150,000 refs, and another client's empty task took 16.5 s.

**Cause.** To withdraw one request, the node searched all that were open. The worker searched its task's list too.

**Fix.** The node finds a request by its asker's name for it, and the worker keeps a set. The script's worst wait is now under 0.1 s.

**Left.** Taking a task out of a node's queue is still a search from the front, so cancelling a very long queue from its far end is slow.

**Test.** `test_giving_up_many_awaits_takes_no_quadratic_time` in `tests/runtime/test_task_admission.py`.
