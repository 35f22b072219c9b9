# An error that another task only waited for was never reported

Subject: Pickles, errors and a script's values

**Found by** a model, checking the manual's claims. A task failed, another task on another node only `wait`ed for it, and the error was never printed, though nobody had read it.

**Cause.** A `wait` fetches the outcome, and the owner took each outcome that it sent to a borrower as read.

**Fix.** The borrower says when it hands an error to a reader, with `ReadError` to its lender, which passes it on. Values cost nothing.

The news could have gone with the loan's repayment, as the debugger's does. But a ref is often released after its task's result has arrived, so a script that then ended would have reported an error that had been read.
Sent at the read, it is ahead of that result. It goes to the lender and not the owner, as the borrower is sure to have a channel there.

If the reader's node is lost before the news leaves, an error that was read is printed too.

**Test.** `test_another_tasks_wait_is_no_read`.
