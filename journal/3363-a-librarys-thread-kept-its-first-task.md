# A library's thread kept its first task

Subject: Workers and their processes

**Found by** a model tester. On anyio's threads, which Starlette's `run_in_threadpool` uses, and in a module's `ThreadPool`, a launch worked only in a process's first task. In later ones it raised that the task had ended, and printing never reached the client.

**Cause.** Each thread was tied for good to the task that started it.

| option | verdict |
|---|---|
| Wrap each pool's way of handing a job over, as for `ThreadPoolExecutor` | Exact, but it names libraries and their private classes |
| Find the task by a context variable | Every task would pay to set it, and `ThreadPool` copies no context |
| **A thread that is not the task's own work moves on to the task that has the process** | Built |

**Cost.** A job that one task leaves running in such a pool now prints and launches as the next task, which is the same client's. In a shared process a thread still keeps its first task.

**Test.** `tests/runtime/test_library_threads.py`.
