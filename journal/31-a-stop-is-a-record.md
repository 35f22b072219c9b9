# A stop is a record, and the thread only parks

Subject: The marker, steps and `follow`

Two rules need a thread to be shown as paused while it runs no Python: `into` must decide after a second even inside a
long sleep, and `pause` should answer for a task that is blocked. These options were weighed, and only the last was built.

| option | why not |
|---|---|
| The thread pauses itself in its callback, as in pdb | Inside `sleep(60)` there is no callback for a minute. |
| Interrupt the sleep with a signal or an asynchronous exception | It changes what the job does, and a C call ignores it. |
| **Any thread may make or end a stop. The paused thread parks at its next event or hook, while it has one.** | |

Frames can be read from another thread, under Python's lock. So there is one way to pause and one to resume, and a move
is applied wholly by the thread that receives it: `Resumed` and `Free` leave before the task wakes. With the tracer alone,
a `next` takes 0.1 to 0.4 ms.

The price: the C call that is in progress ends by itself, and so do further C calls on the same line. No new line or function
of the user's, launch or wait begins. A test pauses a sleeping task, lets the sleep end, and checks that its next line has not run.

When exactly one launch matches, `into` needs no frames, so that timer never takes Python's lock. A C call that holds the
lock cannot delay the child.

## Where a pause lands

The first version stopped at the very next line of any shown frame. On a real cluster that went wrong twice. A task that polls
for a file was paused inside `os.path.exists`, and a child on a cold worker was paused inside an import hook, holding a module's
lock that its neighbours need. A pause now counts a call into the standard library as part of the user's line, and waits
for a task that is still loading. `step` still enters the library, as pdb does.

## Stopping at an exception

Tracing every raise would cost all marked work, and cannot know at the raise whether something will catch it. The stop is
made when the task ends instead, from the traceback, which keeps the failed frames whole. It costs nothing until then. The
loss is that `finally` blocks have already run.
