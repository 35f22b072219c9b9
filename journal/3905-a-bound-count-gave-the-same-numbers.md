# A bound count gave the same numbers

Subject: Workers and their processes

**Found by** a model tester. With `next_id = itertools.count().__next__`, each worker gave out the same ids.

**Cause.** [The check](3368-workers-handed-out-the-same-numbers.md) looked only for a global that is the count itself.

**Fix.** It also looks behind that method, and behind `partial(next, count)`. The task gets `StateError`.

**Test.** `test_a_task_that_takes_a_number_raises_unless_that_is_meant`.
