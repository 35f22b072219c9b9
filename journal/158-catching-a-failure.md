# Catching the next task that raises

Subject: Attach, catch and a session's life

**Problem.** A catch took a task before its first statement, by its arguments. For one bad order in 10,000, nobody knows the
arguments. Only the last option was built.

| option | why not |
|---|---|
| Mark every task of the function, and stop on raise | All that traffic would move to debug workers, and every job be attached. |
| Run the failed call again under the debugger | It repeats outside effects, and may not fail. That is what `replay` is for. |
| Ask the node at every failure | Failures would pay a round trip with no debugger there. |
| **Tell the worker of the catch with the offer, and let it speak up as the task raises** | |

The traceback keeps the failed frames whole ([31](31-a-stop-is-a-record.md)). So the task runs untraced, and at its failure
gives up its slot and waits for the session's word. From there it is an ordinary match: the session counts, attaches the job
passively, and takes it. It is traced where it stands, which is harmless now that it has its process to itself.
Tasks that were already running get the catch in a message of its own.

The condition is tested at the failure, on the function's variables. Testing the arguments at the start would cost every task
that succeeds, and keeping them until the end would be a reference that the task could notice.

## The ancestors

A caught task's ancestors launched it unmarked, so they recorded no frames. But most are alive, waiting in `get`, and frames can be
read without tracing. Asking before the stop is shown would put a round trip, or a silent machine's timeout, into every
landing. They are asked when a backtrace or an outer frame is first wanted, once for each stop, so frame numbers never shift.
An `async def` ancestor has no frame on any stack while it awaits, so its chain of coroutines is read instead.
