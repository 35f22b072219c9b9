# A lock that was held at the fork

Subject: Workers and their processes

## The problem

In a fault run, one `next(numbers)` among tens of thousands of expressions timed out after 3 s on a healthy node
([55](55-independent-check.md), finding 17). The copy that evaluates it is a bare `clone` ([32](32-looking-without-touching.md)),
so it has one thread and every lock that the other threads held.

## Finding it

A loop evaluated that expression on one paused task, and `gdb` took the stack of any copy that lived for half a second.
Each run was 40 s on Python 3.11, with a development build, some of them crowded onto four cores.

| what else the worker did | evaluations | timed out | where the copy was |
|---|---|---|---|
| nothing | 44,012 | 0 | |
| the task's threads ran Python, `zlib`, or started threads | 28,298 | 0 | |
| it took breakpoint edits | 13,535 | 0 | |
| **it answered other expressions of 3 KB** | 2,496 | **37** | `realloc`, waiting for an arena's lock |
| a C thread entered Python again and again | 6,177 | 2 | a semaphore |
| a thread called `malloc_trim` | 1,522 | 10 | `malloc` and `realloc` |

The worker's control thread decodes messages without Python's lock, and small ones never lock an arena. That is why it was
rare. glibc's `fork` takes the arenas' locks first, and a bare `clone` does not. The semaphore's stack had no symbols above it.
It is probably the lock on the interpreter's list of threads, which a new thread takes without Python's lock.

My first guess was that any busy thread would show it. The first nine runs, with 56,000 evaluations, found nothing.

## Options

| option | why not, or why |
|---|---|
| Use glibc's `fork` | It cures the allocator alone, and runs OpenBLAS's handler in the job's process. |
| Stop the worker's own threads for the fork | It leaves the task's threads and its libraries. |
| Fork again if the copy is not ready in 100 ms | A loaded machine looks the same, and the expression itself can meet a lock. |
| **End the copy when it waits with no timeout, and fork again** | Chosen. With one thread such a wait can never end, whoever owns the lock. A copy has no effects, so a second one is safe. |

A seccomp filter traps the two futex waits that have no timeout. It is built before the fork and set before the copy allocates.
A lock that the paused task holds itself never comes free, so after 0.8 s one last copy waits for it as before. There the limit on
each `repr` lets the other variables be shown.

Afterwards the three failing cases ran 38,908 evaluations with no failure, and the slowest took 84 ms. A lock that only spins,
or waits in timed steps, is not seen, and still ends at the 3 s limit.
