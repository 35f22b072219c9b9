# A debugged script's `shutdown` loses its unread errors, and its exit can abort

Subject: Front ends and debugged scripts

**Found** by a tester who read the change of journal 420 (model-made). It was new, and never released.

**How it showed.** A script left `with hopstep.init():` holding an error that nobody had read. Under `hopstep debug` 22 of 30 runs never printed it, and 10 of 30 aborted at exit.

**Cause.** A debugged `shutdown` abandoned the work, but did not ask for the unread errors. They came as the connection closed at exit, which did not wait for the printing thread. That was then in Python as the interpreter ended.

**Fix.** `shutdown` asks for them, and makes one round trip so that they have come before it waits for the printer. There is one `ClientPort::close` for both cases.

**Test.** `test_shutdown_reports_an_error_that_nobody_has_read`. The tester's script then gave 30 clean runs of 30.
