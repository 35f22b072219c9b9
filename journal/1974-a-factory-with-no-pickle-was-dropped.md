# A record factory with no pickle was dropped

**Found by** a model that compared ordinary programs with plain calls. The factory hid a secret under a lock, and tasks logged the secret.

**Cause.** If the factory had no pickle or raised, the worker made a plain record.

**Fix.** One with locks travels with new ones. If it needs more, or raises, the record passes no handler in the worker. The client makes it again and gives it to its own logger.

**A wrong guess.** The first test with a context variable failed, as the client made each arriving record outside the launch's context. It now makes it inside.

**Left.** Read and not tried: the record is still plain if the factory raises in the client too, or if it cannot run in a saved job.

**Test.** `test_a_factory_that_only_the_client_has_hides_a_secret`, in `tests/runtime/test_task_state_log_handlers.py`.
