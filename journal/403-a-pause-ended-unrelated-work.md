# A pause in a retry ended unrelated work

Subject: Holds, timeouts and races

**Found by** a model, testing 0.4.0 from outside. A task starts a background task, raises, and is retried. While the retry was paused in another function, and for a minute afterwards, everything that the background task launched was ended. No event said so.

**Cause.** Work that a raised attempt leaves running might launch a copy of the paused task. The session ended every such launch in a job that had a stop, whatever its function.

**Fix.** None is ended. One waits if it has the paused task's function and depth and is not known to repeat a sibling, until 5 s after the resume. The others run.

Making all of them wait, as was proposed, would still have changed the answer of a program that looks for their work after a while.

**Test.** `test_what_a_failed_attempt_left_running_goes_on_while_its_retry_is_paused` in `tests/debugger/test_unrelated_work.py` fails on 0.4.0.
