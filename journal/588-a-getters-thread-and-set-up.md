# A cached getter's value came without its thread or its set-up

Subject: Module state

**Found by** two models, trying real libraries against 0.4.0, which does not have it. After the client had called `batcher()`, a task waited for ever for its thread. After a `get_logger()` that configures structlog, tasks logged in the default format.

**Cause.** A getter ran again only if it [gave `None`, `True` or a constant](505-a-cached-set-up-ran-twice.md).

**Fix.** The worker makes its own value if the getter starts a thread that it does not join, the value holds a running thread, or one runs a method of an object in it whose class starts threads.
A getter that plainly sets a library up runs once as its module is filled, and tasks still get the client's value. An error in that run is ignored.

| option | verdict |
|---|---|
| Keep such a getter's value at home, as 0.4.0 did | `settings().dry_run = True` would be lost again |
| Run any getter that plainly sets a library up | Built first. It undid the client's later options and variables, appended to a file twice, and failed the task by `sys.exit`. One that assigns outside its locals, calls a library's `set...`, appends or registers an exit handler is now not run |

**Cost.** Such a getter runs in each worker whose tasks can reach it, even if none calls it.

**What is left.** Those that are not run, and set-ups with other names, such as a Prometheus metric's constructor.

**Tests.** "value of a getter", "value that a thread serves", "value that holds a running thread" and "value whose constructor starts a thread", in `tests/runtime/test_task_state_set_ups.py`.
