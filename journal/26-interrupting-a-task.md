# Interrupting one task in a shared process

Subject: Scheduling, retries and cancelling

**Problem.** A cancelled or timed-out attempt must end without harming its neighbours, or the next task on its thread.

**Choice.** The control thread takes Python's lock, sets `KeyboardInterrupt` as the thread's asynchronous exception, and
fails the attempt's waits. The thread's id is published only around the user's function and the pickling of its result,
under that same lock, so the exception cannot be aimed at the next task. Imports are outside that window: some
extension modules cannot be imported twice. An interrupted attempt stops counting against the slot at once, as
`time.sleep` and C code never see the exception; the node replaces a process that stays stuck. Replacing `time.sleep`
with an interruptible one was considered and left out, since sockets and locks would still need the kill.

**Two bugs, both in disarming.**
1. A task blocked in `get` was interrupted twice: by its failed wait, and then by the pending exception, which would
   land in its `finally` block. Found by reading the code. Failing the wait now drops the pending one (2f80922).
2. Dropping it with `PyThreadState_SetAsyncExc(id, NULL)`, as the C API documents, leaves the interpreter's
   "exception pending" flag set for good. Untraced code only gets slower. On 3.11 the next *traced* call in that worker
   spins for ever, in 8 runs of 8 of a debugger test. All of the runtime's own tests passed with this bug. Only raising
   resets the flag, so the exception is now raised on purpose in an empty `eval` (5e0d035).

The test for leaks cancels 300 tasks of rising length, each with a bystander queued behind it on the same slot and no
retries allowed.
