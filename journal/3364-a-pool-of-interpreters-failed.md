# A pool of interpreters failed in a task

Subject: Workers and their processes

**Found by** a model tester. On Python 3.14, each job of an `InterpreterPoolExecutor` raised `NotShareableError`.

**Cause.** It inherits `submit`, which a worker replaces so that a job belongs to its task. The wrapper has no pickle.

**Fix.** That pool's jobs are not wrapped. Another interpreter cannot launch tasks in any case.

**Test.** `test_a_task_can_use_a_pool_of_interpreters`.
