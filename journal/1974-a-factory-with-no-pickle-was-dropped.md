# A record factory with no pickle was dropped

Subject: Code, files and packages

**Found by** a model that compared ordinary programs with plain calls. The factory hid a secret under a lock, and tasks logged the secret.

**Cause.** If the factory had no pickle or raised, the worker made a plain record.

**Fix.** One with locks travels with new ones.

**Undone.** If it needed more, or raised, the record passed no handler in the worker, and the client made it again. A first test with a context variable failed until the client did so inside the launch's context. But the arguments and filters then left the task, as in [1977](1977-relayed-records-are-undone.md), and a task's own handlers got nothing. That was read, and not run.

**Left.** A factory that needs a context variable or another value with no pickle, or that raises in the worker, is skipped: `test_a_factory_that_only_the_client_can_run_hides_a_secret`.

**Test.** `test_a_factory_with_a_lock_hides_a_secret`, in `tests/runtime/test_task_state_log_handlers.py`.
