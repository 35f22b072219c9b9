# A function began after its deadline

Subject: Scheduling, retries and cancelling

**Found by** a model that tested the release from outside. With an import of 4 s and `deadline=1.5`, the function's first line ran 2.5 s after the client had the error.

**Cause.** A task counted as started once its worker had claimed it, and the worker knew of no deadline.

**Fix.** The node passes the owner's word on to the worker, which looks between loading and calling. A clock in the worker was rejected, as it would not know what time the debugger gives back.

**Test.** `test_a_task_that_goes_late_while_it_is_loaded_is_not_called`.
